"""The command, applying a first copy as up to 0.9.0: through the stream, one batch at a time."""

from graphtide.__main__ import main
from graphtide.connectors.postgres.first_copy import FirstCopy
from graphtide.protocol.updates import decode


def apply(self: FirstCopy, index: list[tuple]) -> None:
    stream = self._stream
    for number, lsn, _ in index:
        if stream.reach((lsn - 1, number)):
            [(batch,)] = self._table.execute("SELECT batch FROM {} WHERE number = %s", number)
            stream.out.extend(decode(batch, stream.out.schema))
    raise AssertionError("it was to be killed before this")


if __name__ == "__main__":
    FirstCopy._apply = apply
    main()
