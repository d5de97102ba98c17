"""The sequencer process: a standby that follows the cuts, and takes over when they stop.

Each cut is appended on condition that it is the next record of the order stream. That one rule is
the whole fence: there are no leases, and taking over too early costs only time. The decisions are
in `graphtide.log.sequencer.leader`; this module gives them sockets and a clock.

In case the log has been rolled back, each cut also names the one before it, and after any long gap
the sequencer looks that one up before it appends.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import random
from collections.abc import Iterator

import uvloop

from graphtide.log.connection import RETRY_PAUSE_S, Log, Message, NoAnswer, connect
from graphtide.log.cuts import (
    CutReader,
    Trimmed,
    append_cut,
    confirm_cut,
    read_cuts,
    read_log_start,
    watching_cuts,
)
from graphtide.log.graph_outline import GraphOutline, watching_outline
from graphtide.log.health import (
    CROWDED_SHARE,
    Growth,
    HealthReport,
    LogHealth,
    ask_for_snapshots,
    watching_growth,
    watching_reports,
)
from graphtide.log.messages import (
    NODES_SUBJECT,
    READERS_SUBJECT,
    WRITERS_SUBJECT,
    InlineCommit,
    Location,
    OrderRecord,
    ReplyTo,
    Request,
    decode_request,
    encode_answer,
    encode_cut,
    nonce_of,
)
from graphtide.log.named_writers import import_bookmarks
from graphtide.log.record_batches import unpack, watching_stored
from graphtide.log.registry import Registry
from graphtide.log.rollback import ALARM_LIFE_S, RolledBack, hearing_alarms, raise_alarm
from graphtide.log.rpc import is_inbox
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.checkpoints import load_state
from graphtide.log.sequencer.giants import GIANT_ARCS
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.packing import Packer, unpacked
from graphtide.log.sequencer.source_lag import SourceClock
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.sequencer.stored import STORED_LIFE_S
from graphtide.log.sequencer.tables import ServedTables, TableGuard
from graphtide.log.sequencer.takeover import TAKEOVER_S, TakeoverPolicy
from graphtide.log.sequencer.timekeeping import Timekeeper, least_leap_ms
from graphtide.log.sequencer.trimming import GracePeriod, last_offsets, trim
from graphtide.log.wall_clocks import ASKING_INTERVAL_S, own_clocks, read_clocks, telling_the_time
from graphtide.metadata.description import end_with_cluster, upgrade_format, wait_for_description
from graphtide.metadata.garbage import GarbageCollector
from graphtide.metadata.membership import watch_membership
from graphtide.metadata.topology import Topology, read_topology, watch_topology
from graphtide.node.logs import log_as_json
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.node.sequencer.replacements import ReplacementWatch, abandon, give_up_candidates
from graphtide.node.startup import read_config
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.removals import RemovalOrderUnknown
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import tables_name
from graphtide.protocol.updates import times_in
from graphtide.snapshots.catalogue import saved_positions
from graphtide.snapshots.holds import Holds, gather_holds, replica_reader
from graphtide.system.events import happens_within
from graphtide.system.linux import boot_id

_LAST_RESORT_S = 1.0  # more, before a node that is unfit to lead takes over
_TRIM_PATIENCE_INTERVALS = 20  # that trimming waits for workers who are absent or behind
_APPEND_PATIENCE_S = 0.2
_WORD_POLL_S = 0.5
_STAMP_INTERVAL_S = 1.0
_LONG_GAP_S = 2.0  # between cuts; longer than a failover, which is not to be slowed down

logger = logging.getLogger(__name__)


class Sequencer:
    """Alternates between standing by and leading."""

    def __init__(self, log: Log, config: SequencerConfig, state: SequencerState) -> None:
        self._log = log
        self._config = config
        self._state = state
        self._now = asyncio.get_running_loop().time
        self._request_arrived = asyncio.Event()
        self._health = LogHealth()
        self._outline = GraphOutline()
        self._timekeeper = Timekeeper()
        self._read_own = own_clocks(config.node, boot_id())
        self._source_clock = SourceClock(self._read_own)
        self._tables = TableGuard()
        self._knows_disks = asyncio.Event()
        self._is_last_resort = False  # its node was already unfit when it took over
        self._alarm_s = -math.inf  # when it last learned of one
        self._patience = TakeoverPolicy()
        self._announced = 0, b""  # the index and bytes of the last record that it heard of

    async def run(self) -> None:
        """Never returns."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_time())
                tasks.create_task(self._watch_tables())
                await self._alternate()
        except* RolledBack as proofs:
            await raise_alarm(self._log, f"the sequencer of {self._config.node}", proofs)

    async def _keep_time(self) -> None:
        with telling_the_time(self._log, self._read_own, self._timekeeper):
            description = await wait_for_description(Registry(self._log))
            if description.schema.has_times:
                leap_ms = least_leap_ms(description.schema)
                self._timekeeper.start(description.clock, description.start_clock, leap_ms)
            while self._timekeeper.mode == "real":
                asked_s = self._now()  # so that answers from before a pause count as old
                readings = await read_clocks(self._log)
                state = self._state
                self._timekeeper.note_log(state.time_ms, state.accepted_lead_ms, state.acceptances)
                self._timekeeper.note(readings, asked_s, self._now() - asked_s)
                await asyncio.sleep(ASKING_INTERVAL_S)
            await asyncio.Future()  # gateways ask for the time too

    async def _watch_tables(self) -> None:
        """Also as a standby, so that no write waits for the topology after a takeover."""
        description = await wait_for_description(Registry(self._log))
        async for topology in watch_topology(Registry(self._log)):
            self._tables.served = served_tables(
                topology, description.schema, description.first_tables
            )

    async def _alternate(self) -> None:
        with (
            watching_reports(self._log, self._on_report),
            hearing_alarms(self._log, self._on_alarm),
            watching_growth(self._log, self._on_growth),
            watching_outline(self._log, self._outline.note),
        ):
            await self._knows_disks.wait()  # or it might admit writes that are not safe
            while True:
                try:
                    await self._stand_by()
                    await self._lead()
                except Trimmed as error:
                    logger.info("%s: loading a checkpoint", error)
                    self._state = await load_state(self._log)

    async def _stand_by(self) -> None:
        """Keep the state up to date, until cuts stop coming, or come from an unfit node."""
        takeover_s = random.uniform(*TAKEOVER_S)
        heard_s, leader = self._now(), ""

        def patience_s() -> float:
            allowed_s = self._patience.allowed_s(takeover_s, heard_s)
            if self._log.is_unfit(self._config.node):
                return allowed_s + _LAST_RESORT_S
            return 0.0 if leader and self._log.is_unfit(leader) else allowed_s

        reader = CutReader(self._log, self._state.index + 1, previous_ms=self._state.clock_ms)
        with reader.listening():
            while self._now() - heard_s < patience_s():
                earlier_leader = leader  # none after its own attempt to take over
                for cut in (cuts := await reader.read()):
                    self._state.apply(cut)
                    if cut:
                        heard_s, leader = self._now(), cut.sequencer
                if any(cuts):
                    self._patience.note_cut(heard_s, is_uncontested=leader == earlier_leader)

    async def _lead(self) -> None:
        """Claim the next cut, and if that succeeds, serve until another sequencer does the same."""
        config = self._config
        self._is_last_resort = self._log.is_unfit(config.node)
        admission = Admission(config.max_log_bytes, self._health, self._outline)
        leader = Leader(
            config.node,
            self._state,
            admission,
            config.audit_interval_s,
            self._now(),
            config.audit_stripes,
            self._timekeeper,
            self._tables,
            self._source_clock,
        )
        packer = Packer(self._log, self._state, functools.partial(self._submit, leader))
        # What is asked while the first cut waits for an election is then answered at once.
        with self._listening(leader, admission, packer):
            if await self._cut(leader):
                await self._serve(leader, admission, packer)

    async def _serve(self, leader: Leader, admission: Admission, packer: Packer) -> None:
        """Until it is fenced, or its node becomes unfit to lead."""
        logger.info("active from cut %d, position %d", self._state.index, self._state.position)
        async with asyncio.TaskGroup() as tasks:
            chores = [
                tasks.create_task(packer.run()),
                tasks.create_task(self._keep_trimmed(admission)),
                tasks.create_task(self._give_up_unannounced(leader)),
                tasks.create_task(self._keep_room()),
                tasks.create_task(self._hear_clocks()),
                tasks.create_task(self._count_workers(admission)),
                tasks.create_task(self._import_bookmarks(leader)),
                tasks.create_task(GarbageCollector(Registry(self._log)).run()),
                tasks.create_task(self._count_restarts(admission)),
            ]
            await self._keep_cutting(leader)
            for chore in chores:
                chore.cancel()
        self._patience.note_replaced(self._now())
        logger.info("standing by after cut %d", self._state.index)

    @contextlib.contextmanager
    def _listening(self, leader: Leader, admission: Admission, packer: Packer) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            on_stored = functools.partial(self._on_stored, leader, admission)
            stack.enter_context(watching_stored(self._log, on_stored))
            stack.enter_context(watching_cuts(self._log, self._on_announced))
            on_request = functools.partial(self._on_request, leader, packer)
            for subject in (READERS_SUBJECT, WRITERS_SUBJECT, NODES_SUBJECT):
                stack.enter_context(self._log.subscription(subject, on_request))
            yield

    async def _keep_cutting(self, leader: Leader) -> None:
        while True:
            while (wait_s := leader.due_s() - self._now()) > 0:
                self._request_arrived.clear()
                await happens_within(self._request_arrived, wait_s)
            if not await self._cut(leader):
                return

    def _on_report(self, report: HealthReport) -> None:
        self._health.note(report, self._now())
        if self._health.is_known:
            self._knows_disks.set()

    def _on_growth(self, growth: Growth) -> None:
        self._health.note_growth(growth, self._now())

    def _on_announced(self, index: int, record: bytes) -> None:
        self._announced = index, record

    def _on_alarm(self, _: str) -> None:
        self._alarm_s = self._now()

    def _on_stored(
        self, leader: Leader, admission: Admission, location: Location, record: bytes
    ) -> None:
        self._log.stay()  # a move would lose the announcements and commits that are on their way
        batches, reach = unpack(record), self._outline.reach
        suspects = batches if reach(*batches) > GIANT_ARCS else []
        giants = {
            slot: self._outline.listed_rows(batch)
            for slot, batch in enumerate(suspects)
            if reach(batch) > GIANT_ARCS
        }
        times = enumerate(map(times_in, batches))
        latest = {slot: int(each.max()) for slot, each in times if len(each)}
        charges = admission.charges(location, batches)
        leader.note_stored(location, self._now(), charges, giants, latest)

    def _on_request(self, leader: Leader, packer: Packer, message: Message) -> None:
        request = decode_request(message.subject, message.body)
        if request is None or not is_inbox(message.reply):
            logger.debug("ignoring %d bytes that are not a request", len(message.body))
            return
        reply = ReplyTo(message.reply, nonce_of(message.body))
        if isinstance(request, InlineCommit):
            packer.take(reply, request)
        else:
            self._submit(leader, reply, request)

    def _submit(self, leader: Leader, reply: ReplyTo, request: Request) -> None:
        due_s = leader.due_s()
        leader.receive(reply, request, self._now())
        if leader.due_s() < due_s:
            self._request_arrived.set()

    async def _cut(self, leader: Leader) -> bool:
        """Append the next cut, and send its answers. False if something else got there first."""
        cut, answers = leader.propose(self._now())
        if not await self._append(cut):
            return False
        self._patience.note_cut(self._now())
        leader.confirm(cut, self._now())
        if (early := cut.early_round) and (early.end or early.start > cut.start):
            step, position = ("ends", early.end) if early.end else ("starts", early.start)
            about = early.batches, sorted(early.replicas), step, position
            logger.info("a round of %d giant batches, with replicas %s first, %s at %d", *about)
        for reply, answer in itertools.chain.from_iterable(itertools.starmap(unpacked, answers)):
            self._log.publish(reply.subject, encode_answer(answer, reply.nonce))
        return True

    async def _append(self, cut: OrderRecord) -> bool:
        """Try until the stream has a record at the cut's index, and say whether it is this cut.

        False also once this node is unfit to lead. The cut may then be stored, as after a crash.
        A confirmation is not enough, since the record may have been damaged on its way. Readers
        take such a one for garbage.
        """
        record = encode_cut(cut)
        while self._is_last_resort or not self._log.is_unfit(self._config.node):
            try:
                await self._make_sure_of_log()
                is_stored = await append_cut(self._log, cut.index, record, _APPEND_PATIENCE_S)
                if is_stored and self._announced == (cut.index, record):
                    return True
            except NoAnswer as error:
                logger.debug("appending cut %d again: %s", cut.index, error)
                continue
            try:  # the place may have been taken by an earlier attempt of our own
                if found := await read_cuts(self._log, cut.index, 1, _APPEND_PATIENCE_S):
                    return found[0] == cut  # no other term has its `term_id`
                await asyncio.sleep(RETRY_PAUSE_S / 3)
            except NoAnswer as error:
                logger.debug("cannot tell yet who has cut %d: %s", cut.index, error)
            except Trimmed:
                return False
        return False

    async def _make_sure_of_log(self) -> None:
        """Raises `RolledBack`, or `NoAnswer` if it cannot yet."""
        if self._now() - self._alarm_s < ALARM_LIFE_S:
            await asyncio.sleep(RETRY_PAUSE_S)
            raise NoAnswer("another node has found the log rolled back")
        if self._state.index and self._now() - self._patience.cut_s > _LONG_GAP_S:
            await confirm_cut(self._log, self._state.index, self._state.clock_ms)

    async def _keep_trimmed(self, admission: Admission) -> None:
        admission.trimmed_bytes = (await read_log_start(self._log)).stored_bytes
        holds, interval_s = Holds(), self._config.trim_interval_s
        # A worker that is absent has no hold, but may soon be back.
        grace = GracePeriod(grace_s := _TRIM_PATIENCE_INTERVALS * interval_s)
        replacements = ReplacementWatch(grace_s)

        def have_all_reached(position: int) -> bool:
            return admission.workers_at(position, self._now(), awaited) >= sum(awaited.values())

        while True:
            topology = await read_topology(Registry(self._log))
            # Before the holds, so that whoever has opened an earlier snapshot is heard.
            saved = await saved_positions(Registry(self._log))
            grace.note(safe := min(saved.values(), default=0), self._now())
            used = admission.used_share(self._state.stored_bytes)
            await give_up_candidates(self._log, topology, saved, used)
            # In a crowded log, a candidate that is behind has to start again from a snapshot.
            unheeded = {x.number for x in topology.replicas if x.name and used >= CROWDED_SHARE}
            replicas = topology.without("retiring").replicas
            awaited = {
                each.number: each.workers for each in replicas if each.number not in unheeded
            }
            answers = await gather_holds(self._log, interval_s)
            if replacements.is_overdue(topology, answers, self._now()):
                await abandon(Registry(self._log), topology)
            is_full = admission.why_full(self._state.stored_bytes)
            hopeless = admission.crash_looping if is_full else ()
            holds.note((each for each in answers if each.node not in hopeless), self._now())
            holds.forget(map(replica_reader, unheeded))
            if (released := grace.release(have_all_reached, self._now())) is None:
                continue
            try:
                log_start = await trim(self._log, self._state, holds.limit(min(safe, released)))
            except NoAnswer as error:
                logger.info("trimming is put off: %s", error)
            else:
                admission.trimmed_bytes = log_start.stored_bytes

    async def _give_up_unannounced(self, leader: Leader) -> None:
        """Or a record that only an earlier sequencer heard of stays until its shard stores more."""
        while True:
            offsets = await last_offsets(self._log)
            await asyncio.sleep(STORED_LIFE_S)
            for shard, offset in offsets.items():
                leader.give_up_unannounced(shard, offset)

    async def _keep_room(self) -> None:
        """While the disks are filling, ask for the snapshots that would free half of the log."""
        while True:
            await asyncio.sleep(self._config.trim_interval_s)
            start, state = await read_log_start(self._log), self._state
            if self._health.wants_snapshots(state.stored_bytes - start.stored_bytes):
                ask_for_snapshots(self._log, (start.position + state.position) // 2)

    async def _hear_clocks(self) -> None:
        """So that a successor can tell the age of the stamps that this one makes."""
        while True:
            self._source_clock.note(await read_clocks(self._log))
            await asyncio.sleep(_STAMP_INTERVAL_S)

    async def _import_bookmarks(self, leader: Leader) -> None:
        await import_bookmarks(self._log)
        leader.has_all_bookmarks = True

    async def _count_workers(self, admission: Admission) -> None:
        async for topology in watch_topology(Registry(self._log)):
            sets = topology.serving, *topology.candidates.values()
            serving, *admission.candidates = ({x.number: x.workers for x in each} for each in sets)
            admission.note_serving(serving)

    async def _count_restarts(self, admission: Admission) -> None:
        async for membership in watch_membership(Registry(self._log)):
            admission.note_members(membership.members, membership.revisions)


def served_tables(topology: Topology, described: Schema, first: str) -> ServedTables:
    names = {
        each.layout: tables_name(each.layout.schema_of(described)) for each in topology.readable
    }
    newest = topology.newest[0].layout
    return ServedTables(
        first=first,
        serving=names[topology.serving[0].layout],
        candidates=frozenset(names[each.layout] for each in topology.in_state("candidate")),
        joining_layout=None if newest in names else newest.number,
        next_layout=topology.next_layout,
    )


async def _upgrade(registry: Registry) -> None:
    """Its log node must keep running meanwhile, since the operator's word comes through that."""
    attempts = itertools.count(1)
    while True:
        try:
            return await upgrade_format(registry)
        except RemovalOrderUnknown as error:
            if next(attempts).bit_count() == 1:
                logger.warning("the upgrade waits for `graphtide up` or `init`: %s", error)
            await asyncio.sleep(_WORD_POLL_S)


async def _run(config: SequencerConfig) -> None:
    log = await connect(config.log_urls, config.token)
    await _upgrade(Registry(log))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(end_with_cluster(log))
        await Sequencer(log, config, await load_state(log)).run()


def main() -> None:
    """Run the sequencer that the file named on the command line describes."""
    config = read_config(SequencerConfig)
    keep_freed_memory()  # every record batch passes through, and would be given new pages each time
    log_as_json(config.node, "sequencer")
    run(config)


def run(config: SequencerConfig) -> None:
    """Never returns."""
    uvloop.run(_run(config))
