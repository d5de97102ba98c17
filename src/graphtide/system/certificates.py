"""Making certificates. Workers and clients make none, and do not import this.

They never expire, so that no connection depends on a clock: a cluster's keys last as long as its
token does.
"""

import ipaddress
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from graphtide.protocol.tokens import new_token
from graphtide.system import tls

_AUTHORITY = "graphtide"
_VALID_FROM, _VALID_UNTIL = datetime(1950, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, tzinfo=UTC)


def new_admin_token(is_encrypted: bool, *, is_for_folder: bool = False) -> str:
    """With a certificate in it, all that is given the token uses TLS."""
    token = new_token(is_for_folder=is_for_folder)
    return with_authority(token) if is_encrypted else token


def with_authority(token: str) -> str:
    """This admin token, with its certificate even if it came without."""
    if tls.is_encrypted(token):
        return token
    return tls.with_certificate(token, _authority(token).public_bytes(serialization.Encoding.DER))


def timeless_authority(token: str) -> bytes:
    """The authority's certificate as PEM, made again for peers that insist on checking its dates.

    The one in an older token is valid only from the year 2000.
    """
    return _authority(token).public_bytes(serialization.Encoding.PEM)


def host_identity(token: str, *hosts: str) -> bytes:
    """A certificate and its key, as PEM, for peers that insist on the name of a host."""
    names = x509.SubjectAlternativeName(map(_host_name, hosts))
    draft = _draft(token, "graphtide node", is_authority=False)
    signed = _sign(token, draft.add_extension(names, critical=False))
    return signed.public_bytes(serialization.Encoding.PEM) + tls.private_key(token)


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _authority(token: str) -> x509.Certificate:
    return _sign(token, _draft(token, _AUTHORITY, is_authority=True))


def _draft(token: str, subject: str, is_authority: bool) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=_name(_AUTHORITY),
        subject_name=_name(subject),
        public_key=_key(token).public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    ).add_extension(x509.BasicConstraints(is_authority, None), critical=True)


def _sign(token: str, draft: x509.CertificateBuilder) -> x509.Certificate:
    return draft.sign(_key(token), hashes.SHA256())


def _key(token: str) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(tls.private_key(token), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
