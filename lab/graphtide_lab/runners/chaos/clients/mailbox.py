"""How client processes pass tokens, and batches to repeat, to each other: through small files."""

import pickle
from pathlib import Path
from typing import NamedTuple

from graphtide_lab.runners.chaos.clients.caller import Request


class Token(NamedTuple):
    giver: str
    taken: float
    seen: str


class Mailbox:
    """Any process may post. Only one at a time may take requests out."""

    def __init__(self, run: Path) -> None:
        self._folder = run / "mailbox"
        self._folder.mkdir(exist_ok=True)

    def post(self, letter: Token | Request) -> None:
        draft = self._path(letter).with_suffix(".draft")
        draft.write_bytes(pickle.dumps(letter))
        draft.replace(self._path(letter))

    def tokens(self) -> list[Token]:
        """The newest token of each client."""
        return [pickle.loads(path.read_bytes()) for path in self._folder.glob("*.token")]

    def requests(self) -> list[Request]:
        return [pickle.loads(path.read_bytes()) for path in self._folder.glob("*.request")]

    def remove(self, request: Request) -> None:
        self._path(request).unlink()

    def _path(self, letter: Token | Request) -> Path:
        is_token = isinstance(letter, Token)
        return self._folder / (f"{letter[0]}.token" if is_token else f"{letter[0][1]}.request")
