"""The rule that keeps one row from becoming two edges: a new source must name the others.

A slot, or a topic, is found by its name. Under another name the same rows would be added again,
and no cluster can tell whether two sources hold the same rows. So a new source of edges is refused
until its mapping says, in `beside`, that its rows differ from all that the graph already has.
Features may be set twice, so a source that has only those is free, and need not be named.
"""

import json
from collections.abc import Collection, Mapping

from graphtide.connectors.streams import Destination, SourceError, shortened
from graphtide.log.messages import (
    MAX_SOURCE_LENGTH,
    MAX_SOURCES,
    AddSources,
    SequencerAnswer,
    Verdict,
)
from graphtide.log.sequencer.sources import FILES
from graphtide.log.sequencer_client import ask_until_answered

GRAPH = "graph"  # in `beside`, the one that the cluster was loaded or restored from

_IN_WORDS = {GRAPH: "the graph that it was loaded or restored with", FILES: "ingested files"}


class NotAdmitted(SourceError):
    """A new source was refused, and nothing of it has been applied."""


def list_sources(destination: Destination) -> list[str]:
    """Those that may have given the graph edges, in order of name."""
    return list(_ask(destination, AddSources({}, [])).sources)


def admit(destination: Destination, sources: Mapping[str, bool], beside: Collection[str]) -> None:
    """Record one mapping's sources, each with whether it has edges. Raises `NotAdmitted`.

    Call it before their first bookmarks, or they would count as sources of an earlier release.
    """
    sources = {shortened(name, MAX_SOURCE_LENGTH): each for name, each in sources.items()}
    known = list_sources(destination)
    while True:
        if new := [name for name, has_edges in sources.items() if has_edges and name not in known]:
            require_beside(destination, new[0], set(known) - sources.keys(), beside)
        answer = _ask(destination, AddSources(sources, known))
        if (verdict := answer.outcomes[0].verdict) is Verdict.DONE:
            return
        if verdict is Verdict.NO_ROOM:
            raise NotAdmitted(
                f"the cluster has {MAX_SOURCES:,} sources, or no room for another writer's name. "
                "Make room with `graphtide writers forget`"
            )
        known = list(answer.sources)


def require_beside(
    destination: Destination, source: str, others: Collection[str], beside: Collection[str]
) -> None:
    """Raises `NotAdmitted` unless `beside` has the others, and the loaded graph if there is one."""
    needed = {*others, GRAPH} if destination.is_loaded else set(others)
    if missing := sorted(needed - set(beside)):
        listed = ", ".join(_IN_WORDS.get(name, name) for name in missing)
        raise NotAdmitted(
            f"{source} is a new source of edges, and the cluster may already have edges from "
            f"{listed}. Rows that are there too would each get a second edge, so follow those "
            "into an empty cluster. If it has only other rows, put this line in "
            f"[{source.partition('/')[0]}]: "
            f"beside = {json.dumps(sorted({*beside, *needed}), ensure_ascii=False)}"
        )


def _ask(destination: Destination, request: AddSources) -> SequencerAnswer:
    return destination.submit(ask_until_answered(destination.sender.log, request)).result()
