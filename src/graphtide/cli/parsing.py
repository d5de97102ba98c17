"""Turning the text of command-line options into values."""

import re
import shlex
import ssl
from pathlib import Path

import typer

from graphtide.cluster.config import Placement
from graphtide.cluster.settings import LOOPBACK
from graphtide.gateway.config import Certificate
from graphtide.metadata.storage import Bucket
from graphtide.protocol.access import parse_address

_PUBLIC_S3_OPTIONS = {
    *("access_key_id", "bucket", "bucket_name", "checksum_algorithm", "conditional_put"),
    *("container_credentials_full_uri", "container_credentials_relative_uri"),
    *("copy_if_not_exists", "default_region", "disable_bulk_delete", "disable_tagging"),
    *("endpoint", "endpoint_url", "endpoint_url_s3", "endpoint_url_sts", "imdsv1_fallback"),
    *("metadata_endpoint", "region", "request_payer", "role_arn", "role_session_name"),
    *("s3_express", "server_side_encryption", "skip_signature", "sse_bucket_key_enabled"),
    *("sse_kms_key_id", "sts_endpoint", "unsigned_payload", "virtual_hosted_style_request"),
}


def cpus(text: str | None) -> tuple[int, ...] | None:
    """A list such as `0-7,12`."""
    if text is None:
        return None
    chosen: set[int] = set()
    for part in text.split(","):
        span = re.fullmatch(r"(\d{1,4})(?:-(\d{1,4}))?", part)
        if span is None or not (numbers := range(int(span[1]), int(span[2] or span[1]) + 1)):
            raise typer.BadParameter(f"{text!r} is not a list of CPUs such as 0-7,12")
        chosen.update(numbers)
    return tuple(sorted(chosen))


def size_bytes(text: str | None) -> int | None:
    """A size such as `800MiB`, `1.5Gi` or `12GB`. With an `i` the unit is a power of 1,024."""
    if text is None:
        return None
    size = re.fullmatch(r"(\d+(?:\.\d+)?) ?([MGT])(I?)B?", text.upper())
    if size is None or not float(size[1]):
        raise typer.BadParameter(f"{text!r} is not a size such as 800MiB or 12GB")
    return round(float(size[1]) * (1024.0 if size[3] else 1000.0) ** (2 + "MGT".index(size[2])))


def assignment(text: str | None) -> tuple[int, int] | None:
    """A replica and a partition, such as `0.17`."""
    if text is None:
        return None
    if not (numbers := re.fullmatch(r"(\d+)\.(\d+)", text)):
        raise typer.BadParameter(f"{text!r} is not of the form REPLICA.PARTITION")
    return int(numbers[1]), int(numbers[2])


def addresses(text: str, default_port: int) -> list[tuple[str, int]]:
    """A list such as `a,b:7451`."""
    found = [parse_address(each.strip(), default_port) for each in text.split(",")]
    if not all(found):
        raise typer.BadParameter(f"{text!r} is not a list of HOST[:PORT] or [IPV6][:PORT]")
    return [each for each in found if each]


def bucket(url: str | None, options: list[str] | None) -> Bucket | None:
    if url is None:
        if options:
            raise typer.BadParameter("--s3-option needs --s3")
        return None
    if _has_secret(url):
        raise typer.BadParameter("every client can read --s3: use the AWS_* variables for keys")
    if not url.startswith("s3://"):
        raise typer.BadParameter(f"{url!r} is not of the form s3://BUCKET/PREFIX")
    settings = _pairs(options)
    for name, value in settings.items():
        if name.lower().removeprefix("aws_") not in _PUBLIC_S3_OPTIONS or _has_secret(value):
            raise typer.BadParameter(
                f"every client can read --s3-option, and {name} may hold a secret: "
                "use the AWS_* variables"
            )
    return Bucket(url, settings)


def _has_secret(value: str) -> bool:
    """Whether it is a URL with a password or a query."""
    return re.match(r"\w+://([^/]*@|.*\?)", value) is not None


def placements(hosts: list[str] | None, prefixes: list[str] | None) -> dict[str, Placement] | None:
    host_of, prefix_of = _pairs(hosts), _pairs(prefixes)
    return {
        name: Placement(host_of.get(name, LOOPBACK), tuple(shlex.split(prefix_of.get(name, ""))))
        for name in host_of | prefix_of
    } or None


def _pairs(texts: list[str] | None) -> dict[str, str]:
    for text in texts or []:
        if "=" not in text:
            raise typer.BadParameter(f"{text!r} is not of the form NAME=VALUE")
    return dict(text.split("=", 1) for text in texts or [])


def certificate(chain: Path | None, key: Path | None) -> Certificate | None:
    """The files are tried here, so that a gateway is not stopped for ones that will not do."""
    if chain is None:
        if key is not None:
            raise typer.BadParameter("--certificate-key needs --certificate")
        return None
    # Links stay unresolved: renewing a certificate often points them elsewhere.
    files = Certificate(str(chain.absolute()), str((key or chain).absolute()))
    try:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(files.chain_file, files.key_file, password="")
    except OSError as error:
        raise typer.BadParameter(
            f"{chain} must be a PEM certificate, and {key or chain} hold its key "
            f"with no passphrase: {error}"
        ) from error
    return files
