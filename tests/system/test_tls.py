import os
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest
from cryptography import x509

from graphtide.protocol.errors import Unauthorized
from graphtide.protocol.tokens import Role, narrow
from graphtide.system import certificates, tls
from graphtide.system.certificates import new_admin_token

ADMIN = new_admin_token(is_encrypted=True)
READ = narrow(ADMIN, Role.READ)


def shake_hands(client_token: str, server_token: str) -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: tls.as_server(listener.accept()[0], server_token))
        with tls.as_client(socket.create_connection(listener.getsockname()), client_token) as link:
            return link.version()


def test_a_reader_recognises_its_own_cluster_and_no_other():
    assert shake_hands(READ, ADMIN) == "TLSv1.3"
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(READ, new_admin_token(is_encrypted=True))


def test_a_reader_cannot_pose_as_a_node():
    with pytest.raises(Unauthorized):
        tls.server_context(READ)
    with pytest.raises(ssl.SSLError):
        tls.server_context(READ.replace("read", "admin", 1))


def test_a_token_that_was_cut_short_says_so():
    with pytest.raises(Unauthorized, match="cut short"):
        tls.client_context(READ[:-20])


def test_no_connection_depends_on_the_clock(monkeypatch):
    with monkeypatch.context() as clock_far_behind:
        clock_far_behind.setattr(certificates, "_VALID_FROM", datetime(9000, 1, 1, tzinfo=UTC))
        token = new_admin_token(is_encrypted=True)
    assert shake_hands(token, token) == "TLSv1.3"
    for_nats = certificates.timeless_authority(token), certificates.host_identity(token, "a")
    assert all(
        x509.load_pem_x509_certificate(pem).not_valid_before_utc.year < 1970 for pem in for_nats
    )


def test_secrets_are_kept_in_memory_by_a_python_without_memfd_create(monkeypatch) -> None:
    """As conda-forge's builds are."""
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with tls.in_memory(b"secret") as descriptor:
        assert Path(f"/dev/fd/{descriptor}").read_bytes() == b"secret"
        assert not os.get_inheritable(descriptor)


def test_a_hosts_name_need_not_be_ascii() -> None:
    pem = certificates.host_identity(new_admin_token(is_encrypted=False), "nœud-é")
    names = x509.load_pem_x509_certificate(pem).extensions.get_extension_for_class(
        x509.SubjectAlternativeName
    )
    assert [each.value.encode().decode("idna") for each in names.value] == ["nœud-é"]
