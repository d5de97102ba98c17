"""Calls between a gateway's first process and one of its others, in both directions.

What is called is an asynchronous context manager. The caller *holds* it, and it is left when the
caller lets go. So one mechanism serves for a question, for room, and for a connection's life.
Both ends are forks of one program, and nobody else has their sockets.
"""

import asyncio
import itertools
import logging
import os
import socket
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Any, NoReturn

import msgspec

from graphtide.node.logs import exit_at_once
from graphtide.node.startup import crash

Offer = Callable[..., AbstractAsyncContextManager[Any]]
Offers = dict[str, Offer]
Hold = Offer  # like `FrontChannel.hold`: its first argument names the offer

logger = logging.getLogger(__name__)

_EXIT_PATIENCE_S = 1.0
_LENGTH_BYTES = 4


def answering(answer: Callable[..., Awaitable[Any]]) -> Offer:
    """An offer that gives a value, and keeps nothing."""

    @asynccontextmanager
    async def offer(*arguments: object) -> AsyncIterator[Any]:
        yield await answer(*arguments)

    return offer


async def ask(hold: Hold, name: str, *arguments: object) -> Any:
    """The value of such an offer."""
    async with hold(name, *arguments) as value:
        return value


def nearby(offers: Offers) -> Hold:
    """In place of a channel, for offers of this process."""
    return lambda name, *arguments: offers[name](*arguments)


async def _end_too() -> NoReturn:
    """The supervisor sees only the first process, so that says how a fork has ended."""
    try:
        _, status = await asyncio.wait_for(asyncio.to_thread(os.wait), _EXIT_PATIENCE_S)
    except ChildProcessError:  # this is a fork
        pass
    except TimeoutError:
        crash("another process of this gateway has hung up", None)
    else:
        code = os.waitstatus_to_exitcode(status)
        logger.warning("a process of this gateway exited with status %d; ending the rest", code)
    exit_at_once(os.EX_SOFTWARE)


class FrontChannel:
    """One end. Keep `serve` running, or no call is answered."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._numbers = itertools.count()
        self._answers: dict[int, asyncio.Future[Any]] = {}

    @classmethod
    async def over(cls, connection: socket.socket) -> "FrontChannel":
        return cls(*await asyncio.open_unix_connection(sock=connection))

    @asynccontextmanager
    async def hold(self, name: str, *arguments: object) -> AsyncIterator[Any]:
        """Enter what the other end offers under this name, and give its value."""
        number = next(self._numbers)
        self._answers[number] = asyncio.get_running_loop().create_future()
        self._send("enter", number, name, arguments)
        try:
            outcome, value = await self._answers[number]
            if outcome == "failed":
                raise RuntimeError(f"in another process of this gateway: {value}")
            yield value
        finally:
            del self._answers[number]
            self._send("leave", number)

    async def serve(self, offers: Offers) -> NoReturn:
        """Ends this process if the other has ended."""
        held: dict[int, asyncio.Task[None]] = {}

        async def keep(number: int, name: str, arguments: list[Any]) -> None:
            try:
                async with offers[name](*arguments) as value:
                    self._send("entered", number, value)
                    await asyncio.Future()
            except Exception:  # noqa: BLE001 - `hold` raises it
                self._send("failed", number, traceback.format_exc())

        async with asyncio.TaskGroup() as tasks:
            while True:
                match await self._receive():
                    case ["enter", number, name, arguments]:
                        held[number] = tasks.create_task(keep(number, name, arguments))
                    case ["leave", number]:
                        held.pop(number).cancel()
                    case [outcome, number, value]:
                        if (answer := self._answers.get(number)) and not answer.done():
                            answer.set_result((outcome, value))

    async def _receive(self) -> Any:
        try:
            length = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            return msgspec.msgpack.decode(await self._reader.readexactly(length))
        except (EOFError, ConnectionError):
            await _end_too()

    def _send(self, *message: object) -> None:
        if not self._writer.is_closing():  # or else `serve` ends this process
            encoded = msgspec.msgpack.encode(message)
            self._writer.write(len(encoded).to_bytes(_LENGTH_BYTES) + encoded)
