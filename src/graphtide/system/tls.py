"""TLS for every connection of a cluster whose token carries a certificate.

The certificate is the cluster's own authority, and the only one that its clients trust. Its key is
derived from the admin token, so every node can prove to be of the cluster, no reader or writer
can, and there are no files to hand out. Callers prove themselves inside the connection, by token.
Without a certificate the contexts are None, which asyncio takes for plain TCP.
"""

import base64
import ctypes
import functools
import hmac
import os
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager

from graphtide.protocol.errors import Unauthorized
from graphtide.protocol.tokens import Role, narrow, password

# PKCS #8 for a P-256 key, up to its 32 bytes.
_KEY_PREFIX = bytes.fromhex(
    "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420"
)
_MFD_CLOEXEC = 1
ANY_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME: no connection depends on a clock


def is_encrypted(token: str) -> bool:
    return password(token) != token


def with_certificate(token: str, der: bytes) -> str:
    return f"{token}.{base64.urlsafe_b64encode(der).decode().rstrip('=')}"


def certificate(token: str) -> bytes:
    """The authority's certificate, as PEM."""
    der = base64.urlsafe_b64decode(token.partition(".")[2] + "==")
    return _pem("CERTIFICATE", der)


def private_key(token: str) -> bytes:
    """The authority's key, as PEM. Raises `Unauthorized` unless this is the admin token."""
    scalar = bytearray(hmac.digest(password(narrow(token, Role.ADMIN)).encode(), b"tls", "sha256"))
    scalar[0] &= 0x7F  # keeps it below the curve's order
    return _pem("PRIVATE KEY", _KEY_PREFIX + scalar)


@functools.cache
def client_context(token: str) -> ssl.SSLContext | None:
    """Accepts any node of the cluster, at whatever address. Raises `Unauthorized`."""
    return _trusting(token) if is_encrypted(token) else None


@functools.cache
def server_context(token: str) -> ssl.SSLContext | None:
    return _accepting(certificate(token) + private_key(token)) if is_encrypted(token) else None


def _trusting(token: str) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_flags |= ANY_TIME
    try:
        context.load_verify_locations(cadata=certificate(token).decode())
    except (ValueError, ssl.SSLError) as error:
        raise Unauthorized("the token is damaged, or cut short") from error
    return context


def _accepting(identity: bytes) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # so nothing arrives but what the peer's program sent
    with in_memory(identity) as descriptor:
        context.load_cert_chain(f"/dev/fd/{descriptor}")
    return context


def as_client(connection: socket.socket, token: str) -> socket.socket:
    """Take over a connection that blocks, and shake hands within its timeout."""
    context = client_context(token)
    if context is None:
        return connection
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # or a request waits 40 ms
    return context.wrap_socket(connection)


def as_server(connection: socket.socket, token: str) -> socket.socket:
    """Like `as_client`, for the end that accepted."""
    context = server_context(token)
    return context.wrap_socket(connection, server_side=True) if context else connection


@contextmanager
def in_memory(content: bytes) -> Iterator[int]:
    """The descriptor of a file that is on no disk, for secrets that must be read from a path."""
    # A Python that was built against an old C library, as conda-forge's is, has no os.memfd_create.
    descriptor = ctypes.CDLL(None, use_errno=True).memfd_create(b"secret", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    with os.fdopen(descriptor, "wb", buffering=0) as file:
        file.write(content)
        yield file.fileno()


def _context(side: "ssl._SSLMethod") -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


def _pem(label: str, der: bytes) -> bytes:
    text = base64.encodebytes(der).decode()
    return f"-----BEGIN {label}-----\n{text}-----END {label}-----\n".encode()
