"""One seeded trial: a random model, stream and schedule of crashes, judged by the oracle.

Reads are checked after single steps, so also in the middle of windows and of recoveries.
"""

import random
from collections import Counter
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.intake import ANY_AMOUNT
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.ports import ROUTINE_STRIPES, Audit, Garbled
from graphtide.dataflow.serving.dump import Dump, Gathered
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.vertex_cut import Outdated, SplitList, are_among
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.model.program import Program
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.keep import Keep
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.updates import MAX_ID, Batch, Op, Updates, check
from graphtide_lab.checkers.oracle import Oracle, Reference
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.runners.simulator.following import FeedConsumer
from graphtide_lab.runners.simulator.foreign_rows import with_foreign_rows
from graphtide_lab.runners.simulator.models import random_model
from graphtide_lab.runners.simulator.replica import Deadlock, ImageInSteps, Replica, fine_pool
from graphtide_lab.runners.simulator.schemas import fit_to_schema, typed_ids
from graphtide_lab.runners.simulator.spelling import Spelling
from graphtide_lab.runners.simulator.times import with_times

_MOST_STEPS = 3_000_000
_MOST_PAGES = 1000
_MANY = 255
_CACHE_FRACTIONS = (1, 1, 1, 0.8, 0.5, 0.2, 0.05, 0)

# One that admits and keeps all, one that is soon full, one that evicts for debts, and the default.
CACHES = (CacheTuning(100, 0, 0), CacheTuning(0.01, 0, 0), CacheTuning(100, 0, 1), CacheTuning())


class Violation(Exception):
    """The dataflow broke a promise in a trial."""


@dataclass(frozen=True)
class Setup:
    """The shape of a trial. Hubs are tiny, so that they come and go in a small graph."""

    workers: int
    width: int
    depth: int
    vertices: int
    batches: int
    tuning: Tuning
    crashes: int
    has_flood: bool = False
    windows_per_batch: int = 1  # with more, a recovery as a rule ends before the next crash
    fatal_fraction: float = 0.7  # of the crashes; the others are pauses, which lose no state
    any_model: bool = False  # or else a GraphSAGE like the stand-in
    partitioner: Partitioner = UNKEYED
    unsplits: bool = False  # whether vertices also leave the split list
    cores: int = 1  # with more, real threads take part, and only the answers repeat exactly
    link_chunks: int | None = None  # the most that a link holds
    program: Program | None = None  # a model in place of those, with its own widths and depth
    keep: Keep | None = None  # of a model like the stand-in. A program has its own
    has_foreign_rows: bool = False  # of another model's tables. Not with a program
    clears: bool = False  # whether the stream has op 4, as it always does if edges have times
    shrinks: bool = False  # whether the memory for caches, and the time for dumps, keep changing
    text_types: tuple[int, ...] = ()  # whose ids are text, if there is one worker

    @staticmethod
    def draw(seed: int) -> "Setup":
        """The setup that belongs to a seed."""
        pick = random.Random(seed).choice
        setup = Setup(
            workers=pick((1, 2, 2, 3, 3, 4, 5, 8, 16)),
            width=pick((3, 16, 16, 20)),
            depth=pick((1, 2, 2, 2, 3)),
            vertices=pick((6, 40, 200)),
            batches=pick((8, 20)),
            tuning=Tuning(
                hub_order=pick((2, 3, 4)),
                dense_fraction=pick((0.0, 0.3, 2.0, 1e9, 1e9)),
            ),
            crashes=pick((0, 1, 3, 8)),
            has_flood=pick((False, False, True)),
            windows_per_batch=pick((1, 3)),
        )
        most_direct, giant_length = pick((2, 16)), pick((None, 16, 300))
        tuning = setup.tuning._replace(most_direct=most_direct, giant_length=giant_length)
        cores = pick((1, 1, 1, 2, 3)) if setup.workers <= 4 else 1
        link_chunks, cache = pick((None, 1)), pick(CACHES)
        tuning = tuning._replace(cache=cache)
        return replace(setup, tuning=tuning, cores=cores, link_chunks=link_chunks)


def churn(random: np.random.Generator, ids: Int64s, width: int, batches: int) -> list[Updates]:
    """A skewed stream that grows and shrinks by turns, with repeats, self loops and ties."""
    edges, stream = np.zeros((1, 3), np.int64), []
    for _ in range(batches):
        count = int(random.choice([0, 1, 5, len(ids), 3 * len(ids)]))
        mix = np.array([6, 2, 2, 0.2]) * random.choice([0.05, 1, 1], 4)
        op = random.choice(4, count, p=mix / mix.sum())
        ends = ids[(random.random((count, 2)) ** [1, 5] * len(ids)).astype(int)]
        rows = np.column_stack([random.permuted(ends, axis=1), random.choice([0, 1, 255], count)])
        edges = np.concatenate([edges, rows[op == Op.ADD_EDGE]])
        aimed = (op == Op.REMOVE_EDGE) & (random.random(count) < 0.9)
        rows[aimed] = edges[random.integers(len(edges), size=count)][aimed]
        features = random.standard_normal((count, width)) * random.choice([1, 1, 1, 1e-6, 2e3])
        features = features.round() if random.random() < 0.3 else features
        src, dst, kind = rows.T
        stream.append(Updates(op, src, dst, kind, features.clip(-1e4, 1e4).astype(np.float32)))
    return stream


def flood(random: np.random.Generator, ids: Int64s, width: int) -> list[Updates]:
    """Three pairs of vertices get hundreds of edges, part, and meet again.

    While they are apart, enough strangers come and go to bring on a sweep, which takes the mirrors
    of them all and the number of one.
    """
    src, dst = ids.reshape(2, 3)
    strangers = random.integers(MAX_ID, size=(2, 1000))
    comings_and_goings = np.repeat([Op.ADD_EDGE, Op.REMOVE_EDGE], 1000)

    def edges(op: Op, copies: int) -> Updates:
        ops = np.full(len(src) * copies, op)
        return Updates(ops, src.repeat(copies), dst.repeat(copies), 0 * ops)

    def features() -> Updates:
        rows = random.standard_normal((len(ids), width), np.float32)
        return Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=rows)

    return [
        features(),
        edges(Op.ADD_EDGE, _MANY + 5),
        edges(Op.REMOVE_EDGE, _MANY),
        features(),
        edges(Op.REMOVE_EDGE, 5),
        Updates(np.full(1, Op.REMOVE_VERTEX), src[:1]),
        Updates(
            comings_and_goings,
            np.tile(strangers[0], 2),
            np.tile(strangers[1], 2),
            0 * comings_and_goings,
        ),
        edges(Op.ADD_EDGE, 1),
    ]


def _draw_stream(random: np.random.Generator, setup: Setup) -> tuple[list[Updates], Int64s]:
    """A trial's batches, and the ids to read, some of which are never written."""
    ids = np.append(random.integers(MAX_ID, size=setup.vertices - 2), [0, MAX_ID])
    stream = churn(random, random.permutation(ids), setup.width, setup.batches)
    ids = np.append(ids, random.integers(MAX_ID, size=4))
    if setup.has_flood:
        flooded = random.integers(MAX_ID, size=6)
        batches = flood(random, flooded, setup.width)
        places = np.sort(random.integers(len(stream) + 1, size=len(batches)))
        for inserted, (place, updates) in enumerate(zip(places, batches, strict=True)):
            stream.insert(place + inserted, updates)
        ids = np.append(ids, flooded)
    return stream, ids


class _Script(NamedTuple):
    """What a trial runs, and what it must then read."""

    model: Model
    batches: list[Batch]
    ids: Int64s
    references: list[Reference]  # by position
    clocks: list[int]  # likewise


def _timed(
    random: np.random.Generator, stream: list[Updates], model: Model, setup: Setup
) -> tuple[list[Updates], list[int]]:
    if setup.clears or model.schema.has_times:
        return with_times(random, stream, model.schema)
    return stream, [0] * len(stream)


def _script_for_plain(seed: int, setup: Setup) -> _Script:
    shape, random = (setup.width, seed, setup.depth), np.random.default_rng(seed)
    model_bytes = random_model(*shape) if setup.any_model else stand_in(*shape, setup.keep)
    model, (stream, ids) = load_model(model_bytes), _draw_stream(random, setup)
    stream, clocks = _timed(random, stream, model, setup)
    batches = [check(updates, model.schema) for updates in stream]
    if setup.has_foreign_rows:
        batches = with_foreign_rows(random, stream, model.schema)
    oracle = Oracle(model_bytes, stand_in=setup.depth == 2 and not setup.any_model)
    references = [oracle.reference(ids)]
    for updates, clock in zip(stream, clocks, strict=True):
        oracle.apply(updates, clock)
        references.append(oracle.reference(ids))
    return _Script(model, batches, ids, references, [0, *clocks])


def _script_for_program(seed: int, setup: Setup, program: Program) -> _Script:
    model, random = load_model(save_program(program)), np.random.default_rng(seed)
    stream, ids = _draw_stream(random, replace(setup, width=model.schema.width))
    stream, clocks = _timed(random, fit_to_schema(random, stream, model.schema), model, setup)
    batches = [check(each, model.schema) for each in stream]
    oracle, ids = ProgramOracle(program), typed_ids(ids, model.schema)
    references = [oracle.reference(ids)]
    for batch, clock in zip(batches, clocks, strict=True):
        oracle.apply(batch, clock)
        references.append(oracle.reference(ids))
    return _Script(model, batches, ids, references, [0, *clocks])


class _Spelled(Gathered):
    """It keeps the oracle's ids, since a worker's may go to others once the dump has ended."""

    def __init__(self, worker: Worker, spelling: Spelling) -> None:
        super().__init__(worker.reader.width)
        self._graph, self._spelling = worker.graph, spelling

    def __call__(self, ids: Int64s, embeddings: Float32s) -> None:
        super().__call__(self._spelling.integers(self._graph, ids), embeddings)


class Trial:
    """Raises `Violation` from `run` if any read is wrong, goes backwards, or never catches up."""

    def __init__(self, seed: int, setup: Setup) -> None:
        self._seed, self._setup, self._chance = seed, setup, random.Random(~seed)
        model, batches, self._ids, self._references, clocks = (
            _script_for_program(seed, setup, setup.program)
            if setup.program
            else _script_for_plain(seed, setup)
        )
        model = model._replace(schema=model.schema._replace(text_types=setup.text_types))
        self._spelling = Spelling(seed, model.schema, self._ids, batches)
        self._model, self._unsent = model, batches[::-1]
        self._owners = setup.partitioner.owners(self._ids, setup.workers)
        # A memo with room for every row would hide what is folded in the middle of a window.
        tuning = setup.tuning._replace(memo_bytes=256, hash_key=seed)
        machines = setup.cores, setup.link_chunks, self._new_pool
        self.replica = Replica(model, setup.workers, seed, tuning, setup.partitioner, *machines)
        self.replica.log.clocks = clocks if model.schema.has_times else []
        self._images: list[list[Snapshot | None]] = [[None] for _ in range(setup.workers)]
        self._copies: dict[Worker, ImageInSteps] = {}
        self._dumps: dict[Worker, Dump] = {}
        self._chores = random.Random(seed + 0.5)  # apart, so that they leave the schedule alone
        self._memory = random.Random(seed + 0.75)  # likewise
        followed = setup.workers, setup.partitioner, self._spelling, self._ids, self._references
        self._consumer = FeedConsumer(seed, model, *followed)
        self._split_list = SplitList()
        self._marked_by = (0, 0)  # an edit of that list, and the log's end just after it
        self._seen: dict[Worker, int] = {}
        self.steps = 0
        self.events: Counter[str] = Counter()

    def run(self, crash_steps: set[int] | None = None) -> None:
        """Run to the end, with crashes at the given steps, or else at random ones."""
        window_steps = 12 * self._setup.workers**2
        batch_steps = window_steps * self._setup.windows_per_batch
        if crash_steps is None:
            steps = range(batch_steps * self._setup.batches)
            crash_steps = set(self._chance.sample(steps, self._setup.crashes))
        while self._unsent or not self.replica.is_quiet or self.replica.stopped:
            if self.steps in crash_steps:
                victim = self._chance.randrange(self._setup.workers)
                self.replica.stopped[victim] = self._chance.random() < 0.5
            if self._chance.random() < 1 / batch_steps:
                self._append()
            if self.replica.stopped and self._chance.random() < 3 / window_steps:
                self._recover()
            self._step()
            self.steps += 1
            if self.steps > _MOST_STEPS:
                raise Violation("the replica stopped making progress")
        for worker in self.replica.workers:
            self._check(worker)
        self._finish_feed()

    def run_and_count(self) -> Counter[str]:
        """As `run`. Returns how often each thing happened."""
        try:
            self.run()
        except Exception as error:
            error.add_note(f"in the trial of seed {self._seed}, at step {self.steps}")
            raise
        for worker in self.replica.workers:
            counters = worker.counters
            self.events.update(
                windows=counters.windows,
                deltas=counters.deltas,
                dense_passes=counters.dense_passes,
                segments_repaired=counters.segments_repaired,
                resumptions=counters.resumptions,
                expired_edges=counters.expired_edges,
                split=len(worker.graph.split_owned),
                audits=len(worker.audits),
            )
        return self.events

    def _new_pool(self, cores: int) -> Pool:
        return fine_pool(cores)

    def _is_read(self, worker: Worker) -> Bools:
        """Which of the ids a client asks this worker for."""
        are_owned: Bools = self._owners == worker.index
        return are_owned

    def _step(self) -> None:
        try:
            self._observe(self.replica.step())
        except Outdated as error:
            if not self._split_list.edits:  # so no vertex has even begun to leave the list
                raise Violation(f"a worker gave up a graph that lacks nothing: {error}") from error
            self.events["outdated graphs"] += 1
            index = self.replica.stepping
            self._restart(index)
        except Deadlock as error:
            raise Violation(f"a deadlock: {error}") from error
        except Garbled as error:  # a real replica would recover, but nothing here is damaged
            raise Violation(f"a worker refused what a peer sent: {error}") from error

    def _append(self) -> None:
        log = self.replica.log
        if self._unsent:
            log.batches.append(self._spelling.batch(self._unsent.pop()))
            if self._chance.random() < 0.2:
                stripes = self._chance.choice((1, 3))
                mark = Audit(len(log.batches), self._chance.randrange(stripes), stripes)
                is_routine = stripes > 1 and self._chores.random() < 0.5
                log.marks.append(mark._replace(stripes=ROUTINE_STRIPES) if is_routine else mark)

    def _recover(self) -> None:
        """Each stopped worker was either only paused, or comes back from any older snapshot."""
        for index in sorted(self.replica.stopped):
            is_lost = self._chance.random() < self._setup.fatal_fraction
            self.events["crashes" if is_lost else "pauses"] += 1
            if is_lost:
                self._restart(index)
        self.replica.new_epoch()

    def _restart(self, index: int) -> None:
        """Under the split list of its snapshot or, as a node does, under the current one."""
        start = self._chance.choice(self._images[index])
        if isinstance(start, Snapshot) and self.steps % 2:
            start = start.under(self._split_list)
        self.replica.replace(index, start)

    def _observe(self, worker: Worker) -> None:
        is_news = worker.published not in (None, self._seen.get(worker))
        if is_news or self._chance.random() < 0.3 / self._setup.workers:
            self._check(worker)
        if is_news and self._chance.random() < (0.8 if self._setup.unsplits else 0.3):
            self._take_image(worker)
        elif is_news and worker in self._copies:
            self._advance_copy(worker)
        if is_news and self._setup.shrinks and self._memory.random() < 0.3:
            self._resize_caches(worker)
        if is_news and not worker.recovering:
            self._advance_dump(worker)
            self._consumer.visit(worker)
        if self._setup.tuning.giant_length and self._chance.random() < 0.1 / self._setup.workers**2:
            self._extend_split_list(worker)
        if self._setup.unsplits and self._chores.random() < 0.05 / self._setup.workers**2:
            self._shorten_split_list(worker)

    def _finish_feed(self) -> None:
        consumer, end = self._consumer, len(self.replica.log.batches)
        for _ in range(_MOST_PAGES):
            for worker in self.replica.workers:
                consumer.take_page(worker, ANY_AMOUNT)
            if consumer.through == end:
                break
        if consumer.problem or consumer.through < end:
            raise Violation(consumer.problem or "the feed never caught up")
        self.events += consumer.events

    def _resize_caches(self, worker: Worker) -> None:
        fraction = self._memory.choice(_CACHE_FRACTIONS)
        worker.budget = worker.budget._replace(cache_fraction=fraction)
        caches = (layer.cache for layer in worker.layers)
        self.events["shrunk caches"] += sum(
            0 < fraction * c.full_size < len(c.members) for c in caches
        )

    def _take_image(self, worker: Worker) -> None:
        """All at once, or in slices between the next windows."""
        if worker.exact_position is None:
            return
        if worker.published is None or worker in self._copies or self._chores.random() < 0.7:
            self._save(worker.index, worker.image())
        else:
            self._copies[worker] = ImageInSteps(worker)

    def _advance_copy(self, worker: Worker) -> None:
        for _ in range(self._chores.choice((1, 100))):
            if image := self._copies[worker].advance():
                self._save(worker.index, image)
                self.events["images in slices"] += 1
                del self._copies[worker]
                return

    def _advance_dump(self, worker: Worker) -> None:
        """Now and then one begins, and outlasts a few windows. It holds up sweeps meanwhile."""
        if worker not in self._dumps:
            if worker.position % 7 == 3 and worker.exact_position is not None:
                self._dumps[worker] = worker.begin_dump(_Spelled(worker, self._spelling))
            return
        if not self._dumps[worker].has_ended and worker.position % 3 == 0:
            is_short = self._setup.shrinks and self._memory.random() < 0.3
            worker.publisher.advance_dump(100 if is_short else ANY_AMOUNT)
        if self._dumps[worker].has_ended and (dump := self._dumps.pop(worker)).is_whole:
            places = {vertex: place for place, vertex in enumerate(self._ids.tolist())}
            assert isinstance(dump.sink, Gathered)
            ids, embeddings = dump.sink.whole()
            known, reference = are_among(ids, self._ids), self._references[dump.position]
            answers = reference.embeddings.copy()
            answers[[places[each] for each in ids[known].tolist()]] = embeddings[known]
            if reference.wrong(answers).any():
                raise Violation(f"a dump is wrong at position {dump.position}")
            self.events["dumps"] += 1

    def _extend_split_list(self, worker: Worker) -> None:
        """With what a worker wants, or as another replica might. That worker alone is told."""
        wanted = worker.vertex_cuts.wanted.tolist()
        if self._chance.random() < 0.1:
            wanted.append(int(self._chance.choice(self._ids)))
        ids = np.array(list(dict.fromkeys(wanted)), np.int64)
        self._split_list = self._split_list.with_vertices(ids)
        worker.vertex_cuts.learn(self._split_list.pack())

    def _shorten_split_list(self, worker: Worker) -> None:
        """The next step of what nodes do in the registry, for any vertices. Often none is told."""
        listed, (edits, position) = self._split_list, self._marked_by
        if len(listed.leaving) == 0:
            listed = listed.with_leaving(
                listed.ids[[self._chores.random() < 0.5 for _ in listed.ids]]
            )
        elif edits != listed.edits:
            self._marked_by = listed.edits, len(self.replica.log.batches)
        else:
            later = [
                [it for it in images if isinstance(it, Snapshot) and it.position > position]
                for images in self._images
            ]
            if all(later):
                self._images = [list(images) for images in later]
                self.events["unsplit"] += len(listed.leaving)
                listed = listed.without_leaving()
        self._split_list = listed
        if self._chores.random() < 0.5:
            worker.vertex_cuts.learn(listed.pack())

    def _save(self, index: int, image: Snapshot) -> None:
        if image.may_be_saved(self._split_list):
            self._images[index].append(image)

    def _judge(self, position: int, asked: Bools, embeddings: Float32s) -> None:
        answers = self._references[position].embeddings.copy()
        answers[asked] = embeddings
        if (wrong := self._references[position].wrong(answers)).any():
            raise Violation(f"ids {self._ids[wrong]} are wrong at position {position}")

    def _check(self, worker: Worker) -> None:
        asked = self._is_read(worker)
        with worker.memory.withdrawing:  # or a helper thread might give up the view in between
            if worker.published is None:
                return
            position, embeddings = worker.read(self._spelling.rows(self._ids[asked]))
        self._judge(position, asked, embeddings)
        if (clocks := self.replica.log.clocks) and worker.reader.clock != clocks[position]:
            raise Violation(f"worker {worker.index} has a wrong clock at position {position}")
        if position < self._seen.get(worker, 0):
            raise Violation(f"worker {worker.index} went back to position {position}")
        if any(report.has_findings for report in worker.audits):
            raise Violation(f"an audit found wrong state: {worker.audits}")
        self._seen[worker] = position
        self.events["reads"] += 1
        self.events["reads amid collisions"] += len(worker.graph.names.collisions.ids) > 0


def run_trial(
    seed: int, any_model: bool = False, program: Program | None = None, keep: Keep | None = None
) -> Counter[str]:
    """Run the trial that belongs to a seed, and count what happened in it."""
    setup = replace(Setup.draw(seed), any_model=any_model, program=program, keep=keep, shrinks=True)
    return Trial(seed, setup).run_and_count()
