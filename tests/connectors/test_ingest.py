"""`graphtide ingest` on a real cluster. Each test ends with the oracle, and with a count."""

import asyncio
import itertools
import random
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput, Overloaded, Updates
from graphtide.cli.options import access, connected
from graphtide.cli.writers import forget as forget_here
from graphtide.cluster.local import commands as local
from graphtide.connectors import exactly_once
from graphtide.connectors.copies import refuse_copy
from graphtide.connectors.exactly_once import Sender
from graphtide.connectors.files import open_input
from graphtide.connectors.ingest import Ingester, _decoded, _Reading, writer_name
from graphtide.log import named_writers
from graphtide.log.connection import Log
from graphtide.log.messages import Request, SequencerAnswer
from graphtide.log.named_writers import ALIAS_PREFIX, link_from, list_writers, move_bookmark
from graphtide.log.writer import LogWriter
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role, narrow
from graphtide.protocol.updates import count_additions
from graphtide.tables.column_choices import NO_CHOICES
from tests.cluster.test_commands import start as start_command
from tests.cluster.test_commands import succeed
from tests.cluster.waiting import eventually
from tests.connectors.forms import as_lines, as_table
from tests.e2e.rig import IDS, WIDTH, Rig, open_rig

NOTHING = Updates([], [])
KILLS = 12


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("ingest")) as rig:
        yield rig


def start(rig: Rig, *words: object) -> subprocess.Popen[bytes]:
    """With no more than the write token."""
    cluster = access(rig.folder, None, None)
    command = [sys.executable, "-m", "graphtide", "ingest", *map(str, words)]
    command += ["--log", ",".join(cluster.urls), "--token", narrow(cluster.token, Role.WRITE)]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0)


def ingest(rig: Rig, *words: object, given: bytes = b"") -> str:
    output, errors = start(rig, *words).communicate(given)
    return (output or errors).decode()


def updates_applied(rig: Rig) -> int:
    """Once everything that has been written is."""
    position = rig.client.write(NOTHING)
    rig.read(at_least=position)
    workers = [rig.worker(name) for name in ("worker-0", "worker-1")]
    return sum(worker.counters.updates for worker in workers)


@contextmanager
def applying_once(rig: Rig, *parts: Updates) -> Iterator[None]:
    """The parts are noted at a position each, so they must take at least as many batches."""
    before = updates_applied(rig)
    yield
    assert updates_applied(rig) - before == sum(len(part.op) for part in parts)
    for part in parts:
        rig.note(rig.position + 1, part)
    rig.write(NOTHING)
    rig.check_all_is_there()


def kill_an_ingest(rig: Rig, choices: random.Random, *words: object, given: bytes = b"") -> None:
    """Soon after its first batch, so anywhere among the steps of a later one."""
    before = rig.read(IDS[:1]).positions[0]
    process = start(rig, *words, "--batch-rows", choices.randint(1, 40))
    process.stdin.write(given)
    eventually(lambda: rig.read(IDS[:1]).positions[0] > before or process.poll() is not None)
    time.sleep(choices.uniform(0, 0.03))
    process.kill()
    process.communicate()


def test_files_are_applied_in_order_and_only_once(rig: Rig, tmp_path: Path) -> None:
    first, second, third = rig.batch(500), rig.batch(500), rig.batch(500)
    files = [tmp_path / name for name in ("b.parquet", "a.jsonl", "empty.jsonl", "c.parquet")]
    pq.write_table(as_table(first), files[0], row_group_size=130)
    files[1].write_bytes(b"\n".join(as_lines(second)).strip())  # with blank lines, and no last end
    files[2].touch()
    pq.write_table(as_table(third), files[3])
    with applying_once(rig, first, second, third):
        assert "Ingested 1,499 rows, up" in ingest(rig, *files[:3], "--batch-rows", 64)
        assert "Ingested 500 rows, after 1,499 from before" in ingest(rig, *files)
        assert "Ingested 0 rows, after 1,999 from before" in ingest(rig, *files)


def test_a_file_survives_being_killed_again_and_again(rig: Rig, tmp_path: Path) -> None:
    updates, path, choices = rig.batch(20_000), tmp_path / "updates.parquet", random.Random(1)
    pq.write_table(as_table(updates), path)
    with applying_once(rig, updates):
        for _ in range(KILLS):
            kill_an_ingest(rig, choices, path)
        counts = re.search(r"Ingested (\S+) rows?, after (\S+) from", ingest(rig, path))
        assert sum(int(count.replace(",", "")) for count in counts.groups()) == 20_000


def test_a_pipe_survives_being_killed_again_and_again(rig: Rig) -> None:
    updates, choices = rig.batch(400 * (KILLS + 1)), random.Random(2)
    text = b"".join(as_lines(updates))
    with applying_once(rig, updates):
        for kill in range(1, KILLS + 1):
            so_far = text[: len(text) * kill // (KILLS + 1)]  # ends within a line
            kill_an_ingest(rig, choices, "-", "--writer", "feed", given=so_far)
        assert "from before" in ingest(rig, "-", "--writer", "feed", given=text)


@pytest.mark.parametrize("is_sent", [False, True])
def test_the_batch_at_the_bookmark_is_repeated(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_sent: bool
) -> None:
    """The two moments that matter, which a kill hits only by chance."""
    updates, path, write = rig.batch(100), tmp_path / "updates.parquet", LogWriter.write
    pq.write_table(as_table(updates), path)

    async def die_at_row_30(self, record, writer, sequence, *rest):
        if sequence < 30 or is_sent:
            position = await write(self, record, writer, sequence, *rest)
        if sequence == 30:
            raise EOFError
        return position

    async def begin() -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            with open_input(path) as source:
                await Ingester(log, Schema(WIDTH), 15, None).ingest(source, str(path), lambda: None)

    with applying_once(rig, updates):
        with monkeypatch.context() as patch, pytest.raises(EOFError):
            patch.setattr(LogWriter, "write", die_at_row_30)
            asyncio.run(begin())
        assert "Ingested 55 rows, after 45 from before" in ingest(rig, path)


def test_an_overtaken_process_stops(rig: Rig) -> None:
    updates = rig.batch(30)
    lines = as_lines(updates)
    with applying_once(rig, updates):
        before, slow = updates_applied(rig), start(rig, "-", "--writer", "twice")
        slow.stdin.write(b"".join(lines[:10]))
        eventually(lambda: updates_applied(rig) == before + 10)  # although the pipe is still open
        ingest(rig, "-", "--writer", "twice", given=b"".join(lines[:20]))
        assert b"another process" in slow.communicate(b"".join(lines[10:]))[1]
        ingest(rig, "-", "--writer", "twice", given=b"".join(lines))


def writers(rig: Rig, *words: str) -> str:
    command = [sys.executable, "-m", "graphtide", "writers", *words, "--dir", str(rig.folder)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def names(rig: Rig) -> set[str]:
    return {line.split()[0] for line in writers(rig, "list").splitlines()}


def test_an_unnamed_pipe_leaves_no_name_and_a_forgotten_file_is_not_applied_again(
    rig: Rig, tmp_path: Path
) -> None:
    piped, filed, path = rig.batch(30), rig.batch(30), tmp_path / "updates.parquet"
    pq.write_table(as_table(filed), path)
    with applying_once(rig, piped, filed):
        before = names(rig)
        ingest(rig, "-", "--batch-rows", 10, given=b"".join(as_lines(piped)))
        ingest(rig, path, "--batch-rows", 10)
        [name] = names(rig) - before
        writers(rig, "forget", name)
        for _ in range(2):
            assert "too old to tell" in ingest(rig, path)


def test_a_bad_line_is_named_and_can_be_mended(rig: Rig, tmp_path: Path) -> None:
    updates, path = rig.batch(100), tmp_path / "updates.jsonl"
    lines = as_lines(updates)
    with applying_once(rig, updates):
        for bad, reason in [(b'{"src": 1}\n', "needs a dst"), (b'{"src": 1.0}\n', "got `float`")]:
            path.write_bytes(b"".join([*lines[:72], bad, *lines[73:]]))
            assert re.search(f"line 73: .*{reason}", ingest(rig, path, "--batch-rows", 10))
        path.write_bytes(b"".join(lines))
        assert "Ingested" in ingest(rig, path)
        for other in lines[::-1], lines[:50]:
            path.write_bytes(b"".join(other))
            assert "differs from what was ingested" in ingest(rig, path)
        assert "cannot read" in ingest(rig, tmp_path / "missing")


def test_a_file_that_was_rewritten_but_ends_as_before_is_refused(rig: Rig, tmp_path: Path) -> None:
    """As tomorrow's export under today's name would be. Its changes must not be passed over."""
    updates, path = rig.batch(100), tmp_path / "export.jsonl"
    lines = as_lines(updates)
    path.write_bytes(b"".join(lines))
    with applying_once(rig, updates):
        assert "Ingested 100 rows" in ingest(rig, path, "--batch-rows", 10)
        path.write_bytes(b"".join([b'{"src": 1, "dst": 2}\n', *lines[1:]]))
        assert "differs from what was ingested" in ingest(rig, path)


def test_parquet_from_a_pipe_outlasts_a_dead_log_node(rig: Rig, tmp_path: Path) -> None:
    updates, path = rig.batch(2000), tmp_path / "updates.parquet"
    pq.write_table(as_table(updates), path)
    with applying_once(rig, updates):
        before, process = rig.client.write(NOTHING), start(rig, "-", "--rate", 1000)
        process.stdin.write(path.read_bytes())
        process.stdin.close()
        rig.read(at_least=before + 2)
        rig.kill(eventually(lambda: local.status(rig.folder).sequencer).node)
        assert b"Ingested 2,000 rows" in process.stdout.read()
        assert process.wait() == 0


def checksum_of(path: Path, line: str, schema: Schema) -> int:
    path.write_text(line)
    with open_input(path) as source:
        reading = _Reading(source, schema)
        asyncio.run(reading.take(asyncio.run(reading.gather(1, 1))))
        return reading.taken.checksum


def test_a_bookmark_from_before_attributes_still_fits_and_a_new_one_covers_them(
    tmp_path: Path,
) -> None:
    path, weighted = tmp_path / "edges.jsonl", Schema(2, attribute_width=1)
    assert checksum_of(path, '{"src": 1, "dst": 2}', Schema(2)) == 1369494946159549287
    lines = (f'{{"src": 1, "dst": 2, "attributes": {weight}}}' for weight in (1, 2))
    assert len({checksum_of(path, line, weighted) for line in lines}) == 2


def ingest_here(rig: Rig, path: Path, batch_rows: int, is_named: bool = True) -> None:
    async def run() -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            with open_input(path, NO_CHOICES.for_schema(rig.client.schema)) as source:
                ingester = Ingester(log, rig.client.schema, batch_rows, None)
                await ingester.ingest(source, str(path) if is_named else None, lambda: None)

    asyncio.run(run())


@pytest.mark.parametrize("lands_before", [1, 2])
def test_the_late_request_of_a_killed_process_does_not_stop_its_successor(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lands_before: int
) -> None:
    """It lands just before one of the successor's own moves of the bookmark."""
    updates, path, late, moves = rig.batch(60), tmp_path / "updates.parquet", [], itertools.count(1)
    pq.write_table(as_table(updates), path)

    async def die_at_row_20(log, *request) -> bytes:
        if _decoded(request[-1]).first_row == 20:
            late.append(request)
            raise EOFError
        return await move_bookmark(log, *request)

    async def move_after_it(log, *request) -> bytes:
        if next(moves) == lands_before:
            await move_bookmark(log, *late.pop())
        return await move_bookmark(log, *request)

    with applying_once(rig, updates):
        monkeypatch.setattr(exactly_once, "move_bookmark", die_at_row_20)
        with pytest.raises(EOFError):
            ingest_here(rig, path, 10)
        monkeypatch.setattr(exactly_once, "move_bookmark", move_after_it)
        ingest_here(rig, path, 15)
    assert not late


def test_a_batch_is_cut_to_the_room_that_the_workers_have(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    updates, path, sizes = rig.batch(400), tmp_path / "updates.parquet", []
    pq.write_table(as_table(updates), path)
    write = Sender.write

    async def little_room(_: Sender) -> int:
        return 40

    async def write_and_note(sender: Sender, record: bytes, *identity: object) -> None:
        sizes.append(count_additions(record))
        await write(sender, record, *identity)

    monkeypatch.setattr("graphtide.connectors.ingest.SMALL_BATCH_ROWS", 5)
    monkeypatch.setattr(Sender, "room", little_room)
    monkeypatch.setattr(Sender, "write", write_and_note)
    with applying_once(rig, updates):
        ingest_here(rig, path, 400)
    assert max(sizes) <= 40


def test_batches_are_cut_to_what_the_workers_apply_in_time_from_the_first(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    updates, path, sizes = rig.batch(400), tmp_path / "updates.parquet", []
    pq.write_table(as_table(updates), path)
    write, ask = Sender.write, exactly_once.ask_until_answered

    async def slow_workers(*question: object) -> object:
        return msgspec.structs.replace(await ask(*question), batch_bytes=2000)

    async def write_and_note(sender: Sender, record: bytes, *identity: object) -> None:
        sizes.append(len(record))
        await write(sender, record, *identity)

    monkeypatch.setattr(exactly_once, "ask_until_answered", slow_workers)
    monkeypatch.setattr(LogWriter, "last_batch_bytes", 1000)
    monkeypatch.setattr(Sender, "write", write_and_note)
    with applying_once(rig, updates):
        ingest_here(rig, path, 400)
    assert 1500 < sizes[0] < 3000 and max(sizes[1:]) < 2000


def test_a_batch_whose_room_was_taken_after_its_bookmark_can_be_cut(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    pq.write_table(as_table(rig.batch(400)), path := tmp_path / "updates.parquet")

    async def refuse(_: Sender, record: bytes, *identity: object) -> None:
        raise Overloaded(count_additions(record))

    monkeypatch.setattr(Sender, "write", refuse)
    for batch_rows in (400, 40):
        with pytest.raises(Overloaded) as refusal:
            ingest_here(rig, path, batch_rows)
        assert refusal.value.args[0] <= batch_rows


@pytest.mark.parametrize("is_named", [False, True])
def test_a_refused_batch_is_cut_without_a_restart(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_named: bool
) -> None:
    updates, path, write, refusals = rig.batch(400), tmp_path / "0.parquet", LogWriter.write, []
    pq.write_table(as_table(updates), path)

    async def little_room(_: Sender) -> int:
        return 40

    async def write_if_small(self: LogWriter, record: bytes, *rest: object) -> int:
        if count_additions(record) <= 40:
            return await write(self, record, *rest)
        refusals.append(record)
        assert len(refusals) == 1
        raise Overloaded("no room")

    with applying_once(rig, updates), monkeypatch.context() as patch:
        patch.setattr(Sender, "room", little_room)
        patch.setattr(LogWriter, "write", write_if_small)
        ingest_here(rig, path, 400, is_named)
    if is_named:
        assert "Ingested 0 rows, after 400 from before" in ingest(rig, path)


@pytest.mark.parametrize("wakes_before_write", [0, 1, 2])
def test_the_whole_batch_of_a_paused_process_and_its_parts_are_never_both_applied(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, wakes_before_write: int
) -> None:
    """It wakes before its successor begins, or before one of that one's writes."""
    updates, path, write = rig.batch(100), tmp_path / "0.parquet", LogWriter.write
    pq.write_table(as_table(updates), path)
    paused, writes = [], itertools.count(1)

    async def pause(_: LogWriter, *request: object) -> int:
        paused.append(request)
        raise EOFError

    async def wake() -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            await write(LogWriter(log, keeps_bookmarks=True), *paused.pop())

    async def write_after_it(self: LogWriter, *request: object) -> int:
        if next(writes) == wakes_before_write:
            with pytest.raises(InvalidInput, match="not been applied now"):
                await wake()
        return await write(self, *request)

    with applying_once(rig, updates), monkeypatch.context() as patch:
        patch.setattr(LogWriter, "write", pause)
        with pytest.raises(EOFError):
            ingest_here(rig, path, 60)
        if not wakes_before_write:
            asyncio.run(wake())
        patch.setattr(LogWriter, "write", write_after_it)
        ingest_here(rig, path, 25)
        assert not paused


def test_a_file_that_was_moved_or_copied_is_not_applied_again(rig: Rig, tmp_path: Path) -> None:
    updates, tail = rig.batch(300), rig.batch(10)
    first, grown, alike = (tmp_path / f"{name}.jsonl" for name in ("first", "grown", "alike"))
    lines, refusal = as_lines(updates), "begins with the 300 rows that were ingested"
    first.write_bytes(b"".join(lines))
    grown.write_bytes(b"".join(lines + as_lines(tail)))
    pq.write_table(as_table(tail), parquet := tmp_path / "first.parquet")
    with applying_once(rig, updates, tail):
        assert "Ingested 310 rows" in ingest(rig, first, parquet)
        assert refusal in ingest(rig, grown)
        assert refusal in ingest(rig, first.rename(tmp_path / "moved.jsonl"))
        assert "with the 10 rows" in ingest(rig, parquet.rename(tmp_path / "moved.parquet"))
    alike.write_bytes(b"".join(lines[:-1]))
    with applying_once(rig, updates, tail):
        assert "Ingested 310 rows" in ingest(rig, grown, "--writer", "again")
        assert "may be an earlier copy" in ingest(rig, alike)


def test_each_of_several_files_that_begin_alike_is_recognised(rig: Rig, tmp_path: Path) -> None:
    same, tails = rig.batch(300), [rig.batch(rows) for rows in (1, 2, 2)]
    days = [tmp_path / f"{day}.jsonl" for day in range(len(tails))]
    for path, tail in zip(days, tails, strict=True):
        path.write_bytes(b"".join(as_lines(same) + as_lines(tail)))
    with applying_once(rig, *(part for tail in tails for part in (same, tail))):
        assert "Ingested 905 rows" in ingest(rig, *days, "--batch-rows", 100)
        for path, rows in zip(days, (301, 302, 302), strict=True):
            assert f"begins with the {rows} rows" in ingest(rig, path.rename(f"{path}.moved"))


def test_forgetting_a_file_hides_no_other_that_begins_alike(rig: Rig, tmp_path: Path) -> None:
    def forget(*numbers: int) -> None:
        names = [writer_name(str(days[number])) for number in numbers]
        succeed(start_command("writers", "forget", "--dir", rig.folder, *names))

    async def count_names() -> int:
        async with connected(access(rig.folder, None, None), Role.ADMIN) as log:
            files = [each for each in await list_writers(log) if not each.is_connector]
            return sum(1 + len(each.aliases) for each in files)

    same, tails = rig.batch(300), [rig.batch(1) for _ in range(5)]
    days = [tmp_path / f"{day}.jsonl" for day in range(len(tails))]
    for path, tail in zip(days, tails, strict=True):
        path.write_bytes(b"".join(as_lines(same) + as_lines(tail)))
    names = asyncio.run(count_names())
    with applying_once(rig, *(part for tail in tails for part in (same, tail))):
        assert "Ingested 1,505 rows" in ingest(rig, *days, "--batch-rows", 100)
        forget(1, 3, 4)
        for path in days[0], days[2]:
            assert "begins with the 301 rows" in ingest(rig, path.rename(f"{path}.moved"))
    assert asyncio.run(count_names()) == names + 4
    forget(0, 2)
    assert asyncio.run(count_names()) == names


@contextmanager
def alike_files(rig: Rig, folder: Path, count: int) -> Iterator[list[Path]]:
    """With the same first 4 KB. Each must be ingested once."""
    same, tails = rig.batch(300), [rig.batch(1) for _ in range(count)]
    days = [folder / f"{day}.jsonl" for day in range(count)]
    for path, tail in zip(days, tails, strict=True):
        path.write_bytes(b"".join(as_lines(same) + as_lines(tail)))
    with applying_once(rig, *(part for tail in tails for part in (same, tail))):
        yield days


def meanwhile(patch: pytest.MonkeyPatch, word: str, other: Callable[[], object]) -> list[object]:
    """Before this process first asks about a name with that word. The list gets the result."""
    ask, results = named_writers.ask_until_answered, []

    async def ask_late(log: Log, request: Request) -> SequencerAnswer:
        if word in getattr(request, "writer", "") and not results:
            results.append(other())
        return await ask(log, request)

    patch.setattr(named_writers, "ask_until_answered", ask_late)
    return results


def forget_file(rig: Rig, path: Path) -> None:
    succeed(start_command("writers", "forget", "--dir", rig.folder, writer_name(str(path))))


@pytest.mark.parametrize("earlier", [0, 1])
@pytest.mark.parametrize("word", ["ingest.", ALIAS_PREFIX])
def test_a_file_that_is_ingested_while_one_like_it_is_forgotten_hides_none(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, earlier: int, word: str
) -> None:
    with alike_files(rig, tmp_path, earlier + 2) as (*older, forgotten, newest):
        ingest(rig, *older, forgotten, "--batch-rows", 100)
        ingested = meanwhile(monkeypatch, word, lambda: ingest(rig, newest))
        forget_here([writer_name(str(forgotten))], rig.folder)
        assert ingested
        for path in *older, newest:
            assert "begins with the 301 rows" in ingest(rig, path.rename(f"{path}.moved"))


@pytest.mark.parametrize("slow", [1, 2])
def test_files_that_are_forgotten_at_the_same_time_hide_no_other(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, slow: int
) -> None:
    with alike_files(rig, tmp_path, 3) as days:
        ingest(rig, *days, "--batch-rows", 100)
        overtaken = meanwhile(monkeypatch, ALIAS_PREFIX, lambda: forget_file(rig, days[3 - slow]))
        forget_here([writer_name(str(days[slow]))], rig.folder)
        assert overtaken
        assert "begins with the 301 rows" in ingest(rig, days[0].rename(f"{days[0]}.moved"))


def test_a_copy_is_noticed_though_a_file_like_it_is_forgotten_during_the_search(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def search(path: Path) -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            await refuse_copy(Ingester(log, Schema(WIDTH), 100, None), path, str(path))

    with alike_files(rig, tmp_path, 2) as (first, second):
        ingest(rig, first, second, "--batch-rows", 100)
        link = link_from(writer_name(str(second)), "")
        overtaken = meanwhile(monkeypatch, link, lambda: forget_file(rig, second))
        with pytest.raises(InvalidInput, match="begins with the 301 rows"):
            asyncio.run(search(first.rename(f"{first}.moved")))
        assert overtaken


@pytest.mark.parametrize("start", ["a line", "no newline", "a blank"])
def test_a_small_file_is_recognised_after_it_has_grown(
    rig: Rig, tmp_path: Path, start: str
) -> None:
    updates, path = rig.batch(300), tmp_path / "events.jsonl"
    lines = as_lines(updates)
    lines[0] = b"\n" + lines[0]
    with applying_once(rig, updates):
        path.write_bytes({"a line": lines[0], "no newline": lines[0][:-1], "a blank": b"\n"}[start])
        ingest(rig, path)
        path.write_bytes(b"".join(lines[:2]))
        ingest(rig, path)
        for count in 2, 300:
            (copy := tmp_path / f"{count}.jsonl").write_bytes(b"".join(lines[:count]))
            assert "begins with the 3 rows" in ingest(rig, copy)
        path.write_bytes(b"".join(lines))
        ingest(rig, path)


def test_blank_files_are_not_copies_of_each_other(rig: Rig, tmp_path: Path) -> None:
    quiet_hours = [tmp_path / f"{hour}.jsonl" for hour in range(2)]
    for path in quiet_hours:
        path.write_text("\n")
    assert "Ingested 2 rows" in ingest(rig, *quiet_hours)
