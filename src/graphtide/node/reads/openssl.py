"""A node's ends of TLS as OpenSSL's own objects, which a kernel can use and Python's cannot.

It has the settings of the contexts in `system.tls`, and calls only OpenSSL's public functions.
"""

import ctypes
import functools
import socket
import ssl
from collections.abc import Sequence
from ctypes import c_char_p, c_int, c_long, c_size_t, c_void_p
from importlib.util import find_spec
from typing import Any, NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline
from graphtide.node.reads import system_calls as libc
from graphtide.system import tls

WANT_READ, WANT_WRITE = int(ssl.SSL_ERROR_WANT_READ), int(ssl.SSL_ERROR_WANT_WRITE)

_SET_MODE, _SET_READ_AHEAD, _CLEAR_MODE, _SET_MIN_VERSION = 33, 41, 78, 123  # for `*_ctrl`
_PARTIAL_WRITES_FROM_ANY_BUFFER, _AUTO_RETRY = 0b11, 0b100
_PEM = _VERIFY_PEER = 1
_BINDING_LABEL, _BINDING_BYTES = b"EXPORTER-Channel-Binding", 32  # RFC 9266
_SIGNATURES: dict[str, tuple[Any, ...]] = {  # the result, and then the arguments
    "ERR_clear_error": (None,),
    "SSL_CTX_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_CTX_load_verify_locations": (c_int, c_void_p, c_char_p, c_char_p),
    "SSL_CTX_new": (c_void_p, c_void_p),
    "SSL_CTX_get0_param": (c_void_p, c_void_p),
    "SSL_CTX_set_num_tickets": (c_int, c_void_p, c_size_t),
    "SSL_CTX_set_verify": (None, c_void_p, c_int, c_void_p),
    "SSL_CTX_use_PrivateKey_file": (c_int, c_void_p, c_char_p, c_int),
    "SSL_CTX_use_certificate_file": (c_int, c_void_p, c_char_p, c_int),
    "SSL_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_export_keying_material": (
        *(c_int, c_void_p, c_char_p, c_size_t),
        *(c_char_p, c_size_t, c_char_p, c_size_t, c_int),
    ),
    "SSL_free": (None, c_void_p),
    "SSL_get_error": (c_int, c_void_p, c_int),
    "SSL_new": (c_void_p, c_void_p),
    "SSL_read": (c_int, c_void_p, c_void_p, c_int),
    "SSL_set_accept_state": (None, c_void_p),
    "SSL_set_connect_state": (None, c_void_p),
    "SSL_set_fd": (c_int, c_void_p, c_int),
    "SSL_set_read_ahead": (None, c_void_p, c_int),
    "SSL_write": (c_int, c_void_p, c_void_p, c_int),
    "TLS_client_method": (c_void_p,),
    "TLS_server_method": (c_void_p,),
    "X509_VERIFY_PARAM_set_flags": (c_int, c_void_p, c_long),
}


class OpenSslFunctions(NamedTuple):
    """Their addresses, for kernels. A cluster without TLS needs none."""

    read: int = 0
    write: int = 0
    get_error: int = 0
    clear_error: int = 0


class Session:
    """One connection. The first use shakes hands, and none blocks. One thread at a time."""

    def __init__(self, connection: socket.socket, context: int, *, is_client: bool = False) -> None:
        self.fileno = connection.fileno
        self.address: int = _checked("SSL_new", context)
        _checked("SSL_set_fd", self.address, connection.fileno())
        if is_client:
            _library().SSL_set_connect_state(self.address)
        else:
            _library().SSL_set_accept_state(self.address)

    def recv_into(self, buffer: memoryview) -> int:
        return self._transfer(_library().SSL_read, buffer)

    def sendmsg(self, buffers: Sequence[memoryview]) -> int:
        whole = buffers[0] if len(buffers) == 1 else memoryview(b"".join(buffers))
        return self._transfer(_library().SSL_write, whole)

    def set_trusted(self, is_trusted: bool) -> None:
        """If not, a read ends after one record. Records without data could make it endless."""
        command = _SET_MODE if is_trusted else _CLEAR_MODE
        _library().SSL_ctrl(self.address, command, _AUTO_RETRY, None)
        _library().SSL_set_read_ahead(self.address, is_trusted)

    def channel_binding(self) -> bytes:
        """What the two ends of this session know after the handshake, and no other session has."""
        value = ctypes.create_string_buffer(_BINDING_BYTES)
        label = _BINDING_LABEL, len(_BINDING_LABEL)
        _checked("SSL_export_keying_material", self.address, value, len(value), *label, None, 0, 0)
        return value.raw

    def free(self) -> None:
        """This leaves the socket open."""
        _library().SSL_free(self.address)

    def _transfer(self, function: Any, buffer: memoryview) -> int:
        _library().ERR_clear_error()
        count: int = function(self.address, np.asarray(buffer).ctypes.data, len(buffer))
        if count > 0:
            return count
        error = _library().SSL_get_error(self.address, count)
        _library().ERR_clear_error()  # the thread's other connections would take it for theirs
        if error in (WANT_READ, WANT_WRITE):
            raise BlockingIOError
        raise ConnectionError(f"TLS failed: {ssl.SSLErrorNumber(error).name}")


@inline
def move_record(
    openssl: OpenSslFunctions, function: int, session: int, address: int, size: int
) -> int:
    """Read or write once. Returns how many bytes: 0 if that would block, or -1 if TLS has ended."""
    count = libc.call(function, session, address, size)
    if count > 0:
        return count
    if libc.call(openssl.get_error, session, count) in (WANT_READ, WANT_WRITE):
        return 0
    libc.call(openssl.clear_error)  # or the next connection takes it for its own
    return -1


@inline
def move_records(
    openssl: OpenSslFunctions, function: int, session: int, address: int, size: int
) -> int:
    """Read or write until that would block. Returns how many bytes, or -1 if TLS has ended."""
    moved = 0
    while moved < size:
        count = move_record(openssl, function, session, address + moved, size - moved)
        if count <= 0:
            return count or moved
        moved += count
    return moved


def functions() -> OpenSslFunctions:
    names = ("SSL_read", "SSL_write", "SSL_get_error", "ERR_clear_error")
    return OpenSslFunctions(*(ctypes.cast(_library()[name], c_void_p).value or 0 for name in names))


@functools.cache
def server_context(token: str, identity: bytes = b"") -> int:
    """The address of an `SSL_CTX`, which is never freed. It shows `identity`, or the authority."""
    context = _context(_library().TLS_server_method())
    _checked("SSL_CTX_set_num_tickets", context, 0)
    return _showing(identity or tls.certificate(token) + tls.private_key(token), context)


@functools.cache
def client_context(token: str, identity: bytes = b"") -> int:
    """As `server_context`. It accepts any node of the cluster, at whatever address."""
    context = _context(_library().TLS_client_method())
    _library().SSL_CTX_set_verify(context, _VERIFY_PEER, None)
    _checked("X509_VERIFY_PARAM_set_flags", _checked("SSL_CTX_get0_param", context), tls.ANY_TIME)
    with tls.in_memory(tls.certificate(token)) as descriptor:
        _checked("SSL_CTX_load_verify_locations", context, f"/dev/fd/{descriptor}".encode(), None)
    return _showing(identity, context) if identity else context


def _showing(identity: bytes, context: int) -> int:
    with tls.in_memory(identity) as descriptor:
        for function in ("SSL_CTX_use_certificate_file", "SSL_CTX_use_PrivateKey_file"):
            _checked(function, context, f"/dev/fd/{descriptor}".encode(), _PEM)
    return context


def _context(method: int) -> int:
    context = _checked("SSL_CTX_new", method)
    _checked("SSL_CTX_ctrl", context, _SET_MIN_VERSION, ssl.TLSVersion.TLSv1_3, None)
    _checked("SSL_CTX_ctrl", context, _SET_MODE, _PARTIAL_WRITES_FROM_ANY_BUFFER, None)
    _library().SSL_CTX_ctrl(context, _SET_READ_AHEAD, 1, None)  # one system call for a record
    return context


def _checked(name: str, *arguments: object) -> int:
    result: int = getattr(_library(), name)(*arguments)
    if not result:
        raise OSError(f"OpenSSL's {name} failed")
    return result


@functools.cache
def _library() -> ctypes.PyDLL:
    """The one that Python is linked to, or the system's if Python keeps its own hidden."""
    module, reasons = find_spec("_ssl"), []
    for path in (module.origin if module else None, "libssl.so.3", "libssl.so.1.1"):
        try:
            library = ctypes.PyDLL(path)
            for name, (result, *arguments) in _SIGNATURES.items():
                function = getattr(library, name)
                function.restype, function.argtypes = result, arguments
        except (OSError, AttributeError) as error:
            reasons.append(str(error))
        else:
            return library
    raise OSError(f"a node with TLS needs OpenSSL's libssl: {'; '.join(reasons)}")
