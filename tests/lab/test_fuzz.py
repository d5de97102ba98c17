"""A short seeded run of the fuzzer, and that nothing in the package can unpickle."""

import re
from pathlib import Path

import pytest

import graphtide
from graphtide.dataflow.exchange.routing import Routed
from graphtide_lab.runners.fuzz.running import TARGETS, fuzz


@pytest.mark.slow
@pytest.mark.parametrize("name", TARGETS)
def test_a_decoder_accepts_some_inputs_and_cleanly_refuses_the_rest(name):
    tally = fuzz(name, seed=0, inputs=1500)
    assert tally.examples == {}
    assert 0 < tally.accepted < tally.inputs


def test_the_fuzzer_notices_a_check_that_is_missing(monkeypatch):
    monkeypatch.setattr(Routed, "is_sound", lambda routed, *_: routed.records.min(initial=0) >= 0)
    assert fuzz("exchange_records", seed=0, inputs=500).failures


def test_no_module_uses_pickle_but_for_compiled_kernels():
    """Those are machine code, however they are stored. See docs/security.md."""
    unpickles = re.compile(
        r"(import|from) (\w*pickle|marshal|shelve|dill)|allow_pickle=True|torch\.load"
    )
    sources = Path(graphtide.__file__).parent.rglob("*.py")
    found = [path.parts[-2:] for path in sources if unpickles.search(path.read_text())]
    assert found == [("kernels", "caching.py")]
