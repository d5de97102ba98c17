"""Asking log nodes whether they have verified their own copies: see `inspection`.

A node that does not answer has not. Both sides use the system account.
"""

import asyncio
from collections.abc import Callable
from contextlib import AbstractContextManager

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.rpc import answering

_VERIFIED = b"verified"
_PATIENCE_S = 1.0


def answering_verification(
    system: Log, node: str, is_verified: Callable[[], bool]
) -> AbstractContextManager[None]:
    """Answer for `node`, for as long as the block runs."""
    return answering(system, _subject(node), lambda: _VERIFIED if is_verified() else b"")


async def verified_nodes(system: Log, nodes: list[str]) -> set[str]:
    """Those that have found their copy whole since their server started, and do not suspect it."""

    async def ask(node: str) -> bool:
        try:
            return (await system.request(_subject(node), b"", _PATIENCE_S)).body == _VERIFIED
        except NoAnswer:
            return False

    answers = await asyncio.gather(*(ask(node) for node in nodes))
    return {node for node, is_verified in zip(nodes, answers, strict=True) if is_verified}


def _subject(node: str) -> str:
    return f"verdict.{node.encode().hex()}"
