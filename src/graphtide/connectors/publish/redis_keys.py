"""A sink in Redis or Valkey: a hash for each vertex, whose key is a prefix and its id.

A set beside them has the ids, so that no other key is ever taken for one of them. Only three fields
of a hash are written or removed, and they are never written where the set says that they are not
ours. Each write is one script, which the server runs as a whole.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from urllib.parse import urlsplit

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from graphtide.client.feed.sent_rows import FeedChange
from graphtide.connectors.publish.sinks import (
    UNREADABLE,
    SinkDown,
    SinkError,
    SinkMarker,
    SinkRows,
    take_option,
)
from graphtide.protocol.errors import InvalidInput

TIMEOUT_S = 30.0

_IDS_AT_ONCE = 10_000
_REFUSALS = (
    redis.exceptions.AuthenticationError,
    redis.exceptions.NoPermissionError,
    redis.exceptions.ClusterCrossSlotError,
    redis.exceptions.AskError,
)
# Its keys are the marker and the set. It returns 0 if the marker is another, a key that is in use
# for something else, or 1. The shebang has a full server refuse it before it changes anything.
_WRITE = """#!lua
local old, new, prefix, model, positions, rows, count = unpack(ARGV, 1, 7)
if (redis.call('GET', KEYS[1]) or '') ~= old then return 0 end
local last, added = 7 + count, {}
if last > 7 then
    for i, is_own in ipairs(redis.call('SMISMEMBER', KEYS[2], unpack(ARGV, 8, last))) do
        if is_own == 0 then
            local key = prefix .. ARGV[7 + i]
            if redis.call('EXISTS', key) == 1 then
                local used = redis.pcall('HMGET', key, 'embedding', 'position', 'model')
                if used.err or used[1] or used[2] or used[3] then return key end
            end
            added[#added + 1] = ARGV[7 + i]
        end
    end
    if #added > 0 then redis.call('SADD', KEYS[2], unpack(added)) end
    local size, at = #rows / count, 0
    for position in string.gmatch(positions, '%d+') do
        redis.call('HSET', prefix .. ARGV[8 + at], 'embedding',
            string.sub(rows, at * size + 1, (at + 1) * size), 'position', position, 'model', model)
        at = at + 1
    end
end
for i = last + 1, #ARGV do
    if redis.call('SREM', KEYS[2], ARGV[i]) == 1 then
        redis.pcall('HDEL', prefix .. ARGV[i], 'embedding', 'position', 'model')
    end
end
if new ~= old then redis.call('SET', KEYS[1], new) end
return 1
"""


class RedisSink:
    most_bytes = 1 << 17  # the server answers nobody else during a write

    def __init__(self, url: str, rows: SinkRows) -> None:
        url, prefix = take_option(re.sub("^valkey", "redis", url), "prefix")
        self._rows, self._prefix = rows, f"graphtide:{rows.type}:" if prefix is None else prefix
        self._keys = f"graphtide-feed:{self._prefix}", f"graphtide-ids:{self._prefix}"
        timeouts = {"socket_timeout": TIMEOUT_S, "socket_connect_timeout": TIMEOUT_S / 3}
        try:
            self._server = redis.Redis.from_url(url, retry=Retry(NoBackoff(), 0), **timeouts)
            self._server.connection_pool.make_connection()  # which checks the settings' names
        except (ValueError, TypeError, redis.RedisError):
            raise InvalidInput(UNREADABLE) from None
        if not re.fullmatch(r"/?\d*/?", urlsplit(url).path):  # which redis-py would ignore
            raise InvalidInput(
                "the path of a Redis URL is a database's number. To name the keys, end the URL "
                "with ?prefix=NAME:"
            )
        self._script = self._server.register_script(_WRITE)
        self.name = f"the prefix {self._prefix!r}"

    @contextmanager
    def connected(self) -> Iterator[None]:
        try:
            yield
        except redis.RedisError as error:
            raise (SinkError if isinstance(error, _REFUSALS) else SinkDown)(
                f"Redis: {error}"
            ) from None
        finally:
            self._server.connection_pool.disconnect()

    def marker(self) -> SinkMarker | None:
        found = self._server.get(self._keys[0])
        return None if found is None else SinkMarker.decode(found, self._keys[0])

    def claim(self, old: SinkMarker | None, new: SinkMarker) -> Sequence[int | str] | None:
        if not self._run(old, new, "", "", b"", 0):
            return None
        ids = self._server.sscan_iter(self._keys[1], count=_IDS_AT_ONCE)
        try:
            return [each.decode() if self._rows.has_text_ids else int(each) for each in ids]
        except ValueError:
            raise SinkError(f"{self.name} has ids that are text: choose another") from None

    def write(self, old: SinkMarker, new: SinkMarker, change: FeedChange) -> bool:
        positions = " ".join(map(str, change.positions.tolist()))
        rows, ids = change.embeddings.astype("<f4", copy=False).tobytes(), change.ids.tolist()
        return self._run(
            old, new, change.model, positions, rows, len(ids), *ids, *change.removed.tolist()
        )

    def _run(self, old: SinkMarker | None, new: SinkMarker, *rest: str | bytes | int) -> bool:
        markers = old.encode() if old else "", new.encode()
        outcome = self._script(self._keys, [*markers, self._prefix, *rest])
        if isinstance(outcome, bytes):
            raise SinkError(
                f"the key {outcome.decode()!r} is in use for something else: "
                "choose another prefix, by ending the URL with ?prefix=NAME:"
            )
        return bool(outcome)


open_sink = RedisSink
