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
