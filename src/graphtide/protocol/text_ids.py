"""Ids that are text, as columns of numbers.

The *key* of such an id stands wherever an integer id would. Its *words* are its bytes of UTF-8,
padded with zeros to whole int64, and travel beside it.

    key  | type: 7 | hash of the words: 48 | bytes: 8 |

Different ids may have one key. So a key may choose a replica, or make a batch wait its turn, but
only `graphtide.graph.names` says which vertex is meant. The hash orders ties under `latest`, and is
stored, so it can never change. With K = 0x9E3779B97F4A7C15, mix(x) = x ^ x >> 32, and little-endian
words w[1] to w[n], it is the top 48 bits of K * mix(sum of K^i * mix(K^i * w[i])), modulo 2^64.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools, Bytes, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import MAX_ID, MAX_TYPED_ID, MAX_VERTEX_TYPES, TYPE_SHIFT, Schema

MAX_TEXT_BYTES = 255  # and so the mask of a key's length
MOST_WORDS = 32  # of one id
HASH_SHIFT = 8
HASH_BITS = 48  # tests lower it, so that keys collide
NO_WORDS = np.zeros(0, np.int64)
ONE_WORKER = (
    "ids that are text need replicas of one worker each, since only a worker that sees every id "
    "can tell all apart: give that worker more --cores, and add --replicas for more reads"
)

_ODD = np.uint64(0x9E3779B97F4A7C15)
_MULTIPLIERS = _ODD ** np.arange(1, MOST_WORDS + 1, dtype=np.uint64)
_HALF = np.uint64(32)
# By an id's length modulo 8, the bits that it has in its last word.
_LAST_BITS = np.array([-1, *((1 << 8 * count) - 1 for count in range(1, 8))])
_HIGH_BITS = np.uint64(0x8080808080808080).view(np.int64)


class NamedIds(NamedTuple):
    """Some of the engine's ids or keys, and the words of those that are text, one after another."""

    ids: Int64s
    words: Int64s = NO_WORDS


def text_table(schema: Schema) -> Bools:
    """By `id >> TYPE_SHIFT`, whether it is a key."""
    is_text = np.zeros(MAX_VERTEX_TYPES, np.bool_)
    is_text[list(schema.text_types) if schema.is_typed else slice(None)] = bool(schema.text_types)
    return is_text


def text_lengths(ids: Int64s, schema: Schema) -> Int64s:
    """In bytes, or 0 for an integer."""
    lengths: Int64s = ids & MAX_TEXT_BYTES
    if len(schema.text_types) < len(schema.type_names):
        lengths *= text_table(schema).take(ids >> TYPE_SHIFT, mode="clip")
    return lengths


def word_counts(ids: Int64s, schema: Schema) -> Int64s:
    return text_lengths(ids, schema) + 7 >> 3


def starts_of(counts: Int64s) -> Int64s:
    """Where each of some runs begins, if they follow each other."""
    starts: Int64s = counts.cumsum() - counts
    return starts


def places_of(starts: Int64s, counts: Int64s, step: int = 1) -> Int64s:
    """All those of some runs, one run after another."""
    shifts: Int64s = (starts - step * starts_of(counts)).repeat(counts)
    shifts += np.arange(0, step * len(shifts), step)
    return shifts


def keys_of(words: Int64s, lengths: Int64s) -> Int64s:
    """Without types. An id of no bytes has the key 0."""
    counts = lengths + 7 >> 3
    if len(counts) and counts.min() == (most := counts.max()) > 0:
        bits = words.view(np.uint64).reshape(-1, most) * _MULTIPLIERS[:most]
        bits ^= bits >> _HALF
        bits = bits @ _MULTIPLIERS[:most]
    else:
        sums = np.zeros(len(words) + 1, np.uint64)
        multipliers = _MULTIPLIERS.take(places_of(np.zeros_like(counts), counts))
        bits, ends = words.view(np.uint64) * multipliers, counts.cumsum()
        np.cumsum((bits ^ bits >> _HALF) * multipliers, out=sums[1:])
        bits = sums[ends] - sums[ends - counts]
    hashes = (bits ^ bits >> _HALF) * _ODD >> np.uint64(64 - HASH_BITS)
    keys: Int64s = hashes.view(np.int64) << HASH_SHIFT | lengths
    return keys


def keys_with_types(named: NamedIds, schema: Schema) -> Int64s:
    """Of ids that need have only the right types and lengths. Integers stay as they are."""
    lengths = text_lengths(named.ids, schema)
    return np.where(lengths, named.ids & ~MAX_TYPED_ID | keys_of(named.words, lengths), named.ids)


def from_text(text: Bytes, starts: Int64s, lengths: Int64s) -> NamedIds:
    """The keys, without types, of the ids that are at these places."""
    counts, padded = lengths + 7 >> 3, np.concatenate([text, np.zeros(8, np.uint8)])
    some = lengths.compress(lengths)
    if len(some) and some.min() == (length := int(some.max())):  # as UUIDs are
        size = length + 7 & ~7
        from_any_byte = np.ndarray(len(padded) + 1 - size, f"V{size}", padded.data, strides=(1,))
        words = from_any_byte[starts.compress(lengths)].view(np.int64)
        words[size // 8 - 1 :: size // 8] &= _LAST_BITS[length & 7]
    else:
        from_any_byte = np.ndarray(len(text) + 1, np.int64, padded.data, strides=(1,))
        words = from_any_byte[places_of(starts, counts, 8)]
        words[(some + 7 >> 3).cumsum() - 1] &= _LAST_BITS.take(some & 7)
    return NamedIds(keys_of(words, lengths), words)


def to_text(named: NamedIds, schema: Schema) -> tuple[Bytes, Int64s]:
    """The bytes of all, and where each begins and the last ends. An integer has none."""
    lengths = text_lengths(named.ids, schema)
    runs = np.column_stack([lengths, -lengths & 7]).ravel()
    is_kept = np.tile([True, False], len(lengths)).repeat(runs)
    return named.words.view(np.uint8)[is_kept], np.append(0, lengths.cumsum())


def own_ids(named: NamedIds, schema: Schema) -> NDArray[Any]:
    """As their writers gave them: int64, or Python's objects if any type has text."""
    numbers = named.ids & (MAX_TYPED_ID if schema.is_typed else MAX_ID)
    if not schema.text_types:
        return numbers
    text, bounds = to_text(named, schema)
    whole, cells = text.tobytes(), np.empty(len(numbers), object)
    spans = zip(bounds[:-1].tolist(), bounds[1:].tolist(), numbers.tolist(), strict=True)
    cells[:] = [whole[start:stop].decode() or number for start, stop, number in spans]
    return cells


def some_ids(named: NamedIds, places: Int64s, schema: Schema) -> NamedIds:
    """Those at these places."""
    if not len(named.words):
        return NamedIds(named.ids.take(places))
    counts = word_counts(named.ids, schema)
    words = named.words.take(places_of(starts_of(counts).take(places), counts.take(places)))
    return NamedIds(named.ids.take(places), words)


def to_rows(named: NamedIds, schema: Schema) -> Int64s:
    """As reads take them: [n, 1 + the most words], each a key, its words, and zeros.

    If none is text, it is just the ids, [n].
    """
    if not len(named.words):
        return named.ids
    counts = word_counts(named.ids, schema)
    rows = np.zeros((len(counts), 1 + (most := int(counts.max()))), np.int64)
    rows[:, 0] = named.ids
    if len(named.words) == len(counts) * most:
        rows[:, 1:] = named.words.reshape(-1, most)
    else:
        rows[:, 1:][np.arange(most) < counts[:, np.newaxis]] = named.words
    return rows


def from_rows(rows: Int64s, schema: Schema) -> NamedIds:
    """The inverse of `to_rows`."""
    if rows.ndim == 1:
        return NamedIds(rows)
    is_used = np.arange(rows.shape[1] - 1) < word_counts(rows[:, 0], schema)[:, np.newaxis]
    return NamedIds(rows[:, 0].copy(), rows[:, 1:][is_used])


def keys_in(rows: Int64s) -> Int64s:
    """Of what `to_rows` gave."""
    return rows if rows.ndim == 1 else rows[:, 0]


def row_words(rows: Int64s) -> int:
    """Likewise: how many follow each key."""
    return 0 if rows.ndim == 1 else int(rows.shape[1]) - 1


def joined_rows(parts: list[Int64s]) -> Int64s:
    """Likewise: one after the other."""
    try:
        return np.concatenate(parts)
    except ValueError:  # they differ in width
        rows = np.zeros((sum(map(len, parts)), 1 + max(map(row_words, parts))), np.int64)
    first = 0
    for part in parts:
        width = 1 + row_words(part)
        rows[first : (first := first + len(part)), :width] = part.reshape(-1, width)
    return rows


def require_named(named: NamedIds, schema: Schema) -> None:
    """Raises `InvalidInput` unless these are keys and words as `from_text` makes them."""
    ids, words = named
    if not len(words) and not text_table(schema).take(ids >> TYPE_SHIFT).any():
        return
    if len(schema.text_types) < len(schema.type_names):
        ids = ids.compress(text_table(schema).take(ids >> TYPE_SHIFT))
    lengths = ids & MAX_TEXT_BYTES
    ends = (lengths + 7 >> 3).cumsum()
    if not (len(ids) and lengths.all() and ends[-1] == len(words)):
        raise InvalidInput("the text of the ids does not match their lengths")
    is_padded = not (words.take(ends - 1) & ~_LAST_BITS.take(lengths & 7)).any()
    own = ids & MAX_TYPED_ID if schema.is_typed else ids
    if not is_padded or (own != keys_of(words, lengths)).any():
        raise InvalidInput("the text of an id does not match its key")
    if np.bitwise_or.reduce(words) & _HIGH_BITS:
        try:
            words.tobytes().decode()
        except UnicodeDecodeError as error:
            raise InvalidInput("an id is not UTF-8") from error
        if (words.take(ends[:-1]) & 0xC0 == 0x80).any():  # it goes on with another's last letter
            raise InvalidInput("an id is not UTF-8")
