"""The moments that a kill hits only by chance, and where batches end, on a real cluster."""

import secrets
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from graphtide import InvalidInput, Overloaded
from graphtide.cli.options import access, connected
from graphtide.connectors import streams
from graphtide.connectors.exactly_once import Overtaken, Sender
from graphtide.connectors.follow import FollowOptions, open_destination
from graphtide.connectors.streams import Destination, SourceError, Stream
from graphtide.log.named_writers import forget_writers
from graphtide.log.writer import LogWriter
from graphtide.protocol import updates
from graphtide.protocol.tokens import Role
from graphtide.protocol.updates import decode, encoded_size
from tests.e2e.rig import open_rig


class Scene:
    """One source, in which the record at offset n is an edge from the vertex n."""

    def __init__(self, destination: Destination, patch: pytest.MonkeyPatch) -> None:
        self.destination = destination
        self.name = secrets.token_hex(110)  # too long for a writer
        self.unsent: list[tuple] = []
        self._patch = patch
        self._batches: dict[int, list[int]] = {}  # the first that was given each position
        write = LogWriter.write

        async def write_and_note(writer: LogWriter, record: bytes, *rest: object) -> int:
            position = await write(writer, record, *rest)
            self._batches.setdefault(position, decode(record, destination.schema).src.tolist())
            return position

        patch.setattr(LogWriter, "write", write_and_note)

    def open(self, origin: bytes = b"") -> Stream:
        return Stream(self.destination, self.name, "the source", origin)

    def batches(self) -> list[list[int]]:
        return [batch for _, batch in sorted(self._batches.items())]

    @contextmanager
    def dying(self, is_sent: bool) -> Iterator[None]:
        """After the bookmark has moved."""
        write = LogWriter.write

        async def die(*arguments: object) -> int:
            await write(*arguments) if is_sent else self.unsent.append(arguments)
            raise EOFError

        with self._patch.context() as patch, pytest.raises(EOFError):
            patch.setattr(LogWriter, "write", die)
            yield


@pytest.fixture(scope="module")
def destination(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Destination]:
    with open_rig(tmp_path_factory.mktemp("streams"), workers=1) as rig:
        connection = connected(access(rig.folder, None, None), Role.ADMIN)
        with open_destination(connection, FollowOptions(batch_rows=4)) as destination:
            yield destination


@pytest.fixture
def scene(destination: Destination, monkeypatch: pytest.MonkeyPatch) -> Scene:
    return Scene(destination, monkeypatch)


def feed(stream: Stream, *offsets: int) -> None:
    for offset in offsets:
        if stream.reach((offset, 0)):
            stream.out.add_edge_update(0, offset, 0, 0)
            stream.reach((offset + 1, 0))
        if offset == offsets[-1]:
            stream.flush()
    stream.wait()


def test_a_batch_ends_once_it_is_as_much_as_the_workers_apply_in_time(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(
        Sender,
        "batch_bytes",
        property(lambda _: encoded_size(2, 0), lambda *_: None),
        raising=False,
    )
    feed(scene.open(), 0, 1, 2, 3, 4)
    assert scene.batches() == [[0, 1], [2, 3], [4]]


def test_a_batch_that_was_applied_is_not_read_again(scene: Scene) -> None:
    with scene.dying(is_sent=True):
        feed(scene.open(), 0, 1)
    successor = scene.open()
    assert successor.applied == (2, 0)
    feed(successor, 0, 1, 2)
    assert scene.batches() == [[0, 1], [2]]


@pytest.mark.parametrize("lands_late", [False, True])
def test_a_batch_that_was_not_is_repeated_with_the_same_end(scene: Scene, lands_late: bool) -> None:
    feed(scene.open(), 0)
    with scene.dying(is_sent=False):
        feed(scene.open(), 1, 2, 3)
    successor = scene.open()
    assert successor.applied == (1, 0)
    if lands_late:  # after the successor was told that it had not
        scene.destination.submit(LogWriter.write(*scene.unsent[0])).result()
    feed(successor, 1)
    feed(successor, 2, 3, 7, 8)
    assert scene.batches() == [[0], [1, 2, 3], [7, 8]]


@pytest.mark.parametrize("lands_late", [False, True])
def test_a_repeat_that_has_outgrown_a_batch_is_cut_again(
    scene: Scene, monkeypatch: pytest.MonkeyPatch, lands_late: bool
) -> None:
    """A successor may make more updates of the same records. Here the limit shrinks instead."""
    with scene.dying(is_sent=False):
        feed(scene.open(), 0, 1, 2)
    successor = scene.open()
    if lands_late:
        scene.destination.submit(LogWriter.write(*scene.unsent[0])).result()
    monkeypatch.setattr(streams, "MAX_BATCH_BYTES", encoded_size(2, 0))
    with pytest.raises(Overtaken, match="too large to repeat"):
        feed(successor, 0, 1, 2)
    feed(scene.open(), 0, 1, 2, 3)
    assert scene.batches() == ([[0, 1, 2], [3]] if lands_late else [[0, 1], [2, 3]])


def test_a_zombie_is_refused(scene: Scene) -> None:
    feed(zombie := scene.open(), 0)
    feed(scene.open(), 1, 2)
    with pytest.raises(Overtaken):
        feed(zombie, 1, 2, 3)
    assert scene.batches() == [[0], [1, 2]]


def test_another_source_under_the_same_name_is_refused(scene: Scene) -> None:
    feed(scene.open(b"a topic"), 0)
    with pytest.raises(SourceError, match="offsets do not apply"):
        scene.open(b"a new topic of that name")


def test_a_forgotten_source_is_not_applied_again(scene: Scene) -> None:
    scene.name = scene.name[:20]
    feed(scene.open(), 0)
    scene.destination.submit(forget_writers(scene.destination.sender.log, [scene.name])).result()
    for _ in range(2):
        with pytest.raises(InvalidInput, match="too old to tell"):
            feed(scene.open(), 0, 1)
    assert scene.batches() == [[0]]


def feed_transactions(stream: Stream, sizes: list[int]) -> None:
    for number, size in enumerate(sizes, 1):
        for change in range(size):
            if stream.reach((number, change), is_boundary=False):
                stream.out.add_edge_update(0, number, 0, 0)
            if sizes[-1] == size:
                stream.flush()
        stream.reach((number + 1, 0))
    stream.flush()
    stream.wait()


def test_a_transaction_is_split_only_if_no_batch_holds_it(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(streams, "MAX_BATCH_BYTES", encoded_size(10, 0))
    sizes = [1, 1, 10, 3, 21, 6]
    with scene.dying(is_sent=False):
        feed_transactions(scene.open(), sizes)
    for _ in range(5):  # the last of these resumes within the transaction of 21
        with scene.dying(is_sent=True):
            feed_transactions(scene.open(), sizes)
    feed_transactions(scene.open(), sizes)
    assert scene.batches() == [[1, 2], [3] * 10, [4] * 3, [5] * 10, [5] * 10, [5], [6] * 6]


def test_a_transaction_is_split_if_the_workers_lack_room_for_it(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def little_room(_: Sender) -> int:
        return 40

    monkeypatch.setattr(streams, "SMALL_BATCH_ROWS", 5)
    feed_transactions(scene.open(), [100])
    monkeypatch.setattr(Sender, "room", little_room)
    feed_transactions(scene.open(), [100, 25, 99])
    whole, small, *parts = map(len, scene.batches())
    assert (whole, small, sum(parts)) == (100, 25, 99)
    assert max(parts) < 40


def test_small_batches_end_sooner_if_room_is_short_but_their_transactions_stay_whole(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def little_room(_: Sender) -> int:
        return 3

    monkeypatch.setattr(Sender, "room", little_room)
    monkeypatch.setattr(LogWriter, "last_room", 3, raising=False)
    feed_transactions(scene.open(), [1, 1, 1, 1, 6, 2])
    assert scene.batches() == [[1, 2], [3, 4], [5] * 6, [6] * 2]


def test_the_batch_before_counts_against_the_room_that_was_last_heard_of(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def what_is_left(_: Sender) -> int:
        return 1

    monkeypatch.setattr(Sender, "room", what_is_left)
    monkeypatch.setattr(Sender, "last_room", 4)
    feed_transactions(scene.open(), [1, 1, 1, 1, 1, 2])
    assert scene.batches() == [[1, 2, 3], [4], [5], [6, 6]]


def leave_room(room: int, patch: pytest.MonkeyPatch) -> None:
    """Another writer takes the rest. Larger batches are refused."""
    write = LogWriter.write

    async def what_is_left(_: Sender) -> int:
        return room

    async def write_or_refuse(writer: LogWriter, record: bytes, *rest: object) -> int:
        if updates.count_additions(record) > room:
            refusals.append(record)
            assert len(refusals) < 5, "it is stuck"
            raise Overloaded("there is no room")
        return await write(writer, record, *rest)

    refusals: list[bytes] = []
    patch.setattr(Sender, "room", what_is_left)
    patch.setattr(Sender, "last_room", room)
    patch.setattr(LogWriter, "write", write_or_refuse)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_batch_whose_room_was_taken_after_its_bookmark_is_cut(
    scene: Scene, monkeypatch: pytest.MonkeyPatch, is_restarted: bool
) -> None:
    stream = scene.open()
    stream.memo = [1]
    feed(stream, 0)
    stream.memo = [2]
    if is_restarted:
        with scene.dying(is_sent=False):
            feed(stream, 1, 2, 3)
        stream = scene.open()
    leave_room(2, monkeypatch)
    with pytest.raises(Overtaken, match="too large"):
        feed(stream, 1, 2, 3)
    successor = scene.open()
    assert (successor.applied, successor.memo) == ((1, 0), [1])
    feed(successor, 0, 1, 2, 3)
    assert scene.batches() == [[0], [1], [2], [3]]


def test_a_batch_that_was_abandoned_cannot_land_late(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    with scene.dying(is_sent=False):
        feed(scene.open(), 0, 1, 2)
    with monkeypatch.context() as patch, pytest.raises(Overtaken):
        leave_room(2, patch)
        feed(scene.open(), 0, 1, 2)
    with pytest.raises(InvalidInput):
        scene.destination.submit(LogWriter.write(*scene.unsent[0])).result()
    feed(scene.open(), 0, 1, 2)
    assert scene.batches() == [[0, 1, 2]]


def test_additions_that_follow_many_removals_are_cut_to_the_room(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or the batch would be abandoned, and then cut in the same way again."""
    monkeypatch.setattr(streams, "SMALL_BATCH_ROWS", 2)
    leave_room(3, monkeypatch)
    stream = scene.open()
    for change in range(408):
        stream.reach((1, change), is_boundary=False)
        stream.out.add_edge_update(int(change < 400), 1, 0, 0)
    feed(stream, 2)
    assert sum(map(len, scene.batches())) == 409


def test_a_small_transaction_is_not_abandoned_for_want_of_room(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It would only be read again and again."""
    leave_room(2, monkeypatch)
    with pytest.raises(AssertionError, match="stuck"):
        feed_transactions(scene.open(), [3])


def test_a_transaction_is_split_if_workers_would_pad_it_too_much(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(updates, "MAX_PADDING_BYTES", 10)
    feed_transactions(scene.open(), [25])
    assert [len(batch) for batch in scene.batches()] == [10, 10, 5]


def test_a_bookmark_holds_the_memo_of_its_end_and_waits_for_the_source_to_be_checked(
    scene: Scene,
) -> None:
    def refuse() -> None:
        raise SourceError("it has changed")

    stream = scene.open()
    stream.memo = [1]
    stream.reach((1, 0))
    stream.memo = [2]
    stream.flush(even_if_empty=True)
    stream.check_source = refuse
    with pytest.raises(SourceError):
        feed(stream, 1)
    stream.wait()
    successor = scene.open()
    assert (successor.bookmarked, successor.memo) == ((1, 0), [1])


def test_a_batch_that_is_repeated_begins_with_the_memo_that_it_first_had(scene: Scene) -> None:
    stream = scene.open()
    stream.memo = [1]
    stream.begin((5, 0), sequence=0)
    assert (scene.open().applied, scene.open().first_memo) == ((5, 0), [1])
    stream.memo = [2]
    with scene.dying(is_sent=False):
        feed(stream, 5)
    assert (scene.open().applied, scene.open().first_memo) == ((5, 0), [1])
