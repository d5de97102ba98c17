"""Whether the lines above an edge list that has no header leave the order of its columns in doubt.

A comment or a title of two names may be the header, and no list can have all names for a target.
It is doubted unless it is plainly prose, or has the source first. So a word that is
not known here costs a refusal, and reverses no edge.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from graphtide.protocol.change_markers import words_of

_SURELY_SOURCE = re.compile(r"\W*(from|src|source)", re.I)
_SOURCES = ("from", "src", "source", "origin", "quelle")
_TARGETS = ("to", "dst", "dest", "destination", "target", "tgt", "sink", "ziel")
_OF_A_VERTEX = ("id", "n", "node", "vertex")  # as in FromNodeId and SrcNId
_OF_COLUMNS = re.compile(
    r"((?<![a-z])|(?-i:(?=[A-Z][a-z])))"  # the start of a word, also in DataFormat
    r"(col(s|umn|name|(?![a-z]))|field|format|header|line|row|edge|order|schema)",
    re.I,
)
_LETTERS_IN_ORDER = ("ab", "ij", "uv", "xy")  # at the ends of two names
_OF_A_GRAPH = r"(un)?(directed|weighted)|a?sym|bip"  # the last are KONECT's
_PHRASE = re.compile(
    rf"(an?|the|my|our|some|{_OF_A_GRAPH}) .*"
    rf"|.* (graph|network|edges|(edge)?list|data(set)?|file|{_OF_A_GRAPH})\W*",
    re.I,
)


class Caption(NamedTuple):
    """A comment or a title, split into two parts that have words."""

    label: str  # what came before a colon
    first: str
    second: str
    is_spaced: bool  # whether only spaces part them

    @property
    def is_prose(self) -> bool:
        first, second = self.first, self.second
        is_remark = bool(self.label) and not _OF_COLUMNS.search(self.label)
        is_phrase = is_remark or bool(_PHRASE.fullmatch(f"{first} {second}"))
        if self.is_spaced:
            return is_phrase or (first.istitle() and second.islower())
        if not second.startswith(" "):  # as only a program writes
            return False
        fewer, more = sorted(len(each.split()) for each in (first, second))
        has_an_end = {*words_of(first)} & {*_TARGETS} or {*words_of(second)} & {*_SOURCES}
        return more > max(fewer, 2) or (is_phrase and not has_an_end)

    @property
    def has_source_first(self) -> bool:
        """Names such as node1 and node2, or u and v, have no other order."""
        first, second = self.first.strip().lower(), self.second.strip().lower()
        are_alike = len({re.sub(r"[\d\s]|^.$", "", each) for each in (first, second)}) == 1
        are_lettered = first[:-1] == second[:-1] and first[-1:] + second[-1:] in _LETTERS_IN_ORDER
        return (are_alike and first <= second) or are_lettered or bool(_SURELY_SOURCE.match(first))


def _has_target_first(text: str) -> bool:
    """Whether a line of any form speaks of a target, and only then of a source.

    In "drug-target" it is part of another word.
    """
    ends = re.findall(r"\b(source|(?<![a-z]-)target)\b", text.lower())
    return ends[:1] == ["target"] and "source" in ends


def may_have_source_last(texts: Iterable[str], captions: Iterable[Caption]) -> bool:
    """A line such as SNAP's FromNodeId and ToNodeId shows that the others are no headers."""
    doubts, is_settled = any(map(_has_target_first, texts)), False
    for each in captions:
        if not each.has_source_first and _are_ends(source=each.second, target=each.first):
            return True
        is_settled |= _is_name_of(_SOURCES, each.first) and _is_name_of(_TARGETS, each.second)
        doubts |= not (each.has_source_first or each.is_prose)
    return doubts and not is_settled


def _is_name_of(ends: tuple[str, ...], part: str) -> bool:
    """Only a bare name counts. Remarks and other columns, such as from_date, have those words."""
    words = [each for each in words_of(part) if each not in _OF_A_VERTEX]
    return part.strip().isidentifier() and len(words) == 1 and words[0] in ends


def _are_ends(source: str, target: str) -> bool:
    pairs = zip(words_of(source), words_of(target), strict=False)
    are_alike = len(source.split()) == len(target.split())
    return are_alike and any(a.startswith(_SOURCES) and b.startswith(_TARGETS) for a, b in pairs)
