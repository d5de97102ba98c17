"""What rows must be: the saved batches replayed, and each row computed from scratch in float64."""

import multiprocessing
import os
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit

from checks.promises.graph import Graph
from checks.promises.record import Record
from checks.promises.workload import Batch, Workload


class Question(NamedTuple):
    batches: int  # how many of the saved ones count
    model: str
    vertices: np.ndarray


class Ending(NamedTuple):
    """The graph after the last batch."""

    edges: np.ndarray
    features: np.ndarray
    live: np.ndarray
    arcs: np.ndarray  # [2, n]: senders and receivers of those that count


def answers(record: Record, questions: list[Question]) -> list[np.ndarray]:
    """Each process replays every batch, and answers its share of the questions."""
    order = sorted(range(len(questions)), key=lambda index: questions[index].batches)
    processes = min(len(os.sched_getaffinity(0)), 12, 1 + len(order) // 100)
    shares = [order[first::processes] for first in range(processes)]
    common = record.workload, record.saved, record.weights
    os.environ["MALLOC_TOP_PAD_"] = str(1 << 29)  # or each array is mapped afresh
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        rows = pool.starmap(_answer, [(*common, [questions[i] for i in each]) for each in shares])
    by_index = {
        i: r for s, some in zip(shares, rows, strict=True) for i, r in zip(s, some, strict=True)
    }
    return [by_index[index] for index in range(len(questions))]


def ending(record: Record) -> Ending:
    (graph,) = _replay(record.workload, record.saved, [len(record.saved)])
    everyone = np.arange(record.workload.count)
    senders, starts = graph.senders(everyone)
    arcs = np.stack([senders, everyone.repeat(np.diff(starts))])
    return Ending(graph.edges(), graph.features, graph.live(), arcs)


def _replay(
    workload: Workload, saved: list[tuple[int, Batch]], counts: list[int]
) -> Iterator[Graph]:
    graph, applied = Graph(workload), 0
    for count in counts:
        for _, batch in saved[applied:count]:
            graph.apply(workload.columns(batch))
        applied = count
        yield graph


def _answer(
    workload: Workload, saved: list[tuple[int, Batch]], weights: dict, questions: list[Question]
) -> list[np.ndarray]:
    layer = _gat if workload.configuration.architecture == "gat" else _sage
    graphs = _replay(workload, saved, [each.batches for each in questions])
    return [
        _embed(graph, layer, weights[question.model], question.vertices)
        for graph, question in zip(graphs, questions, strict=True)
    ]


def _embed(graph: Graph, layer, weights: dict, vertices: np.ndarray) -> np.ndarray:
    senders, starts = graph.senders(vertices)
    needed, places = _distinct(vertices, senders, len(graph.features))
    hidden = layer(weights, "convs.0", graph.features, needed, *graph.senders(needed)).clip(0)
    return layer(weights, "convs.1", hidden, places[vertices], places[senders], starts)


def _distinct(some: np.ndarray, others: np.ndarray, count: int) -> tuple[np.ndarray, np.ndarray]:
    is_used, places = np.zeros(count, bool), np.empty(count, np.int64)
    is_used[some] = is_used[others] = True
    used = np.flatnonzero(is_used)
    places[used] = np.arange(len(used))
    return used, places


def _sage(weights, name, rows, receivers, senders, starts) -> np.ndarray:
    own = rows[receivers] @ weights[f"{name}.lin_r.weight"].T + weights[f"{name}.lin_l.bias"]
    return own + _mean_and_max(rows, senders, starts) @ weights[f"{name}.lin_l.weight"].T


def _gat(weights, name, rows, receivers, senders, starts) -> np.ndarray:
    used, places = _distinct(receivers, senders, len(rows))
    as_sender, as_receiver = weights[f"{name}.att_src"][0], weights[f"{name}.att_dst"][0]
    values = (rows[used] @ weights[f"{name}.lin.weight"].T).reshape(-1, *as_sender.shape)
    scores = [np.einsum("nhw,hw->nh", values, each) for each in (as_sender, as_receiver)]
    heads = _attend(values, *scores, places[receivers], places[senders], starts)
    joined = heads.reshape(len(heads), -1) if name == "convs.0" else heads.mean(axis=1)
    return joined + weights[f"{name}.bias"]


@njit(cache=True)
def _mean_and_max(rows, senders, starts):
    width = rows.shape[1]
    result = np.zeros((len(starts) - 1, 2 * width))
    for index in range(len(result)):
        count = starts[index + 1] - starts[index]
        if count:
            total, most = np.zeros(width), np.full(width, -np.inf)
            for sender in senders[starts[index] : starts[index + 1]]:
                for column in range(width):
                    total[column] += rows[sender, column]
                    most[column] = max(most[column], rows[sender, column])
            result[index, :width], result[index, width:] = total / count, most
    return result


@njit(cache=True)
def _attend(values, as_sender, as_receiver, receivers, senders, starts):
    """Each vertex has exactly one loop. Scores are small, so no maximum is subtracted."""
    result = np.zeros((len(receivers), *values.shape[1:]))
    for index, receiver in enumerate(receivers):
        some = senders[starts[index] : starts[index + 1]]
        totals = np.zeros((values.shape[1], 1))
        for sender in np.append(some[some != receiver], receiver):
            for head in range(values.shape[1]):
                score = as_sender[sender, head] + as_receiver[receiver, head]
                weight = np.exp(max(score, 0.2 * score))
                totals[head, 0] += weight
                for column in range(values.shape[2]):
                    result[index, head, column] += weight * values[sender, head, column]
        result[index] /= totals
    return result
