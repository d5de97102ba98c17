"""A password works whatever its characters, and is never shown."""

import traceback
from pathlib import Path

import pytest

from graphtide import InvalidInput
from graphtide.connectors.mapping import read_mapping
from graphtide.connectors.postgres.connection import read_url

PASSWORDS = ["open%sesame", "open@sesame", "open/sesame", "12/sesame", "open/?sesame"]


@pytest.mark.parametrize("password", [*PASSWORDS, "open:#? sesame", "open%40sesame"])
def test_a_password_from_the_environment_is_escaped_unless_it_has_been(
    password: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PASSWORD", password)
    (tmp_path / "m.toml").write_text("""edges = [{table = "t", src = "a", dst = "b"}]
        postgres.url = 'postgresql://me:${PASSWORD}@db/shop?application_name=me@home'""")
    settings = read_url(read_mapping(tmp_path / "m.toml").settings["url"])
    assert (settings["password"], settings["host"]) == (password.replace("%40", "@"), "db")


@pytest.mark.parametrize(
    "url",
    [
        *(f"postgresql://me:{password}@db/shop" for password in PASSWORDS),
        "postgresql://me:sesame%00@db",
        "postgresql://me:sesame@[::1/shop",
        "postgresql://db?password=open&sesame",
        "postgresql+psycopg://me:sesame@db/shop",
        "host=db password=open sesame",
    ],
)
def test_a_url_that_would_be_misread_is_refused_and_not_quoted(url: str) -> None:
    with pytest.raises(InvalidInput) as refusal:
        read_url(url)
    assert "sesame" not in "".join(traceback.format_exception(refusal.value))
