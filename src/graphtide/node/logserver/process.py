"""The process that runs one node's NATS server: starts it when that is safe, and watches it.

The server is this process's child, and dies with it. It is restarted if it stops storing, as it
does when the disk fills. A disk that looks damaged is emptied, but only while the other nodes
hold everything. The decisions are in `graphtide.log.servers`.
"""

import asyncio
import contextlib
import logging
import os
import re
from pathlib import Path

from graphtide.log.connection import SYSTEM_USER, Log, NoAnswer
from graphtide.log.servers.disk import TRUST_FILE, LogDisk
from graphtide.log.servers.inspection import Inspector, may_discard, may_step_out
from graphtide.log.servers.quorum import (
    META_GROUP,
    Backtracking,
    Door,
    Elections,
    Holding,
    Presence,
    RaftGroup,
    Start,
)
from graphtide.log.servers.raft import call_election, holdings, raft_groups
from graphtide.log.servers.setup import (
    ServerConfig,
    TlsFiles,
    server_binary,
    server_environment,
    server_settings,
)
from graphtide.log.servers.vouching import vouching
from graphtide.node.children import bound_to_this_process
from graphtide.node.logs import log_as_json
from graphtide.node.logserver.presence import SILENCE_S, Neighbours
from graphtide.node.startup import read_config
from graphtide.protocol import tls
from graphtide.protocol.certificates import host_identity

TICK_S = 0.1

_SAMPLE_INTERVAL_S = 0.3
_HOLDINGS_INTERVAL_S = 1.0
_DOUBTFUL_INTERVAL_S = 0.25  # someone may be waiting to hear that it is whole
_LOST_GROUP_S = 3.0  # the server reopens some groups by itself
_SHORT_LIFE_S = 20.0
_SUSPECT_AFTER_FAILURES = 3
_STUCK_AFTER_QUESTIONS = 4
_LEAST_FREE_BYTES = 8 << 20
_WAIT_FOR_ROOM_S = 20.0
_COMPLAINT_INTERVAL_S = 10.0
_DAMAGE = re.compile(rb"\[(WRN|ERR)\].*(corrupt|checksum|Error unmarshal)", re.IGNORECASE)
_ABOUT_A_CONNECTION = re.compile(rb" - [cr]id:\d+ - ")

logger = logging.getLogger(__name__)


class _ServerFailed(Exception):
    """The server has ended, or must be ended."""


class LogServer:
    """One node's server, over all its restarts."""

    def __init__(self, config: ServerConfig, neighbours: Neighbours) -> None:
        self._config = config
        self._neighbours = neighbours
        self._now = asyncio.get_running_loop().time
        self._disk = LogDisk(Path(config.folder))
        self._progress = self._disk.read_progress()
        self._is_suspect = False
        self._refills = 0
        self._system: Log | None = None  # the connection to the server, while that is started
        self._groups: dict[str, RaftGroup] = {}
        self._holdings: dict[str, Holding] = {}
        self._inspector = Inspector()
        self._answered_s = 0.0

    async def run(self) -> None:
        """Never returns."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_in_touch())
            failures = 0
            while True:
                await self._prepare()
                started_s = self._now()
                await self._serve()
                failures = failures + 1 if self._now() - started_s < _SHORT_LIFE_S else 0
                self._is_suspect |= failures >= _SUSPECT_AFTER_FAILURES
                await asyncio.sleep(min(failures / 2, 5))

    def _presence(self) -> Presence:
        node = self._config.node
        groups = self._groups if self._now() - self._answered_s < SILENCE_S else {}
        hears = {peer.node for peer in self._neighbours.present() if peer.groups}
        return Presence(
            node=node,
            progress=self._progress,
            is_suspect=self._is_suspect,
            is_started=self._system is not None,
            groups=groups,
            holdings=self._holdings if groups else {},
            hears=frozenset(hears | {node} if groups else hears),
            is_whole=bool(groups) and self._inspector.is_whole,
            refills=self._refills,
        )

    def _is_verified(self) -> bool:
        return self._inspector.is_whole and not self._is_suspect

    def _hears_all(self) -> bool:
        """Whether all three servers answer, so that this one could be restarted."""
        return len(self._presence().hears) > len(self._config.peers)

    async def _keep_in_touch(self) -> None:
        elections = Elections()
        while True:
            own = self._presence()
            self._neighbours.tell(own)
            if self._system:
                self._system.ping(self._note_answer)
                due = elections.due(own, self._neighbours.present(), self._now())
                for group, term in due.items():
                    logger.info("calling an election in %s, for term %d", group, term)
                    call_election(self._system, group, term)
            await asyncio.sleep(TICK_S)

    def _note_answer(self) -> None:
        self._answered_s = self._now()

    async def _prepare(self) -> None:
        """Wait until the server may start, and get its disk ready."""
        give_up_s = self._now() + _WAIT_FOR_ROOM_S
        while self._disk.free_bytes() < _LEAST_FREE_BYTES and self._now() < give_up_s:  # noqa: ASYNC110
            await asyncio.sleep(TICK_S)
        is_covered = await self._wait_for_turn() is Start.COVERED
        if self._is_suspect and is_covered and may_discard(self._neighbours.present()):
            logger.warning("discarding this copy of the log, and fetching it from the others")
            await asyncio.to_thread(self._disk.discard)
            self._progress, self._is_suspect = 0, False
            self._refills += 1
        self._disk.force_check()

    async def _wait_for_turn(self) -> Start:
        door = Door(len(self._config.peers))
        complained_s = self._now()
        while not self._disk.take_trust():
            peers = self._neighbours.present()
            if (start := door.decide(self._presence(), peers, self._now())) is not Start.WAIT:
                logger.info("starting the server: %s", start.name.lower())
                return start
            if self._now() - complained_s > _COMPLAINT_INTERVAL_S:
                complained_s = self._now()
                self._complain_of_waiting([peer.node for peer in peers])
            await asyncio.sleep(TICK_S / 2)
        return Start.NEEDED

    def _complain_of_waiting(self, heard: list[str]) -> None:
        if len(heard) == len(self._config.peers):
            logger.warning("waiting for %s to catch up with each other", " and ".join(heard))
        else:
            logger.warning(
                "waiting for both other log nodes, and hearing %s. If one is gone for good "
                "and this disk is not an old copy, create %s",
                heard,
                self._disk.folder / TRUST_FILE,
            )

    async def _serve(self) -> None:
        """Run the server until it fails."""
        config = self._config
        self._system = Log([f"{config.host}:{config.port}"], config.token, SYSTEM_USER)
        server = await _spawn(config)
        try:
            with vouching(self._system, config.node, self._is_verified):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._relay_output(server))
                    tasks.create_task(self._sample(self._system))
                    tasks.create_task(self._inspect(self._system))
        except* _ServerFailed as failed:
            logger.warning("restarting the server: %s", failed.exceptions[0])
        finally:
            self._inspector = Inspector()
            with contextlib.suppress(ProcessLookupError):  # it has ended by itself
                server.kill()
            await server.communicate()
            await self._system.close()
            self._system, self._groups, self._holdings = None, {}, {}

    async def _relay_output(self, server: asyncio.subprocess.Process) -> None:
        assert server.stderr
        async for line in server.stderr:
            logger.info("%s", line.decode(errors="replace").rstrip())
            if _tells_of_damage(line, self._disk.folder) and not self._is_suspect:
                self._is_suspect = True
                raise _ServerFailed("its disk is damaged")
        raise _ServerFailed(f"it ended with status {await server.wait()}")

    async def _sample(self, system: Log) -> None:
        """Keep `_groups` and the note of progress up to date."""
        most_groups, whole_s = 0, self._now()
        backtracking = Backtracking()
        while True:
            try:
                self._groups = await raft_groups(system, self._config.node)
            except NoAnswer as error:
                logger.debug("the server does not answer: %s", error)
                continue
            if len(self._groups) >= most_groups:
                most_groups, whole_s = len(self._groups), self._now()
            elif self._now() - whole_s > _LOST_GROUP_S:
                raise _ServerFailed("it has stopped storing a stream")
            if (slow := backtracking.slow_groups(self._groups)) and self._hears_all():
                self._is_suspect = True
                raise _ServerFailed(f"a new copy is quicker than undoing what it led in {slow[0]}")
            await asyncio.gather(self._save_progress(), asyncio.sleep(_SAMPLE_INTERVAL_S))

    async def _inspect(self, system: Log) -> None:
        """Asking takes each stream's lock, so this also finds a server that is deadlocked."""
        unanswered = 0
        while True:
            is_whole = self._inspector.is_whole
            await asyncio.sleep(_HOLDINGS_INTERVAL_S if is_whole else _DOUBTFUL_INTERVAL_S)
            try:
                self._holdings = await holdings(system, self._config.node)
            except NoAnswer as error:
                logger.debug("the server does not answer: %s", error)
                self._holdings = {}
                unanswered = unanswered + 1 if self._hears_all() else 0
            else:
                unanswered = 0
                self._judge_copy()
            if unanswered >= _STUCK_AFTER_QUESTIONS:
                raise _ServerFailed("it answers pings, but a stream is stuck")

    def _judge_copy(self) -> None:
        peers = self._neighbours.present()
        self._inspector.look(self._presence(), peers, self._now())
        if self._inspector.damage and not self._is_suspect:
            logger.warning("this copy of the log is damaged: %s", self._inspector.damage)
            self._is_suspect = True
        if self._is_suspect and may_step_out(self._presence(), peers):
            raise _ServerFailed("its copy is suspect, and the others can do without it")

    async def _save_progress(self) -> None:
        applied = sum(group.applied for name, group in self._groups.items() if name != META_GROUP)
        if applied > self._progress:
            self._progress = applied
            try:
                await asyncio.to_thread(self._disk.save_progress, applied)
            except OSError as error:
                raise _ServerFailed(f"its disk fails: {error}") from error


def _tells_of_damage(line: bytes, folder: Path) -> bool:
    """Only the server's own words count: it also quotes its folder's name, and any caller."""
    own_words = line.replace(bytes(folder), b"")
    return bool(_DAMAGE.search(own_words)) and not _ABOUT_A_CONNECTION.search(own_words)


async def _spawn(config: ServerConfig) -> asyncio.subprocess.Process:
    """The settings hold the token, and the disk may be full, so they are passed in memory."""
    with contextlib.ExitStack() as files:
        descriptors: list[int] = []

        def path_of(content: bytes) -> str:
            descriptors.append(files.enter_context(tls.in_memory(content)))
            return f"/dev/fd/{descriptors[-1]}"

        tls_files = None
        if tls.is_encrypted(config.token):
            identity = host_identity(config.token, config.host)
            tls_files = TlsFiles(path_of(identity), path_of(tls.certificate(config.token)))
        return await asyncio.create_subprocess_exec(
            server_binary(),
            *("--config", path_of(server_settings(config, tls_files))),
            pass_fds=descriptors,
            env=server_environment() | dict(os.environ),
            stderr=asyncio.subprocess.PIPE,
            preexec_fn=bound_to_this_process(),
        )


async def _run(config: ServerConfig) -> None:
    await LogServer(config, await Neighbours.listen(config)).run()


def main() -> None:
    """Run the server that the file named on the command line describes."""
    config = read_config(ServerConfig)
    log_as_json(config.node, "logserver")
    Path(config.folder).mkdir(parents=True, exist_ok=True)
    asyncio.run(_run(config))
