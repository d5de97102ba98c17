"""Writers, the sequencer and feeds, on real servers that do not fail."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import astuple

from graphtide import InvalidInput
from graphtide.log import feed as feed_module
from graphtide.log.connection import NoAnswer
from graphtide.log.cuts import only_after
from graphtide.log.messages import (
    MAX_BATCHES_PER_RECORD,
    NODES_SUBJECT,
    WRITERS_SUBJECT,
    AdmissionQuery,
    BatchPlacement,
    Claim,
    Commit,
    Identity,
    Location,
    Mark,
    SequenceRun,
    Verdict,
    checksum,
    decode_cut,
    decode_request,
    encode_cut,
    encode_request,
)
from graphtide.log.nats.client.streams import ORDER, SHARDS, Conflict
from graphtide.log.record_batches import Uploader, unpack
from graphtide.log.sequencer_client import ask
from graphtide.log.writer import LogWriter
from graphtide.protocol.updates import MAX_BATCH_BYTES, Op, Updates, check, encode
from tests.log.helpers import SCHEMA, drain, probe_patiently, read_labels, record, running_feed
from tests.log.rig import LogCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log")) as running:
        yield running


def run(cluster, scenario):
    """Call `scenario` with a connection, a writer, and the position that the log is at."""

    async def main():
        async with asyncio.timeout(120), cluster.connected() as log:
            writer = LogWriter(log)
            await scenario(log, writer, await writer.write(record(0), None, None, 60))

    asyncio.run(main())


async def commit(log, location):
    while True:
        try:
            clock_ms = (await ask(log, AdmissionQuery())).clock_ms
            claim = Claim(0, Identity(os.urandom(8).hex(), 0))
            return (await ask(log, Commit(location, [claim], clock_ms), 5)).outcomes[0]
        except NoAnswer:
            continue


def test_each_batch_reaches_exactly_one_worker_at_its_position(cluster):
    async def scenario(log, writer, start):
        writes = (writer.write(record(label, 50), None, None, 60) for label in range(1500))
        written = {position: label for label, position in enumerate(await asyncio.gather(*writes))}
        assert len(written) == 1500
        shares = []
        for index in range(3):
            async with running_feed(log, start, index, workers=3) as feed:
                shares.append(await drain(feed, max(written)))
        assert sorted(each for share in shares for each in share.items()) == sorted(written.items())

    run(cluster, scenario)


def test_every_worker_has_a_share_of_the_batches(cluster):
    async def scenario(log, writer, start):
        positions = [await writer.write(record(label), None, None, 60) for label in range(90)]
        for index in range(3):
            async with running_feed(log, start, index, workers=3) as feed:
                assert len(await drain(feed, positions[-1])) >= 10

    run(cluster, scenario)


def test_overlapping_writes_share_a_record_batch_and_each_has_its_own_outcome(cluster):
    async def scenario(log, writer, start):
        old = await writer.write(record(1), "shared", 1, 60)
        pairs = [("shared", 0), ("shared", 1), (None, None), ("other", 9)]
        uploader = Uploader(log)
        stored = await asyncio.gather(*(uploader.store(record(n)) for n in range(5)))
        assert stored == [(stored[0][0], slot) for slot in range(5)]

        writes = (writer.write(record(10 + n), *pair, 60) for n, pair in enumerate(pairs))
        first, repeated, automatic, other = await asyncio.gather(*writes)
        assert repeated == old
        labels = await read_labels(log, start, max(first, automatic, other))
        assert labels == {old: 1, first: 10, automatic: 12, other: 13}

    run(cluster, scenario)


def test_a_repeated_pair_returns_its_first_position_from_any_writer(cluster):
    async def scenario(log, writer, start):
        racers = [LogWriter(log).write(record(7), "orders", 41, 60) for _ in range(5)]
        [first] = set(await asyncio.gather(*racers))
        earlier = await writer.write(record(8), "orders", 3, 60)
        assert await LogWriter(log).write(record(9), "orders", 41, 60) == first
        end = await writer.write(record(10), None, None, 60)
        assert await read_labels(log, start, end) == {first: 7, earlier: 8, end: 10}

    run(cluster, scenario)


@pytest.mark.parametrize(
    ("name", "sequence"),
    [("a", None), (None, 1), ("", 1), ("a" * 201, 1), ("a\n", 1), (5, 1), ("a", -1), ("a", 1.5)],
)
def test_a_bad_pair_is_refused(cluster, name, sequence):
    async def scenario(_log, writer, _start):
        with pytest.raises(InvalidInput):
            await writer.write(record(1), name, sequence, 60)

    run(cluster, scenario)


def test_a_feed_seeks_to_any_position_and_sees_audit_marks(cluster):
    async def scenario(log, writer, start):
        written = {}
        for first in range(0, 30, 5):
            labels = range(first, first + 5)
            writes = (writer.write(record(label), None, None, 60) for label in labels)
            written.update(zip(await asyncio.gather(*writes), labels, strict=True))
        mark = await writer.mark_audit(0, 1)
        async with running_feed(log) as feed:
            for position in range(mark - 1, start - 1, -1):
                feed.seek(position)
                later = {at: label for at, label in written.items() if at > position}
                assert await drain(feed, mark - 1) == later
                assert await asyncio.to_thread(feed.wait, mark - 1, 30)
                assert feed.marks() == [(mark, 0, 1)]
            feed.take(mark)
            assert feed.marks() == []

    run(cluster, scenario)


def test_a_feed_goes_back_among_recent_batches_without_the_log(cluster, monkeypatch):
    fetched, fetch = [], feed_module.fetch
    monkeypatch.setattr(feed_module, "fetch", lambda *it: fetched.append(1) or fetch(*it))

    async def scenario(log, writer, start):
        async with running_feed(log, start) as feed:
            feed.most_recent_bytes, written = 30_000, {}
            for first in range(0, 36, 3):
                writes = (writer.write(record(first + each), None, None, 60) for each in range(3))
                written |= await drain(feed, max(await asyncio.gather(*writes)))
            await drain(feed, mark := await writer.mark_audit(0, 1))
            assert 0 < feed.recent_bytes <= 30_000
            for position in [*range(mark - 1, mark - 8, -1), start]:
                fetched.clear()
                feed.seek(position)
                later = {at: label for at, label in written.items() if at > position}
                assert await drain(feed, mark - 1) == later
                assert await asyncio.to_thread(feed.wait, mark - 1, 30)
                assert (feed.marks(), bool(fetched)) == ([(mark, 0, 1)], position == start)
                feed.take(mark)
                await asyncio.sleep(0)
                assert feed.held_bytes == 0

    run(cluster, scenario)


def test_a_feed_that_nobody_takes_from_stops_at_its_bound(cluster, monkeypatch):
    monkeypatch.setattr(feed_module, "MAX_HELD_BYTES", 1_000_000)

    async def scenario(log, writer, start):
        positions = [await writer.write(record(n, 10_000), None, None, 60) for n in range(20)]
        async with running_feed(log, start) as feed:
            assert await asyncio.to_thread(feed.wait, positions[3], 30)
            assert not await asyncio.to_thread(feed.wait, positions[6], 0.5)
            assert 500_000 < feed.held_bytes <= 1_000_000
            assert list(await drain(feed, positions[-1])) == positions

    run(cluster, scenario)


def test_a_backlog_is_offered_a_part_at_a_time(cluster, monkeypatch):
    monkeypatch.setattr(feed_module, "MAX_OFFERED_BYTES", 500_000)

    async def scenario(log, writer, start):
        positions = [await writer.write(record(n, 10_000), None, None, 60) for n in range(9)]
        async with running_feed(log, start) as feed:
            assert await asyncio.to_thread(feed.wait, positions[1], 30)
            assert not await asyncio.to_thread(feed.wait, positions[3], 1)
            assert feed.offer().behind
            assert list(await drain(feed, positions[-1])) == positions

    run(cluster, scenario)


def test_an_offer_counts_the_padding_that_attributes_will_get(cluster, monkeypatch):
    monkeypatch.setattr(feed_module, "MAX_OFFERED_BYTES", 500_000)
    schema = SCHEMA._replace(attribute_width=100)
    removals = encode(check(Updates(Op.REMOVE_VERTEX, np.arange(1000)), schema))

    async def scenario(log, writer, start):
        positions = [await writer.write(removals, None, None, 60) for _ in range(5)]
        async with running_feed(log, start, schema=schema) as feed:
            assert await asyncio.to_thread(feed.wait, positions[0], 30)
            assert not await asyncio.to_thread(feed.wait, positions[3], 1)

    run(cluster, scenario)


def test_log_readers_share_an_allowance_of_removals_and_a_larger_batch_opens_a_window(
    cluster, monkeypatch
):
    monkeypatch.setattr(feed_module, "MAX_OFFERED_REMOVALS", 1000)
    counts = [2000, 2000, 2000, 2000, *[100] * 30, 2000, 2000]

    def removing(count):
        return encode(check(Updates(Op.REMOVE_VERTEX, np.arange(count)), SCHEMA))

    async def scenario(log, writer, start):
        end = [await writer.write(removing(count), None, None, 60) for count in counts][-1]
        async with contextlib.AsyncExitStack() as stack:
            feeds = [
                await stack.enter_async_context(running_feed(log, start, index, 3))
                for index in range(3)
            ]
            position, taken = start, 0
            while position < end:
                await asyncio.sleep(0.02)
                offers = [feed.offer().position for feed in feeds]
                routed = sorted(
                    (at, len(batch.op))
                    for feed, offer in zip(feeds, offers, strict=True)
                    for run in feed.peek(offer)
                    for at, batch in run
                )
                assert sum(count for at, count in routed if at > position + 1) <= 1000
                position = min(offers)
                taken += sum(len(run.updates.op) for feed in feeds for run in feed.take(position))
            assert taken == sum(counts)

    run(cluster, scenario)


def test_a_worker_with_more_cores_is_offered_more_at_a_time(cluster, monkeypatch):
    monkeypatch.setattr(feed_module, "MAX_HELD_BYTES", 500_000)
    monkeypatch.setattr(feed_module, "MAX_OFFERED_BYTES", 500_000)

    async def scenario(log, writer, start):
        positions = [await writer.write(record(n, 10_000), None, None, 60) for n in range(9)]
        async with running_feed(log, start, cores=2) as feed:
            assert await asyncio.to_thread(feed.wait, positions[-1] - 1, 30)

    run(cluster, scenario)


def test_the_largest_batch_fits(cluster):
    async def scenario(log, writer, start):
        position = await writer.write(record(5, (MAX_BATCH_BYTES - 16) // 18), None, None, 60)
        assert await read_labels(log, start, position) == {position: 5}

    run(cluster, scenario)


def test_a_probe_is_never_older_than_an_acknowledged_write(cluster):
    async def scenario(log, writer, _start):
        for _ in range(5):
            position = await writer.write(record(1), None, None, 60)
            assert await probe_patiently(log) >= position

    run(cluster, scenario)


async def place_unchecked(log, placements):
    """Give positions as earlier releases did, whose logs are still read: to any slot at all."""
    count = sum(len(each.slots) for each in placements)
    while True:
        [(index, _, message)] = await ORDER.latest(log, ["cut"], 30)
        if last := decode_cut(message.body, index):
            cut = msgspec.structs.replace(
                last,
                index=index + 1,
                clock_ms=last.clock_ms + 1,
                previous_ms=last.clock_ms,
                start=last.end,
                end=last.end + count,
                mark=None,
                runs=[SequenceRun("unchecked", 0, count)],
                placements=placements,
            )
            with contextlib.suppress(Conflict):  # the sequencer was quicker
                await ORDER.append(log, "cut", encode_cut(cut), only_after(index), 30)
                return cut.end


def test_garbage_anywhere_harms_nobody(cluster):
    async def scenario(log, writer, start):
        old_cut = await ORDER.get_from_leader(log, (await ORDER.health(log)).last_sequence)
        placements = [BatchPlacement((await Uploader(log).store(record(1)))[0], [5])]
        async with running_feed(log, start) as feed:
            for garbage in [b"", b"\x91\x00", os.urandom(300), b"\x91" * 100_000, old_cut.body]:
                log.publish(WRITERS_SUBJECT, garbage, "order.cut")
                log.publish(NODES_SUBJECT, garbage, "order.cut")
                log.publish("stored.order.cut", garbage)
                log.publish("stored.shard0.parcel", garbage)
                await ORDER.append(log, "cut", garbage, None, 30)
                offset = await SHARDS[0].append(log, "parcel", garbage, None, 30)
                location = Location(0, offset, checksum(garbage), len(garbage))
                assert (await commit(log, location)).verdict is Verdict.MISSING
                placements.append(BatchPlacement(location, [0]))
            placed = await place_unchecked(log, placements)
            await writer.write(b"not a batch", None, None, 60)
            end = await writer.write(record(3), None, None, 60)
            assert end > placed
            assert await drain(feed, end) == {end: 3}
        assert await read_labels(log, start, end) == {end: 3}

    run(cluster, scenario)


def test_only_what_a_shard_holds_can_be_committed(cluster):
    async def scenario(log, _writer, _start):
        shard, offset, digest, size = astuple((await Uploader(log).store(record(1)))[0])
        for wrong in [
            Location(shard, offset + 1000, digest, size),
            Location(shard, offset, digest ^ 1, size),
            Location(99, offset, digest, size),
        ]:
            assert (await commit(log, wrong)).verdict is Verdict.MISSING

    run(cluster, scenario)


def test_a_batch_that_is_damaged_on_its_way_is_stored_again_before_it_is_acknowledged(cluster):
    async def scenario(log, writer, start):
        request, uploads = log.request, []

        async def flip_a_bit_of_the_first_uploads(subject, body, *rest):
            if subject.endswith(".parcel"):
                uploads.append(body)
                body = body[:-1] + bytes([body[-1] ^ (len(uploads) <= 2)])
            return await request(subject, body, *rest)

        log.request = flip_a_bit_of_the_first_uploads
        position = await writer.write(record(7), None, None, 60)
        assert len(uploads) > 2
        assert await read_labels(log, start, position) == {position: 7}

    run(cluster, scenario)


@pytest.mark.parametrize("damaged", ["commit", "answer", "address"])
def test_a_commit_or_an_answer_that_is_damaged_on_its_way_is_not_believed(cluster, damaged):
    async def scenario(log, writer, start):
        request, answers, name = log.request, [], f"damaged-{damaged}"

        async def damage_the_second_commit(subject, body, *rest):
            if name.encode() not in body:
                return await request(subject, body, *rest)
            is_due = len(answers) == 1
            answers.append(None)
            if is_due and damaged == "commit":  # to the sequence of the first
                body = body.replace(name.encode() + b"\x02", name.encode() + b"\x01")
            answers[-1] = answer = await request(subject, body, *rest)
            if is_due and damaged == "answer":  # in the position
                at = answer.body.rindex(b"\xc4\x00") - 1  # which the empty bookmark follows
                flipped = answer.body[:at] + bytes([answer.body[at] ^ 1]) + answer.body[at + 1 :]
                return answer._replace(body=flipped)
            return answers[0] if is_due and damaged == "address" else answer

        log.request = damage_the_second_commit
        first, second = [await writer.write(record(n), name, n, 60) for n in (1, 2)]
        end = await writer.write(record(3), None, None, 60)
        assert await read_labels(log, start, end) == {first: 1, second: 2, end: 3}

    run(cluster, scenario)


def test_what_only_nodes_may_ask_is_ignored_on_the_subject_of_writers():
    mark = encode_request(Mark(0, 1))
    assert decode_request(NODES_SUBJECT, mark) == Mark(0, 1)
    assert decode_request(WRITERS_SUBJECT, mark) is None


def test_a_record_batch_with_more_batches_than_can_be_committed_is_not_unpacked():
    """8 MB could hold four million empty ones."""
    assert (
        len(unpack(msgspec.msgpack.encode([b""] * MAX_BATCHES_PER_RECORD)))
        == MAX_BATCHES_PER_RECORD
    )
    assert unpack(msgspec.msgpack.encode([b""] * (MAX_BATCHES_PER_RECORD + 1))) == []


def test_a_small_cut_has_one_log_reader_and_large_ones_are_shared_evenly():
    def turns(index, count, size_bytes):
        placements = [BatchPlacement(Location(n % 3, n, 0, size_bytes), [0]) for n in range(count)]
        return feed_module._turns_in(SimpleNamespace(index=index, placements=placements))

    assert [set(turns(index, 20, 3000)) for index in (7, 8)] == [{7}, {8}]
    large = [turn % 16 for index in range(16) for turn in turns(index, 12, 40_000)]
    assert {large.count(reader) for reader in range(16)} == {12}
