"""Running one node's NATS server: starting it when that is safe, and watching it.

The server is this process's child, and dies with it. It is restarted if it stops storing, and
never started without room on its disk. A disk that looks damaged is emptied, but only while the
other nodes hold everything. The decisions are in the other modules of this package.
"""

import asyncio
import contextlib
import logging
import math
import os
import secrets
import time
from collections.abc import Callable
from functools import partial
from itertools import starmap
from pathlib import Path

from graphtide.log.config import ServerConfig
from graphtide.log.connection import SYSTEM_USER, Log, NoAnswer
from graphtide.log.health import HealthReport, publish_report, watching_reports
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.client.key_listing import vouching_for_keys
from graphtide.log.nats.client.link import Message
from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.disk import TRUST_FILE, LogDisk, is_out_of_room
from graphtide.log.nats.server.elections import Steering
from graphtide.log.nats.server.gate import Gatekeeper
from graphtide.log.nats.server.inspection import (
    Inspector,
    may_discard,
    may_step_out,
    unled_streams,
    would_fit_afresh,
)
from graphtide.log.nats.server.leadership import SyncTimer
from graphtide.log.nats.server.losses import are_needed, count_needless
from graphtide.log.nats.server.output import (
    Complaints,
    Trouble,
    lack_in,
    lines,
    one_line_pipe,
    without_floods,
)
from graphtide.log.nats.server.presence import SILENCE_S, OtherLogNodes
from graphtide.log.nats.server.quorum import (
    META_GROUP,
    Backtracking,
    HeartbeatMark,
    Holding,
    Presence,
    RaftGroup,
    may_lead,
    slow_sync_s,
)
from graphtide.log.nats.server.raft import holdings, raft_groups
from graphtide.log.nats.server.rejoin import Cover
from graphtide.log.nats.server.route_login import RouteLogin
from graphtide.log.nats.server.routes import BEACON_BYTES, HEARTBEATS_PER_BEACON, RouteWatch
from graphtide.log.nats.server.settings import (
    TlsFiles,
    has_tls_routes,
    server_binary,
    server_environment,
    server_identity,
    server_settings,
)
from graphtide.log.nats.server.verification import answering_verification
from graphtide.log.nats.server.votes import VoteRelay
from graphtide.log.places import answering_place
from graphtide.log.rpc import if_answered
from graphtide.protocol.access import host_and_port
from graphtide.system import tls
from graphtide.system.certificates import timeless_authority

TICK_S = 0.1

_BEACON_SUBJECT = "log.beacon"
_SAMPLE_INTERVAL_S = 0.3
_HOLDINGS_INTERVAL_S = 1.0
_DOUBTFUL_INTERVAL_S = 0.25  # someone may be waiting to hear that it is whole
_LOST_GROUP_S = 3.0  # the server reopens some groups by itself
_SHORT_LIFE_S = 20.0
_SUSPECT_AFTER_FAILURES = 3
_STUCK_AFTER_QUESTIONS = 4
_ROOM_INTERVAL_S = 0.5
_TRUST_INTERVAL_S = 0.5
_COVER_PATIENCE_S = 10.0
_TRIMS_PATIENCE_S = 5.0
_USUAL_ELECTION_S = 5.0

logger = logging.getLogger(__name__)


class _ServerFailed(Exception):
    """The server has ended, or must be ended."""


class _DiskFull(_ServerFailed):
    """That is no reason to suspect what the disk holds."""


class LogServer:
    """One node's server, over all its restarts."""

    def __init__(
        self,
        config: ServerConfig,
        neighbours: OtherLogNodes,
        place: str,
        in_child: Callable[[], None],
    ) -> None:
        self._config, self._place, self._in_child = config, place, in_child
        self._url = host_and_port(inner_host(config.host), config.port)
        self._log = Log([self._url], config.token)
        self._neighbours = neighbours
        self._now = asyncio.get_running_loop().time
        snapshots = Path(config.snapshot_folder) if config.snapshot_folder else None
        self._disk = LogDisk(Path(config.folder), snapshots)
        self._space = self._disk.space()
        self._progress = self._disk.read_progress()
        self._is_suspect = False
        self._has_rot = False  # that the running server knows nothing of
        self._stranded: Inspector | None = None  # that of the last run, if it ended so
        self._may_lose_records = False  # by an operator's word, for one run of the server
        self._unled: list[str] = []  # short streams, for which no whole copy gets elected
        self._refills = 0
        self._system: Log | None = None  # the connection to the server, while that is started
        self._groups: dict[str, RaftGroup] = {}
        self._holdings: dict[str, Holding] = {}
        self._groups_after = self._holdings_after = frozenset[int]()
        self._answered_s = self._sampled_s = 0.0
        self._heartbeat = secrets.randbits(62)  # so that no answer to an earlier process fits
        self._inspector = Inspector(self._ask())
        self._keeper = Gatekeeper(
            self._disk, neighbours, len(config.peers), self._ask(), config.record_life_s
        )
        self._login = self._keeper.login  # of the server's present or last run
        self._routes = RouteWatch()
        self._steering = Steering()
        self._syncs = SyncTimer()
        self._is_stopping = asyncio.Event()
        self._serving = asyncio.Lock()  # held while a server runs, and for good after `stop`

    async def stop(self) -> None:
        """End the server for good, and leave a shutdown record with a peer. `run` must go on."""
        self._is_stopping.set()
        await self._serving.acquire()
        await self._keeper.leave_record(self._presence)

    async def run(self) -> None:
        """Never returns."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._neighbours.keep_resolving())
            tasks.create_task(self._keep_in_touch())
            tasks.create_task(self._watch_space())
            tasks.create_task(self._drop_needless_trust())
            tasks.create_task(self._keeper.run(self._presence))
            failures = unexplained = 0
            while True:
                await self._prepare()
                started_s = self._now()
                async with self._serving:
                    failure = await self._serve()
                if self._is_stopping.is_set():
                    break
                is_full = isinstance(failure, _DiskFull)
                logger.warning("restarting the server: %s", failure)
                failures = failures + 1 if self._now() - started_s < _SHORT_LIFE_S else 0
                unexplained = unexplained + 1 if failures and not is_full else 0
                self._is_suspect |= unexplained >= _SUSPECT_AFTER_FAILURES
                await asyncio.sleep(min(failures / 2, 5))

    def _ask(self) -> HeartbeatMark:
        return HeartbeatMark(self._heartbeat + 1)

    def _presence(self) -> Presence:
        node = self._config.node
        answers = self._now() - self._answered_s < SILENCE_S and not self._steering.is_paused
        groups = self._groups if answers else {}
        hears = {peer.node for peer in self._reachable() if peer.groups}
        stored, stored_after = self._keeper.answer
        return Presence(
            node=node,
            progress=self._progress,
            is_suspect=self._is_suspect,
            is_started=self._system is not None,
            groups=groups,
            holdings=self._holdings if groups else {},
            hears=frozenset(hears | {node} if groups else hears),
            is_whole=bool(groups) and self._inspector.is_whole and not self._has_rot,
            is_stranded=self._stranded is not None,
            refills=self._refills,
            disk=self._space,
            syncs=self._syncs.times(time.monotonic()),
            heartbeat=self._heartbeat,
            bad_links=self._routes.bad_links() | self._neighbours.bad_links(),
            question=self._keeper.question(self._groups),
            stored=stored,
            stored_after=stored_after,
            groups_after=self._groups_after,
            holdings_after=self._holdings_after,
            awaited=self._awaited(),
            login=self._keeper.login,
            groups_age_s=self._now() - self._sampled_s if groups else 0.0,
            shutdown=self._keeper.shutdown,
            kept=dict(self._keeper.records.kept),
            short={} if self._may_lose_records else self._keeper.short,
        )

    def _may_lead(self, group: str) -> bool:
        return may_lead(group, own := self._presence(), [own, *self._neighbours.present()])

    def _reachable(self) -> list[Presence]:
        return self._routes.reachable(self._neighbours.present())

    def _sync_s(self) -> float:
        return slow_sync_s([self._presence(), *self._neighbours.present()])

    def _is_verified(self) -> bool:
        is_through_gate = self._keeper.question(self._groups) is None
        return is_through_gate and self._inspector.is_whole and not self._is_suspect

    def _hears_all(self) -> bool:
        """Whether all three servers answer, so that this one could be restarted."""
        return len(self._presence().hears) > len(self._config.peers)

    async def _keep_in_touch(self) -> None:
        log = self._log
        with (
            watching_reports(log, lambda report: self._routes.note_report(report.node)),
            answering_place(log, self._place),
            vouching_for_keys(log, self._config.node, lambda: self._inspector.has_all_keys),
        ):
            while True:
                self._heartbeat += 1
                self._routes.look(self._presence(), peers := self._neighbours.present())
                own = self._presence()
                self._steering.round_trip_s = self._neighbours.longest_round_trip_s()
                self._steering.is_stalled = bool(self._routes.bad_links())
                self._steering.steer(log, own, self._reachable(), self._now())
                self._neighbours.tell(self._presence())
                if self._system:
                    self._probe(self._system)
                publish_report(log, self._report([own, *peers]))
                await asyncio.sleep(TICK_S)

    def _probe(self, system: Log) -> None:
        system.ping(self._note_answer)
        if self._heartbeat % HEARTBEATS_PER_BEACON == 0:
            system.publish(_BEACON_SUBJECT, self._config.node.encode().ljust(BEACON_BYTES))

    def _note_beacon(self, beacon: Message) -> None:
        self._routes.note_beacon(node := beacon.body.rstrip().decode())
        if node != self._config.node:
            self._steering.note_beacon()

    def _report(self, nodes: list[Presence]) -> HealthReport:
        disks = {each.node: each.disk for each in nodes}
        awaited = {each.node: each.awaited for each in nodes if each.awaited}
        return HealthReport(disks, self._steering.fault, self._config.node, awaited)

    async def _watch_space(self) -> None:
        while True:
            await asyncio.to_thread(self._disk.keep_reserve)
            was_low, self._space = self._space.is_low, await asyncio.to_thread(self._disk.space)
            if self._space.is_low and not was_low:
                logger.warning("the disk is running out of room: %s", self._space)
            await asyncio.sleep(TICK_S)

    async def _drop_needless_trust(self) -> None:
        """It would vouch for the disk at some later start, when that may be an old copy."""
        while True:
            is_needless = self._hears_all() and self._keeper.question(self._groups) is None
            if is_needless and not self._unled and await asyncio.to_thread(self._disk.take_trust):
                logger.warning("deleted %s, since no log node is missing", TRUST_FILE)
            await asyncio.sleep(_TRUST_INTERVAL_S)

    def _note_answer(self) -> None:
        self._answered_s = self._now()

    async def _prepare(self) -> None:
        """Wait until the server may start, and get its disk ready."""
        await self._wait_for_copy()
        await self._wait_for_room()
        await self._keeper.wait_at_gate()
        if self._login.is_used and self._login != self._keeper.login:
            await self._keeper.wait_for_answers()  # with another login may come another log
        self._login = self._keeper.login
        if await self._keeper.holds_another_log():
            await self._set_aside()
        await self._keeper.drop_unproven_metadata()
        if self._is_suspect and await self._is_replaceable():
            await self._discard()
        elif self._is_suspect:
            self._refills += 1  # another suspect may be what holds it up, and now has its turn
        self._keeper.note_short(await self._take_inventory())
        await self._wait_for_room()  # again, since that may have taken long
        await self._keeper.wait_at_gate()
        self._inspector.short = set(self._keeper.short.values())
        if self._inspector.short:
            logger.warning("this disk has lost records of %s", sorted(self._inspector.short))
        await asyncio.to_thread(self._disk.raise_terms, self._keeper.gate.terms)
        self._disk.forget_keepers()
        self._disk.force_check()
        logger.info("starting the server")

    async def _take_inventory(self) -> dict[str, str]:
        """The server must not start until its losses are marked, so a full disk is waited out."""
        while True:
            try:
                return await asyncio.to_thread(self._disk.take_inventory)
            except OSError as error:
                if not is_out_of_room(error):
                    raise
                logger.warning("cannot note that this disk has lost records: %s", error)
            await self._wait_for_room()
            await asyncio.sleep(_ROOM_INTERVAL_S)

    async def _discard(self) -> None:
        logger.warning("discarding this copy of the log, and fetching it from the others")
        await asyncio.to_thread(self._disk.discard)
        self._note_emptied()

    async def _set_aside(self) -> None:
        """It is not this cluster's to delete, and may be all that is left of the other."""
        kept = await asyncio.to_thread(self._disk.set_aside)
        logger.warning("this disk held another cluster's log, which is now in %s", kept)
        self._note_emptied()

    def _note_emptied(self) -> None:
        self._progress, self._is_suspect = 0, False
        self._refills += 1
        self._keeper.note_discarded()

    async def _wait_for_copy(self) -> None:
        """If the last run was stranded: see `Inspector.must_stop`."""
        self._may_lose_records = False
        if self._stranded is None:
            return
        logger.warning("waiting for %s", self._awaited_copy())
        while self._stranded.is_stranded(self._neighbours.present()):
            if await self._take_word_to_lose_records():
                return
            await asyncio.sleep(TICK_S)

    def _awaited(self) -> str:
        if self._stranded:
            return self._awaited_copy()
        if self._keeper.awaited or not self._unled:
            return self._keeper.awaited
        return (
            f"a whole copy of {' and '.join(self._unled)} to be elected, since {self._config.node} "
            f"has lost records. Start any missing log node, or restore a backup. {self._way_out()}"
        )

    def _way_out(self) -> str:
        return (
            f"To give those records up, create {self._disk.folder / TRUST_FILE} on "
            f"{self._config.node}. A worker that still needs them cannot go on"
        )

    def _awaited_copy(self) -> str:
        node = self._config.node
        return (
            f"the server of a missing log node, which may alone hold acknowledged writes that "
            f"{node} has lost. Start it, with an empty disk if its own is lost. {self._way_out()}"
        )

    async def _wait_for_room(self) -> None:
        """However long that takes: a server that starts without room stores nothing."""
        if await asyncio.to_thread(self._disk.has_room_to_start):
            return
        logger.warning("the disk is full: releasing its reserve, and waiting for room")
        await asyncio.to_thread(self._disk.release_reserve)
        log_bytes = await asyncio.to_thread(self._disk.log_bytes)
        cover = Cover(len(self._config.peers), self._ask())
        while not await asyncio.to_thread(self._disk.has_room_to_start):
            own, peers = self._presence(), self._neighbours.present()
            is_covered = cover.is_complete(own, peers) and self._keeper.gate.may_start
            if is_covered and log_bytes and would_fit_afresh(own, log_bytes, peers):
                is_foreign = await self._keeper.holds_another_log()
                await (self._set_aside() if is_foreign else self._discard())
                log_bytes = 0
            await asyncio.sleep(_ROOM_INTERVAL_S)

    async def _is_replaceable(self) -> bool:
        """Whether the others hold everything. If that is not soon shown, the copy is kept."""
        cover = Cover(len(self._config.peers), self._ask())
        deadline_s = self._now() + _COVER_PATIENCE_S
        while self._now() < deadline_s:
            peers = self._neighbours.present()
            if cover.is_complete(self._presence(), peers):
                return may_discard(peers)
            if sum(peer.is_started for peer in peers) < len(self._config.peers):
                break
            await asyncio.sleep(TICK_S / 2)
        return False

    async def _serve(self) -> Exception:
        """Run the server until it fails, and return why."""
        self._system = Log([self._url], self._config.token, SYSTEM_USER)
        output, servers_end = one_line_pipe()
        with self._disk.pinned() as is_same_disk:
            server = await _spawn(self._config, self._login, servers_end, self._in_child)
            os.close(servers_end)
            try:
                await self._watch(server, self._system, output)
            except* _ServerFailed as failed:
                failure = failed.exceptions[0]
            finally:
                self._groups, self._holdings, self._unled = {}, {}, []
                with contextlib.suppress(ProcessLookupError):  # it has ended by itself
                    server.kill()
                await server.wait()
                os.close(output)
                await self._system.close()
            self._system, self._has_rot, self._inspector = None, False, Inspector(self._ask())
            await self._keeper.close_gate(self._ask(), is_same_disk())
        return failure

    async def _watch(self, server: asyncio.subprocess.Process, system: Log, output: int) -> None:
        """Raises a group with `_ServerFailed`."""
        node = self._config.node
        with (
            VoteRelay(system, node, self._keeper.gate, self._may_lead).relaying(),
            system.subscription(_BEACON_SUBJECT, self._note_beacon),
            answering_verification(system, node, self._is_verified),
            self._steering.running(server, system),
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._relay_output(server, output))
                tasks.create_task(self._sample(system))
                tasks.create_task(self._inspect(system))
                tasks.create_task(self._ask_about_trims())
                tasks.create_task(self._watch_short_streams())
                tasks.create_task(self._scrub(system))
                tasks.create_task(self._keep_saving_progress())
                tasks.create_task(self._watch_login())
                tasks.create_task(self._watch_for_successor())
                tasks.create_task(self._watch_for_stop())

    async def _watch_for_stop(self) -> None:
        await self._is_stopping.wait()
        raise _ServerFailed("its node is stopping")

    async def _watch_for_successor(self) -> None:
        """Its server would take writes for a log that is over, or vote a second time in this."""
        while not self._neighbours.is_left_out:  # noqa: ASYNC110
            await asyncio.sleep(TICK_S / 5)
        raise _ServerFailed("another node has taken this one's place")

    async def _watch_login(self) -> None:
        """A server that is ended before it has been sampled would lose the trust in its disk."""
        while self._keeper.login == self._login or not self._groups:  # noqa: ASYNC110
            await asyncio.sleep(TICK_S)
        raise _ServerFailed("the other servers use another login for their routes")

    async def _relay_output(self, server: asyncio.subprocess.Process, output: int) -> None:
        complaints = Complaints(self._disk.folder)
        async for line in without_floods(lines(output)):
            logger.info("%s", line.decode(errors="replace").rstrip())
            match complaints.trouble_in(line) or await self._loss_in(line):
                case Trouble.FULL_DISK:
                    raise _DiskFull("its disk is full")
                case Trouble.RUMOUR_OF_FULL_DISK if await asyncio.to_thread(self._disk.is_full):
                    raise _DiskFull("its disk is full")
                case Trouble.DAMAGED_RAFT_LOG if not self._keeper.has_lost_entries:
                    self._is_suspect = self._keeper.has_lost_entries = True
                    raise _ServerFailed("its disk is damaged")  # it must pass the gate again
                case Trouble.DAMAGED_STREAM:
                    self._suspect("the server has found a bad file")
        raise _ServerFailed(f"it ended with status {await server.wait()}")

    async def _loss_in(self, line: bytes) -> Trouble | None:
        """A sound follower may lack records too. But a leader had them all, so it has lost them."""
        if (lack := lack_in(line)) is None:
            return None
        if await asyncio.to_thread(self._disk.made_last_entry, lack.group, lack.server):
            return Trouble.DAMAGED_RAFT_LOG  # which nobody must wait for, since it cannot lead
        return None

    async def _sample(self, system: Log) -> None:
        """Keep `_groups` up to date."""
        most_groups, whole_s = 1, math.inf  # JetStream always has a group of its own
        backtracking, node = Backtracking(), self._config.node
        while True:
            try:
                heard, asked_s = self._neighbours.heartbeats(), self._now()
                self._groups = await raft_groups(system, node, self._sync_s())
                self._groups_after, self._sampled_s = heard, asked_s
            except NoAnswer as error:
                logger.debug("the server does not answer: %s", error)
                continue
            self._keeper.note_groups(self._groups)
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
                heard = self._neighbours.heartbeats()
                held = await holdings(system, self._config.node, self._sync_s())
            except NoAnswer as error:
                logger.debug("the server does not answer: %s", error)
                self._holdings = {}
                unanswered = unanswered + 1 if self._hears_all() else 0
            else:
                unanswered, self._holdings, self._holdings_after = 0, held, heard
                self._judge_copy()
            if unanswered >= _STUCK_AFTER_QUESTIONS:
                raise _ServerFailed("it answers pings, but a stream is stuck")

    async def _ask_about_trims(self) -> None:
        """Apart from `_inspect`, which the registry may be waiting for."""
        trims = self._inspector.trims

        async def ask(stream: str, gone: int) -> None:
            needless = await if_answered(count_needless(self._log, stream, gone), _TRIMS_PATIENCE_S)
            if needless is not None:
                trims.note(stream, gone, needless)

        while True:
            await asyncio.gather(*starmap(ask, trims.unexplained(self._holdings).items()))
            await asyncio.sleep(_HOLDINGS_INTERVAL_S if trims.exceeded(self._holdings) else TICK_S)

    async def _watch_short_streams(self) -> None:
        """Ask for an operator while one has no leader, and this copy may not become that."""
        led_s = self._now()
        while True:
            own, peers = self._presence(), self._neighbours.present()
            if not (unled := unled_streams(own, peers)):
                led_s = self._now()
            self._unled = unled if self._now() - led_s > _USUAL_ELECTION_S else []
            if self._unled:
                await self._take_word_to_lose_records()
            await asyncio.sleep(_TRUST_INTERVAL_S)

    async def _take_word_to_lose_records(self) -> bool:
        if is_given := await asyncio.to_thread(self._disk.take_trust):
            logger.warning("going on without the lost records, as an operator has asked")
            self._may_lose_records = True
            self._inspector.short.difference_update(self._unled)
        return is_given

    async def _scrub(self, system: Log) -> None:
        """Not at once: before the server applies anything, it cuts each stream back in place."""
        while sum(group.applied > 0 for group in self._groups.values()) <= len(STREAMS):  # noqa: ASYNC110
            await asyncio.sleep(TICK_S)
        ask = partial(are_needed, self._log, system, self._config.node)
        self._suspect(await self._disk.scrubber().until_rot_is_found(ask, self._applied))
        self._has_rot = True

    def _applied(self) -> dict[str, int]:
        return {name: group.applied for name, group in self._groups.items()}

    def _suspect(self, damage: str) -> None:
        if not self._is_suspect:
            logger.warning("this copy of the log is damaged: %s", damage)
            self._is_suspect = True

    def _judge_copy(self) -> None:
        peers = self._neighbours.present()
        self._inspector.look(self._presence(), peers, now_s := self._now())
        self._stranded = None  # only now, so that a stranded peer never takes it for absent
        if self._inspector.must_stop(now_s) and not self._may_lose_records:
            self._stranded = self._inspector
            raise _ServerFailed("it lacks records that only a missing node may hold")
        if self._inspector.damage:
            self._suspect(self._inspector.damage)
        if self._is_suspect and may_step_out(self._presence(), peers):
            raise _ServerFailed("its copy is suspect, and the others can do without it")

    async def _keep_saving_progress(self) -> None:
        """Even if there is none, since this is also how the disk is timed."""
        while True:
            streams = [group for name, group in self._groups.items() if name != META_GROUP]
            self._progress = max(self._progress, sum(group.applied for group in streams))
            try:
                await asyncio.gather(asyncio.to_thread(self._save_progress), asyncio.sleep(TICK_S))
                if (short := set(self._inspector.short)) != set(self._keeper.short.values()):
                    self._keeper.note_short(await asyncio.to_thread(self._disk.mark_short, short))
            except OSError as error:
                kind = _DiskFull if is_out_of_room(error) else _ServerFailed
                raise kind(f"its disk fails: {error}") from error

    def _save_progress(self) -> None:
        with self._syncs.timing(time.monotonic):
            self._disk.save_progress(self._progress)


async def _spawn(
    config: ServerConfig, login: RouteLogin, output: int, in_child: Callable[[], None]
) -> asyncio.subprocess.Process:
    """The settings hold the token, and the disk may be full, so they are passed in memory."""
    with contextlib.ExitStack() as files:
        descriptors: list[int] = []

        def path_of(content: bytes) -> str:
            descriptors.append(files.enter_context(tls.in_memory(content)))
            return f"/dev/fd/{descriptors[-1]}"

        tls_files = None
        if has_tls_routes(config):
            identity = server_identity(config)
            tls_files = TlsFiles(path_of(identity), path_of(timeless_authority(config.token)))
        return await asyncio.create_subprocess_exec(
            server_binary(),
            *("--config", path_of(server_settings(config, login.user, tls_files))),
            pass_fds=descriptors,
            env=server_environment() | dict(os.environ),
            stderr=output,
            preexec_fn=in_child,
        )
