"""What a client asks of one store. Everything here blocks, and raises only `StorageError`."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress

from msgspec.structs import replace

from graphtide.metadata.stores import Store
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import StorageError, slices
from graphtide.snapshots.stores.wire import PartHeader, Refusal, StoreRequest

_PUT_PATIENCE_S = 10.0  # a busy disk is slow by design, and a silent store holds up nobody
_ASK_PATIENCE_S = 3.0  # a worker may be waiting, and there are other stores


def require(store: Store, request: StoreRequest) -> None:
    """Raises unless the store says yes to a `has` or a `room`."""
    with _talking_to(store):
        wire.ask(store.address, request, _ASK_PATIENCE_S).close()


def has(store: Store, request: StoreRequest) -> bool:
    """The store's answer to a `has`. Raises if it gives none."""
    try:
        require(store, request)
    except Refusal:
        return False
    return True


def download(store: Store, request: StoreRequest, start: int, buffer: memoryview) -> None:
    """Fill the buffer from `start` on. If the connection breaks, go on, if it had got anywhere."""
    with _talking_to(store):
        while buffer:
            ranged = replace(request, start=start, end=start + len(buffer))
            with wire.ask(store.address, ranged, _ASK_PATIENCE_S) as connection:
                received = wire.receive_until_broken(connection, buffer)
            start, buffer = start + received, buffer[received:]


def upload(
    store: Store,
    request: StoreRequest,
    parts_from: Callable[[int], Iterable[memoryview | None]],
    on_stored: Callable[[int], None] = lambda _: None,
) -> None:
    """Send the parts that the store lacks, and return once it has fsynced them all.

    `parts_from` gives the parts from an index on, and None now and then while it waits for one.
    `on_stored` is told how many the store has. A part is sent while the one before is written.
    """
    with _talking_to(store):
        connection, reply = wire.ask_with_reply(store.address, request, _PUT_PATIENCE_S)
        with connection:
            is_reply_due = False
            for part in parts_from(reply.parts):
                try:
                    wire.send(connection, PartHeader(None if part is None else len(part)))
                    for chunk in slices([part or memoryview(b"")], wire.CHUNK_BYTES):
                        connection.sendall(chunk)
                except ConnectionError:
                    with suppress(OSError):  # the store may have said why it hung up
                        while True:
                            on_stored(wire.expect_consent(connection).parts)
                    raise
                if is_reply_due:
                    on_stored(wire.expect_consent(connection).parts)
                is_reply_due = part is not None
            if is_reply_due:
                on_stored(wire.expect_consent(connection).parts)


@contextmanager
def _talking_to(store: Store) -> Iterator[None]:
    """Turn whatever goes wrong in a conversation into a `StorageError` that names the store."""
    try:
        yield
    except (OSError, StorageError) as error:
        kind = type(error) if isinstance(error, StorageError) else StorageError
        raise kind(f"store {store.name}: {error}") from error
