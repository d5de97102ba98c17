"""Columns by which a table of changes, or one with soft deletes, says that a row does not exist.

A row with no `op` of ours is an addition. So a column that we would otherwise ignore must not say
that the row was deleted, nor that an edge was updated, which would add a second copy. We refuse
such a row and do not apply it, since only its writer knows which copy it replaces.

No list of tools' columns could be complete. So a column is judged by the words in its name, and one
that is plainly a marker may hold only what is known to mean "this row exists". Every other column
of text is still watched for the word "delete" and its like, unless it is named as free text.
"""

import re
from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import Any, NamedTuple

import pyarrow as pa

from graphtide.protocol.errors import InvalidInput

REMEDY = (
    "Keep only the rows that exist, or give each row an op such as remove_edge. "
    "If the column means something else, leave it out"
)

# Cells, as text. Python's `re` and Arrow's RE2 must both understand these.
_NO = r"f(alse)?|no?|0(\.0*)?(e[-+]\d+)?|\x00"
_NOTHING = r"|null|none|nan|nat|n/?a|\\N"
_NEVER = r"(0000-00-00|0001-01-01|1970-01-01|9999-\d\d-\d\d)([ T].*)?"  # stand-ins for a null time
_INSERTED = r"\+?i|[acr+]|ins(ert(ed)?)?|add(ed)?|add_edge|created?|read|snapshot|load|refresh|new"
_UPDATED = r"\+?u|upd(ated?)?|upsert|modif(y|ied)|replace|update[-_ ]?(postimage|after)"
_DELETED = (
    r"((soft|hard|row|edge|node|vertex|record)[-_ .]?)?(delet|remov)(ed?|ion|al)"
    r"([-_ .]?(row|edge|node|vertex|record)s?)?|clear_edges|tombstoned?|retract(ed)?"
    r"|update[-_ ]?(preimage|before)|-[du]"
)
_UNLINKED = r"un(follow|friend|link|subscribe|like)(e?d)?"
_DELETED_BRIEFLY = (
    rf"{_DELETED}|.*(delet|removed|removal).*|.*remove([-_ .]?[a-z]+)?|d|-1|del|rem|rm|drop"
    rf"|truncated?|invalidate|(destroy|discard|trash)(ed)?|(eras|purg)ed?|{_UNLINKED}"
)

# Names, as lower-case words joined by underscores.
_FILLER = r"(is|was|has|row|record|edge|sys|meta|metadata|cdc|soft|flag|flg|ind|yn|at|on|ts|date)"
_COUNTS = re.compile(
    r"(.*_)?(n|num|number|count|total|rate|lines|days|deletions|can|may|allows?|\w{2,}able)(_.*)?"
)
_GONE = r"(delet|remov|tombston|retract|discarded|destroyed|purged|erased|trashed|archived)[a-z]*"
_ONLY_DELETION = re.compile(
    rf"({_FILLER}_)*({_GONE}|del|inactive|deactivated|revoked|unfollowed|unlinked)(_{_FILLER})*"
    r"|dbt_valid_to"
)
_DELETION = re.compile(rf".*{_GONE}.*|{_ONLY_DELETION.pattern}")
_EXISTENCE = re.compile(  # `current` alone is in amperes
    rf"(?!current$)(({_FILLER}|fivetran)_?)*(active|current|alive|exists)(_{_FILLER})*"
)
_OPERATION = re.compile(
    r"(.*_)?((op|oper|operation|dml|cdc|iud)(_?(type|code|kind|flag|name))?|row_marker"
    r"|(change|mutation)_?(type|code|kind|op)|(row|value)_?kind|(metadata|cdc)_action|mz_diff)"
)
_BUSINESS = re.compile(r"operation(_?(type|kind|name))?")  # such as a bank's "transfer"
_STATUS = re.compile(r"status|state")  # of the thing itself, which may well be "updated"
_EVENT = re.compile(
    rf"((.*_)?(action|event|verb|command|cdc|dml|op)|({_FILLER}_?)*change)"
    r"(_?(type|kind|code|name|flag|ind|mode|status|state))?"
    rf"|({_FILLER}_?)*(type|kind|status|state|flag)(_?(code|flag))?"
)
_FREE_TEXT = re.compile(
    r"(.*_)?(note|comment|remark|text|title|description|message|body|content|query|word|term|tag"
    r"|review|subject|summary|caption|author|user|username|name|url|email|memo|reason|detail"
    r"|token|lemma|keyword|search|city|method)s?"
)
_MAX_NAME_LENGTH = 64  # of the end of a name that is looked at, which bounds the patterns' time


class Rule(NamedTuple):
    """What the cells of one column may be. A null is always allowed."""

    pattern: str  # of a whole cell as text, in any letter case, with spaces around it
    allows: bool  # only the cells that match, or else only those that do not
    is_for_text: bool = False  # so a column of any other type need not be read
    is_for_words: bool = False  # so a column of raw bytes, such as UUIDs, need not be read either

    @property
    def anchored(self) -> str:
        return rf"(?is)^\s*(?:{self.pattern})\s*$"


def words_of(name: str) -> list[str]:
    """Those of a column's name, however it joins them, in lower case."""
    own_name = re.split(r"[./]", name[-_MAX_NAME_LENGTH:])[-1]
    return [each.lower() for each in re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", own_name)]


@lru_cache(maxsize=4096)
def rule_for(name: str, is_edge: bool = True) -> Rule | None:
    """For a column that is not used otherwise. A nested field's name has dots."""
    words = "_".join(words_of(name))
    is_a_tools = _is_a_tools(name)
    if (_DELETION.fullmatch(words) and not _COUNTS.fullmatch(words)) or (
        is_a_tools and words in ("end_at", "valid_to")
    ):
        return Rule(f"{_NOTHING}|{_NO}|{_NEVER}", allows=True)
    if _EXISTENCE.fullmatch(words):
        return Rule(_NO, allows=False)
    changed = _DELETED_BRIEFLY + f"|{_UPDATED}" * is_edge
    if _BUSINESS.fullmatch(words) and not is_a_tools:
        return Rule(rf"{changed}|[^iacru+\s]|[-\d.]+", allows=False)
    if _OPERATION.fullmatch(words):
        also = {"mz_diff": "|1", "row_marker": "|0"}.get(words, "")
        also += "" if is_edge else f"|{_UPDATED}|set_features"
        return Rule(f"{_NOTHING}|{_INSERTED}{also}", allows=True)
    if words == "sign" or (is_a_tools and words == "diff"):  # as ClickHouse retracts a row
        return Rule(r"-\d+" if is_a_tools else "-1", allows=False)
    if _STATUS.fullmatch(words):
        return Rule(_DELETED_BRIEFLY + "|u|update" * is_edge, allows=False, is_for_text=True)
    if _EVENT.fullmatch(words):
        return Rule(f"{changed}|-", allows=False, is_for_text=True)
    if _FREE_TEXT.fullmatch(words):
        return None
    return Rule(_DELETED + "|d" * is_a_tools, allows=False, is_for_text=True, is_for_words=True)


def _complaint(name: str, cell: str) -> str:
    return (
        f"{name} is {cell[:40]!r}, which may mark a row as deleted or changed, "
        f"but the row would be added. {REMEDY}"
    )


def refuse_marked(row: Mapping[str, Any], is_edge: bool, used: Collection[str] = ()) -> None:
    """Raise `InvalidInput` if a row that is about to be added says that it should not be.

    Its values are as JSON, Arrow or PostgreSQL's text give them. The `used` columns are not judged.
    """
    fields = [(name, value) for name, value in row.items() if name not in used]
    while fields:
        name, value = fields.pop()
        if isinstance(value, dict):
            fields += [(f"{name}.{key}", each) for key, each in value.items()]
        elif (
            value is not None and not isinstance(value, list) and (rule := rule_for(name, is_edge))
        ):
            if rule.is_for_text and not isinstance(value, str | bytes):
                continue
            cell = value.decode(errors="replace") if isinstance(value, bytes) else str(value)
            if bool(_compiled(rule).match(cell)) != rule.allows:
                raise InvalidInput(_complaint(name, cell))


def marker_columns(table: pa.Table) -> pa.Table:
    """Those that `refuse_marked` could refuse. A struct's fields get dotted names."""
    while any(map(pa.types.is_struct, table.schema.types)):
        table = table.flatten()
    return table.select([at for at, x in enumerate(table.schema) if _may_mark(x.name, x.type)])


def _may_mark(name: str, found: pa.DataType) -> bool:
    if pa.types.is_dictionary(found) or pa.types.is_run_end_encoded(found):
        found = found.value_type
    if isinstance(found, pa.BaseExtensionType):
        found = found.storage_type
    if (rule := rule_for(name)) is None or pa.types.is_nested(found):
        return False
    if pa.types.is_fixed_size_binary(found):  # such as a UUID
        return not rule.is_for_words
    is_number = pa.types.is_primitive(found) or pa.types.is_decimal(found)
    return not (is_number and rule.is_for_text)


def _is_a_tools(name: str) -> bool:
    return name.startswith("_") or "$" in name


@lru_cache
def _compiled(rule: Rule) -> re.Pattern[str]:
    return re.compile(rule.anchored)
