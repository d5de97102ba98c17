"""`graphtide`, but after SIGUSR1 it pauses itself just before it next moves a bookmark.

A pause from outside may find it with no batch in hand. Then nothing of it would be refused.
"""

import signal

from graphtide.__main__ import main as run_command
from graphtide.connectors.exactly_once import BookmarkedWriter


def main() -> None:
    move, requests = BookmarkedWriter.move, []

    async def pause_and_move(writer: BookmarkedWriter, bookmark: bytes) -> None:
        if requests:
            requests.clear()
            signal.raise_signal(signal.SIGSTOP)
        await move(writer, bookmark)

    BookmarkedWriter.move = pause_and_move
    signal.signal(signal.SIGUSR1, lambda number, _: requests.append(number))
    run_command()


if __name__ == "__main__":
    main()
