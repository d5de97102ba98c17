"""A bucket that throttles, is slow, archives objects, or holds other tools' objects."""

import asyncio
import math
import threading
import time
from types import SimpleNamespace

import pytest

from graphtide.metadata.storage import Bucket
from graphtide.snapshots.stores import bucket, bucket_scrub, retries
from graphtide.snapshots.stores.blobs import Blob, Delivery, StorageError, checksum
from graphtide.snapshots.stores.bucket import BucketClient, read_sample
from graphtide.snapshots.stores.parts import PART_BYTES, as_parts, stored_bytes
from tests.snapshots.stores.unreliable_s3 import unreliable_s3

BLOB = Blob(0, 0, 0, stored_bytes(3 * PART_BYTES), 0, key="ab" * 16, seed="7" * 16)
DELIVERY = Delivery(True, "", 1)


@pytest.fixture
def s3():
    with unreliable_s3() as server:
        yield server


@pytest.fixture
def parts():
    return list(as_parts(BLOB, [memoryview(bytes(3 * PART_BYTES))]))


@pytest.mark.slow
def test_transfers_outlast_throttling_and_move_each_part_once(s3, parts):
    def throttle_after_two_parts(kind):
        if s3.served[kind] >= 2 and time.monotonic() < ends_s.setdefault(
            kind, time.monotonic() + 2
        ):
            return 503, "SlowDown"
        return None

    def one_by_one():
        for index, part in enumerate(parts):
            while s3.served["PUT"] < min(index, 2):
                time.sleep(0.01)
            yield part

    client, ends_s, s3.refusal = BucketClient(s3.bucket, ""), {}, throttle_after_two_parts
    asyncio.run(client.put(BLOB.begun, one_by_one(), DELIVERY))
    reader = asyncio.run(client.reader(BLOB, ()))
    assert all(bytes(reader.read(index)) == bytes(part) for index, part in enumerate(parts))
    assert ends_s.keys() == {"PUT", "GET"} and s3.served == {"PUT": 4, "GET": 4}


@pytest.mark.parametrize(("parts_moved", "outlasted_s"), [(0, 5), (12, 125), (6000, 600)])
def test_a_transfer_is_as_patient_as_it_has_much_to_lose(monkeypatch, parts_moved, outlasted_s):
    def fail():
        raise StorageError("SlowDown")

    waiting, waits_s = bucket._new_patience(), []
    waiting.parts_moved, waiting._is_over = parts_moved, SimpleNamespace(wait=waits_s.append)
    monkeypatch.setattr(retries, "time", SimpleNamespace(monotonic=lambda: sum(waits_s)))
    with pytest.raises(StorageError, match="SlowDown"):
        waiting.insist_on(fail)
    assert max(1, outlasted_s - 8) < sum(waits_s) < outlasted_s


def test_a_slow_listing_holds_up_no_look_and_is_believed_when_it_ends(s3, parts, monkeypatch):
    async def scenario():
        client = BucketClient(s3.bucket, "")
        await client.put(BLOB.begun, parts, DELIVERY)
        s3.refusal = lambda kind: None if kind != "LIST" or may_list.wait() else ()
        del s3.objects[max(s3.objects)]
        assert [await client.is_safe(BLOB, ()) for _ in range(3)] == [True] * 3
        may_list.set()
        await asyncio.wrap_future(client._listing.is_whole)
        assert not await client.is_safe(BLOB, ())

    may_list = threading.Event()
    monkeypatch.setattr(bucket, "_LISTING_WAIT_S", 0.01)
    asyncio.run(scenario())


def test_a_snapshot_in_an_archive_is_not_safe(s3, parts):
    client = BucketClient(s3.bucket, "")
    asyncio.run(client.put(BLOB.begun, parts, DELIVERY))
    assert asyncio.run(client.is_safe(BLOB, ()))
    s3.refusal = lambda kind: (403, "InvalidObjectState") if kind == "GET" else None
    assert not asyncio.run(client.is_safe(BLOB, ()))


@pytest.mark.parametrize("index", [1, 3])
@pytest.mark.parametrize("fault", ["rotten", "InvalidObjectState", "AccessDenied"])
def test_a_snapshot_is_not_safe_while_any_part_cannot_be_read(s3, parts, monkeypatch, fault, index):
    async def verdicts_of_a_pass():
        verdicts = []
        for _ in range(len(parts) + 3):
            verdicts.append(await client.is_safe(BLOB, ()))
            await asyncio.wrap_future(client._scrub._is_sound)
        return verdicts

    monkeypatch.setattr(bucket_scrub, "_BYTES_PER_S", math.inf)
    client, key = BucketClient(s3.bucket, ""), f"0/0/{BLOB.begun.name}/{index * PART_BYTES}"
    asyncio.run(client.put(BLOB.begun, parts, DELIVERY))
    assert all(asyncio.run(verdicts_of_a_pass()))
    sound = s3.objects[key]
    if fault == "rotten":
        s3.objects[key] = bytes([sound[0] ^ 1]) + sound[1:]
    else:
        s3.unreadable[key] = 403, fault
    assert not any(asyncio.run(verdicts_of_a_pass())[-1:] + asyncio.run(verdicts_of_a_pass()))
    s3.objects[key], s3.unreadable = sound, {}
    assert asyncio.run(verdicts_of_a_pass())[-1]


def test_a_scrub_keeps_its_pace_and_takes_one_failure_for_no_loss():
    def read(index):
        asked.append(index)
        if len(asked) == 1:
            raise StorageError("an outage begins")

    asked, scrub = [], bucket_scrub.Scrub(BLOB, read, 0)
    for now_s in range(27):  # 24 MiB, a last part, and one more try
        scrub.advance(now_s)
        assert not scrub.has_lost_a_part
        if scrub._is_sound:
            scrub._is_sound.result()
    assert asked[0] == asked[1] and sorted(asked[1:]) == [0, 1, 2, 3]


def test_thousands_of_parts_take_a_few_requests_to_sample_or_delete(s3):
    s3.objects |= {f"0/0/{BLOB.begun.name}/{index}": b"?" for index in range(2500)}
    asyncio.run(read_sample(s3.bucket, 0, None))
    assert s3.served == {"LIST": 1, "GET": 1}
    asyncio.run(BucketClient(s3.bucket, "").sweep(lambda _: True, 0, 0))
    assert not s3.objects and s3.served["DELETE"] == 3


def test_an_earlier_releases_blob_opens_among_other_tools_objects_and_is_swept(s3):
    pieces = [memoryview(b"a header"), memoryview(b"and an array")]
    old, client = Blob(0, 0, 0, 20, checksum(pieces)), BucketClient(s3.bucket, "")
    strays = {f"0/0/{old.name}/": b"", f"0/0/{old.name}/.keep": b"?"}
    s3.objects |= {f"0/0/{old.name}/0": bytes(pieces[0]), f"0/0/{old.name}/8": bytes(pieces[1])}
    s3.objects |= strays
    assert asyncio.run(client.get(old, ())) == b"".join(pieces)
    assert asyncio.run(client.is_safe(old, ()))
    asyncio.run(read_sample(s3.bucket, 0, None))
    asyncio.run(client.sweep(lambda blob: blob == old))
    assert s3.objects.keys() <= strays.keys()


def test_a_key_that_ends_in_a_newline_is_a_storage_error(s3, parts):
    spoiled = Bucket(s3.bucket.url, s3.bucket.options | {"aws_access_key_id": "tester\n"})
    with pytest.raises(StorageError, match="the bucket"):
        asyncio.run(BucketClient(spoiled, "").put(BLOB.begun, parts[-1:], DELIVERY))
