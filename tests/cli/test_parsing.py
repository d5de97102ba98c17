import pytest
import typer

from graphtide.cli import parsing
from graphtide.cluster.config import Placement


def test_cpus() -> None:
    assert parsing.cpus("4,0-2,1") == (0, 1, 2, 4)


@pytest.mark.parametrize("text", ["", "3-1", "a", "1,,2", "-1"])
def test_bad_cpus(text: str) -> None:
    with pytest.raises(typer.BadParameter):
        parsing.cpus(text)


def test_sizes() -> None:
    sizes = [parsing.size_bytes(text) for text in ("800MiB", "1.5Gi", "2 gb")]
    assert sizes == [800 << 20, 3 << 29, 2 * 10**9]
    for text in ("800", "0MiB", "GiB", "1KiB"):
        with pytest.raises(typer.BadParameter):
            parsing.size_bytes(text)


def test_hosts_and_prefixes_combine_by_node() -> None:
    assert parsing.placements(["log-0=a", "log-1=b"], ["log-1=env X='1 2'"]) == {
        "log-0": Placement("a"),
        "log-1": Placement("b", ("env", "X=1 2")),
    }


def test_a_secret_may_not_go_where_clients_can_read_it():
    with pytest.raises(typer.BadParameter, match="AWS_"):
        parsing.bucket("s3://graphs/one", ["aws_secret_access_key=1"])


@pytest.mark.parametrize(
    "option",
    [
        "sse_customer_key_base64=hunter2",
        "AWS_SSE_CUSTOMER_KEY_BASE64=hunter2",
        "a_key_of_a_later_release=hunter2",
        "endpoint=https://user:hunter2@s3.example",
        "endpoint=https://s3.example/?signature=hunter2",
    ],
)
def test_only_options_that_are_known_to_be_public_are_taken(option):
    public = ["endpoint=https://s3.example:9000", "AWS_REGION=north", "sse_kms_key_id=name"]
    assert len(parsing.bucket("s3://graphs/one", public).options) == 3
    with pytest.raises(typer.BadParameter, match="AWS_") as refusal:
        parsing.bucket("s3://graphs/one", [option])
    assert "hunter2" not in str(refusal.value)
