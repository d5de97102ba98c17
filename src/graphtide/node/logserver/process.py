"""The process that runs one node's NATS server: starts it when that is safe, and watches it.

The server is this process's child, and dies with it. It is restarted if it stops storing, and
never started without room on its disk. A disk that looks damaged is emptied, but only while the
other nodes hold everything. The decisions are in `graphtide.log.nats`.
"""

import asyncio
import contextlib
import logging
import math
import os
import re
import time
from pathlib import Path

from graphtide.log.health import HealthReport, publish_report
from graphtide.log.nats.connection import SYSTEM_USER, Log, NoAnswer
from graphtide.log.nats.disk import TRUST_FILE, LogDisk, is_out_of_room
from graphtide.log.nats.inspection import Inspector, may_discard, may_step_out, would_fit_afresh
from graphtide.log.nats.leadership import SyncTimer
from graphtide.log.nats.quorum import (
    META_GROUP,
    Backtracking,
    Holding,
    Presence,
    RaftGroup,
    RejoinGate,
    Start,
)
from graphtide.log.nats.raft import holdings, raft_groups
from graphtide.log.nats.setup import (
    ServerConfig,
    TlsFiles,
    server_binary,
    server_environment,
    server_settings,
)
from graphtide.log.nats.verification import answering_verification
from graphtide.node.linux import bound_to_this_process
from graphtide.node.logs import log_as_json
from graphtide.node.logserver.elections import Steering
from graphtide.node.logserver.output import lines, one_line_pipe
from graphtide.node.logserver.presence import SILENCE_S, Neighbours
from graphtide.node.startup import read_config
from graphtide.protocol import tls
from graphtide.protocol.certificates import host_identity, timeless_authority

TICK_S = 0.1

_SAMPLE_INTERVAL_S = 0.3
_HOLDINGS_INTERVAL_S = 1.0
_DOUBTFUL_INTERVAL_S = 0.25  # someone may be waiting to hear that it is whole
_LOST_GROUP_S = 3.0  # the server reopens some groups by itself
_SHORT_LIFE_S = 20.0
_SUSPECT_AFTER_FAILURES = 3
_STUCK_AFTER_QUESTIONS = 4
_ROOM_INTERVAL_S = 0.5
_COMPLAINT_INTERVAL_S = 10.0
_DAMAGE = re.compile(rb"\[(WRN|ERR)\].*(corrupt|checksum|Error unmarshal)", re.IGNORECASE)
_FULL_DISK = re.compile(rb"\[(WRN|ERR|FTL)\].*(no space left on device|disk quota exceeded)")
_ABOUT_A_CONNECTION = re.compile(rb" - [cr]id:\d+ - ")

logger = logging.getLogger(__name__)


class _ServerFailed(Exception):
    """The server has ended, or must be ended."""


class _DiskFull(_ServerFailed):
    """That is no reason to suspect what the disk holds."""


class LogServer:
    """One node's server, over all its restarts."""

    def __init__(self, config: ServerConfig, neighbours: Neighbours) -> None:
        self._config = config
        self._url = f"{config.host}:{config.port}"
        self._neighbours = neighbours
        self._now = asyncio.get_running_loop().time
        snapshots = Path(config.snapshot_folder) if config.snapshot_folder else None
        self._disk = LogDisk(Path(config.folder), snapshots)
        self._space = self._disk.space()
        self._progress = self._disk.read_progress()
        self._is_suspect = False
        self._refills = 0
        self._system: Log | None = None  # the connection to the server, while that is started
        self._groups: dict[str, RaftGroup] = {}
        self._holdings: dict[str, Holding] = {}
        self._inspector = Inspector()
        self._answered_s = 0.0
        self._heartbeat = 0
        self._steering = Steering()
        self._syncs = SyncTimer()

    async def run(self) -> None:
        """Never returns."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._neighbours.keep_resolving())
            tasks.create_task(self._keep_in_touch())
            tasks.create_task(self._watch_space())
            failures = unexplained = 0
            while True:
                await self._prepare()
                started_s = self._now()
                failure = await self._serve()
                is_full = isinstance(failure, _DiskFull)
                logger.warning("restarting the server: %s", failure)
                failures = failures + 1 if self._now() - started_s < _SHORT_LIFE_S else 0
                unexplained = unexplained + 1 if failures and not is_full else 0
                self._is_suspect |= unexplained >= _SUSPECT_AFTER_FAILURES
                await asyncio.sleep(min(failures / 2, 5))

    def _presence(self) -> Presence:
        node = self._config.node
        answers = self._now() - self._answered_s < SILENCE_S and not self._steering.is_paused
        groups = self._groups if answers else {}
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
            disk=self._space,
            syncs=self._syncs.times(time.monotonic()),
            heartbeat=self._heartbeat,
            bad_links=self._neighbours.bad_links(),
        )

    def _is_verified(self) -> bool:
        return self._inspector.is_whole and not self._is_suspect

    def _hears_all(self) -> bool:
        """Whether all three servers answer, so that this one could be restarted."""
        return len(self._presence().hears) > len(self._config.peers)

    async def _keep_in_touch(self) -> None:
        log = Log([self._url], self._config.token)
        while True:
            self._heartbeat += 1
            own, peers = self._presence(), self._neighbours.present()
            self._steering.round_trip_s = self._neighbours.longest_round_trip_s()
            self._steering.steer(log, own, peers, self._now())
            self._neighbours.tell(self._presence())
            if self._system:
                self._system.ping(self._note_answer)
            disks = {each.node: each.disk for each in [own, *peers]}
            publish_report(log, HealthReport(disks, self._steering.fault, own.node))
            await asyncio.sleep(TICK_S)

    async def _watch_space(self) -> None:
        while True:
            await asyncio.to_thread(self._disk.keep_reserve)
            was_low, self._space = self._space.is_low, await asyncio.to_thread(self._disk.space)
            if self._space.is_low and not was_low:
                logger.warning("the disk is running out of room: %s", self._space)
            await asyncio.sleep(TICK_S)

    def _note_answer(self) -> None:
        self._answered_s = self._now()

    async def _prepare(self) -> None:
        """Wait until the server may start, and get its disk ready."""
        await self._wait_for_room()
        is_covered = await self._wait_for_turn() is Start.COVERED
        if self._is_suspect and is_covered and may_discard(self._neighbours.present()):
            await self._discard()
        self._disk.force_check()

    async def _discard(self) -> None:
        logger.warning("discarding this copy of the log, and fetching it from the others")
        await asyncio.to_thread(self._disk.discard)
        self._progress, self._is_suspect = 0, False
        self._refills += 1

    async def _wait_for_room(self) -> None:
        """However long that takes: a server that starts without room stores nothing."""
        if await asyncio.to_thread(self._disk.has_room_to_start):
            return
        logger.warning("the disk is full: releasing its reserve, and waiting for room")
        await asyncio.to_thread(self._disk.release_reserve)
        log_bytes = await asyncio.to_thread(self._disk.log_bytes)
        gate = RejoinGate(len(self._config.peers))
        while not await asyncio.to_thread(self._disk.has_room_to_start):
            own, peers = self._presence(), self._neighbours.present()
            is_covered = gate.decide(own, peers, self._now()) is Start.COVERED
            if is_covered and log_bytes and would_fit_afresh(own, log_bytes, peers):
                await self._discard()
                log_bytes = 0
            await asyncio.sleep(_ROOM_INTERVAL_S)

    async def _wait_for_turn(self) -> Start:
        gate = RejoinGate(len(self._config.peers))
        complained_s = self._now()
        while not self._disk.take_trust():
            peers = self._neighbours.present()
            if (start := gate.decide(self._presence(), peers, self._now())) is not Start.WAIT:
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

    async def _serve(self) -> Exception:
        """Run the server until it fails, and return why."""
        config = self._config
        self._system = Log([self._url], config.token, SYSTEM_USER)
        output, servers_end = one_line_pipe()
        server = await _spawn(config, servers_end)
        os.close(servers_end)
        try:
            with (
                answering_verification(self._system, config.node, self._is_verified),
                self._steering.running(server, self._system),
            ):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._relay_output(server, output))
                    tasks.create_task(self._sample(self._system))
                    tasks.create_task(self._inspect(self._system))
                    tasks.create_task(self._keep_saving_progress())
        except* _ServerFailed as failed:
            failure = failed.exceptions[0]
        finally:
            self._inspector = Inspector()
            with contextlib.suppress(ProcessLookupError):  # it has ended by itself
                server.kill()
            await server.wait()
            os.close(output)
            await self._system.close()
            self._system, self._groups, self._holdings = None, {}, {}
        return failure

    async def _relay_output(self, server: asyncio.subprocess.Process, output: int) -> None:
        async for line in lines(output):
            logger.info("%s", line.decode(errors="replace").rstrip())
            if _tells_of(_FULL_DISK, line, self._disk.folder):
                raise _DiskFull("its disk is full")
            if _tells_of(_DAMAGE, line, self._disk.folder) and not self._is_suspect:
                self._is_suspect = True
                raise _ServerFailed("its disk is damaged")
        raise _ServerFailed(f"it ended with status {await server.wait()}")

    async def _sample(self, system: Log) -> None:
        """Keep `_groups` up to date."""
        most_groups, whole_s = 1, math.inf  # JetStream always has a group of its own
        backtracking = Backtracking()
        while True:
            try:
                self._groups = await raft_groups(system, self._config.node)
            except NoAnswer as error:
                logger.debug("the server does not answer: %s", error)
                continue
            whole_s = min(whole_s, self._now())
            if len(self._groups) >= most_groups:
                most_groups, whole_s = len(self._groups), self._now()
            elif self._now() - whole_s > _LOST_GROUP_S:
                raise _ServerFailed("it has stopped storing a stream")
            if (slow := backtracking.slow_groups(self._groups)) and self._hears_all():
                self._is_suspect = True
                raise _ServerFailed(f"a new copy is quicker than undoing what it led in {slow[0]}")
            may_elect = self._steering.fault or not self._hears_all()
            await asyncio.sleep(TICK_S if may_elect else _SAMPLE_INTERVAL_S)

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

    async def _keep_saving_progress(self) -> None:
        """Even if there is none, since this is also how the disk is timed."""
        while True:
            streams = [group for name, group in self._groups.items() if name != META_GROUP]
            self._progress = max(self._progress, sum(group.applied for group in streams))
            try:
                await asyncio.gather(asyncio.to_thread(self._save_progress), asyncio.sleep(TICK_S))
            except OSError as error:
                kind = _DiskFull if is_out_of_room(error) else _ServerFailed
                raise kind(f"its disk fails: {error}") from error

    def _save_progress(self) -> None:
        with self._syncs.timing(time.monotonic):
            self._disk.save_progress(self._progress)


def _tells_of(trouble: re.Pattern[bytes], line: bytes, folder: Path) -> bool:
    """Only the server's own words count: it also quotes its folder's name, and any caller."""
    own_words = line.replace(bytes(folder), b"")
    return bool(trouble.search(own_words)) and not _ABOUT_A_CONNECTION.search(own_words)


async def _spawn(config: ServerConfig, output: int) -> asyncio.subprocess.Process:
    """The settings hold the token, and the disk may be full, so they are passed in memory."""
    with contextlib.ExitStack() as files:
        descriptors: list[int] = []

        def path_of(content: bytes) -> str:
            descriptors.append(files.enter_context(tls.in_memory(content)))
            return f"/dev/fd/{descriptors[-1]}"

        tls_files = None
        if tls.is_encrypted(config.token):
            identity = host_identity(config.token, config.host)
            tls_files = TlsFiles(path_of(identity), path_of(timeless_authority(config.token)))
        return await asyncio.create_subprocess_exec(
            server_binary(),
            *("--config", path_of(server_settings(config, tls_files))),
            pass_fds=descriptors,
            env=server_environment() | dict(os.environ),
            stderr=output,
            preexec_fn=bound_to_this_process(),
        )


async def _run(config: ServerConfig) -> None:
    await LogServer(config, await Neighbours.listen(config)).run()


def main() -> None:
    """Run the server that the file named on the command line describes."""
    config = read_config(ServerConfig)
    log_as_json(config.node, "logserver")
    run(config)


def run(config: ServerConfig) -> None:
    """Never returns. The server dies with the calling thread."""
    Path(config.folder).mkdir(parents=True, exist_ok=True)
    asyncio.run(_run(config))
