"""`help` on what the package exports can be read in a terminal."""

import pydoc

import pytest

import graphtide


@pytest.mark.parametrize("name", ["AsyncClient", "Client", "Updates", "connect", "connect_async"])
def test_help_does_not_spell_out_type_aliases(name: str) -> None:
    text = pydoc.plain(pydoc.render_doc(getattr(graphtide, name)))
    assert "numpy._typing" not in text
    assert max(map(len, text.splitlines())) < 250
