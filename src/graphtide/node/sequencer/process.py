"""The sequencer process: a standby that follows the cuts, and takes over when they stop.

Each cut is appended on condition that it is the next record of the order stream. That one rule is
the whole fence: there are no leases, and taking over too early costs only time. The decisions are
in `graphtide.log.sequencing.term`; this module gives them sockets and a clock.
"""

import asyncio
import contextlib
import functools
import logging
import random

import msgspec
import uvloop

from graphtide.log.bookmarks import import_bookmarks
from graphtide.log.connection import RETRY_PAUSE_S, Log, NoAnswer, connect, happens_within
from graphtide.log.cuts import CUT_KEY, CutReader, Trimmed, read_cuts, read_horizon
from graphtide.log.garbage import GarbageCollector
from graphtide.log.health import LogHealth, watching_reports
from graphtide.log.lineup import read_lineup, watch_lineup
from graphtide.log.link import Message
from graphtide.log.messages import NODES_SUBJECT, WRITERS_SUBJECT, Cut, decode_request, encode_cut
from graphtide.log.parcels import additions_in, announced_location
from graphtide.log.registry import Registry, check_format, watch_membership
from graphtide.log.sequencing.admission import Admission
from graphtide.log.sequencing.checkpoints import load_ledger
from graphtide.log.sequencing.ledger import Ledger
from graphtide.log.sequencing.term import Term
from graphtide.log.sequencing.trimming import trim
from graphtide.log.snapshots.catalogue import safe_position
from graphtide.log.streams import ORDER, SHARDS, Conflict
from graphtide.node.logs import log_as_json
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.node.startup import read_config
from graphtide.node.tuning import keep_freed_memory

TAKEOVER_S = (0.45, 0.65)  # of silence; drawn at random, so that standbys seldom collide

_HANDOVER_S = (0.15, 0.25)  # instead, after a cut from a node that is unfit to lead
_LAST_RESORT_S = 1.0  # more, before such a node takes over
_TRIM_PATIENCE_INTERVALS = 20  # that trimming waits for workers who are absent or behind
_REPLY_PREFIXES = "_INBOX.", "_R_."  # the second leads to another account
_APPEND_PATIENCE_S = 0.2

logger = logging.getLogger(__name__)


class Sequencer:
    """Alternates between standing by and leading."""

    def __init__(self, log: Log, config: SequencerConfig, ledger: Ledger) -> None:
        self._log = log
        self._config = config
        self._ledger = ledger
        self._now = asyncio.get_running_loop().time
        self._request_arrived = asyncio.Event()
        self._health = LogHealth()
        self._is_last_resort = False  # its node was already unfit when it took over

    async def run(self) -> None:
        """Never returns."""
        with watching_reports(self._log, lambda report: self._health.note(report, self._now())):
            while True:
                try:
                    await self._stand_by()
                    await self._lead()
                except Trimmed as error:
                    logger.info("%s: loading a checkpoint", error)
                    self._ledger = await load_ledger(self._log)

    async def _stand_by(self) -> None:
        """Keep the ledger up to date, until cuts have stopped coming."""
        takeover_s, handover_s = random.uniform(*TAKEOVER_S), random.uniform(*_HANDOVER_S)
        heard_s, leader = self._now(), ""

        def patience_s() -> float:
            if self._is_unfit(self._config.node):
                return takeover_s + _LAST_RESORT_S
            return handover_s if self._is_unfit(leader) else takeover_s

        with CutReader(self._log, self._ledger.index + 1).listening() as reader:
            while self._now() - heard_s < patience_s():
                for cut in await reader.read():
                    self._ledger.apply(cut)
                    if cut:
                        heard_s, leader = self._now(), cut.sequencer

    def _is_unfit(self, node: str) -> bool:
        return self._health.is_unfit(node, self._now())

    async def _lead(self) -> None:
        """Claim the next cut, and if that succeeds, serve until another sequencer does the same."""
        config = self._config
        self._is_last_resort = self._is_unfit(config.node)
        admission = Admission(config.max_log_bytes, self._health)
        term = Term(config.node, self._ledger, admission, config.audit_interval_s, self._now())
        if not await self._cut(term):
            return
        logger.info("active from cut %d, position %d", self._ledger.index, self._ledger.position)
        async with asyncio.TaskGroup() as tasks:
            chores = [
                tasks.create_task(self._keep_trimmed(admission)),
                tasks.create_task(self._count_workers(admission)),
                tasks.create_task(self._import_bookmarks(term)),
                tasks.create_task(GarbageCollector(Registry(self._log)).run()),
                tasks.create_task(self._count_restarts(admission)),
            ]
            await self._serve(term)
            for chore in chores:
                chore.cancel()
        logger.info("standing by after cut %d", self._ledger.index)

    async def _serve(self, term: Term) -> None:
        """Until it is fenced, or its node becomes unfit to lead."""
        with contextlib.ExitStack() as stack:
            for index, shard in enumerate(SHARDS):
                on_stored = functools.partial(self._on_stored, term, index)
                stack.enter_context(self._log.subscription(shard.announcements, on_stored))
            on_request = functools.partial(self._on_request, term)
            for subject in (WRITERS_SUBJECT, NODES_SUBJECT):
                stack.enter_context(self._log.subscription(subject, on_request))
            while True:
                while (wait_s := term.due_s() - self._now()) > 0:
                    self._request_arrived.clear()
                    await happens_within(self._request_arrived, wait_s)
                if not await self._cut(term):
                    return

    def _on_stored(self, term: Term, shard: int, announcement: Message) -> None:
        location = announced_location(shard, announcement)
        term.note_stored(location, self._now(), additions_in(announcement.body))

    def _on_request(self, term: Term, message: Message) -> None:
        request = decode_request(message.subject, message.body)
        if request is None or not message.reply.startswith(_REPLY_PREFIXES):
            logger.debug("ignoring %d bytes that are not a request", len(message.body))
            return
        due_s = term.due_s()
        term.receive(message.reply, request, self._now())
        if term.due_s() < due_s:
            self._request_arrived.set()

    async def _cut(self, term: Term) -> bool:
        """Append the next cut, and send its answers. False if something else got there first."""
        cut, answers = term.propose(self._now())
        if not await self._append(cut):
            return False
        term.confirm(cut, self._now())
        for reply, answer in answers:
            self._log.publish(reply, msgspec.msgpack.encode(answer))
        return True

    async def _append(self, cut: Cut) -> bool:
        """Try until the stream has a record at the cut's index, and say whether it is this cut.

        False also once this node is unfit to lead. The cut may then be stored, as after a crash.
        """
        record = encode_cut(cut)
        condition = {"Nats-Expected-Last-Sequence": str(cut.index - 1)}

        while self._is_last_resort or not self._is_unfit(self._config.node):
            try:
                await ORDER.append(self._log, CUT_KEY, record, condition, _APPEND_PATIENCE_S)
            except NoAnswer as error:
                logger.debug("appending cut %d again: %s", cut.index, error)
            except Conflict:  # perhaps with an earlier attempt of our own
                try:
                    if found := await read_cuts(self._log, cut.index, 1, _APPEND_PATIENCE_S):
                        return found[0] == cut  # no other term has its `term_id`
                    await asyncio.sleep(RETRY_PAUSE_S / 3)
                except NoAnswer as error:
                    logger.debug("cannot tell yet who has cut %d: %s", cut.index, error)
                except Trimmed:
                    return False
            else:
                return True
        return False

    async def _keep_trimmed(self, admission: Admission) -> None:
        admission.trimmed_bytes = (await read_horizon(self._log)).stored_bytes
        while True:
            seats = len((await read_lineup(Registry(self._log))).seats())
            safe = await safe_position(Registry(self._log))
            # One replica's snapshots would otherwise keep overtaking the other's recovery.
            for _ in range(_TRIM_PATIENCE_INTERVALS):
                await asyncio.sleep(self._config.trim_interval_s)
                if admission.workers_at(safe, self._now()) >= seats:
                    break
            try:
                horizon = await trim(self._log, self._ledger, safe)
            except NoAnswer as error:
                logger.info("trimming is put off: %s", error)
            else:
                admission.trimmed_bytes = horizon.stored_bytes

    async def _import_bookmarks(self, term: Term) -> None:
        await import_bookmarks(self._log)
        term.has_all_bookmarks = True

    async def _count_workers(self, admission: Admission) -> None:
        async for lineup in watch_lineup(Registry(self._log)):
            admission.note_serving({replica.number: replica.workers for replica in lineup.serving})

    async def _count_restarts(self, admission: Admission) -> None:
        async for membership in watch_membership(Registry(self._log)):
            admission.note_members(membership.members)


async def _run(config: SequencerConfig) -> None:
    log = await connect(config.log_urls, config.token)
    await check_format(Registry(log))
    await Sequencer(log, config, await load_ledger(log)).run()


def main() -> None:
    """Run the sequencer that the file named on the command line describes."""
    config = read_config(SequencerConfig)
    log_as_json(config.node, "sequencer")
    keep_freed_memory()  # every parcel passes through, and would be given new pages each time
    uvloop.run(_run(config))
