"""What the first sequencer of a release does to an older description."""

import asyncio

import msgspec
import pytest

from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import (
    DESCRIPTION_KEY,
    Description,
    Founding,
    Loaded,
    prepare_upgrade,
    read_description,
    upgrade_format,
)
from graphtide.metadata.storage import Stores
from graphtide.metadata.topology import Design, Topology, change_topology, store_model
from graphtide.model.files import read_program, save_program, stand_in
from graphtide.protocol.compatibility import as_loaded
from graphtide.protocol.conventions import IN_EITHER_ORDER
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from tests.log.helpers import record
from tests.log.rig import LogCluster
from tests.protocol.schemas import TYPED


def test_undirected_edges_are_found_in_either_order_only_after_what_format_7_wrote(tmp_path):
    async def scenario(cluster):
        async with asyncio.timeout(60), cluster.connected() as log:
            registry, writer = Registry(log), LogWriter(log)
            positions = [await writer.write(record(label), None, None, 60) for label in range(3)]
            old = Description(schema=TYPED, storage=Stores(), format=7)
            await registry.put(DESCRIPTION_KEY, msgspec.json.encode(old))
            await upgrade_format(registry)
            later = await writer.write(record(3), None, None, 60)
            await upgrade_format(registry)
            schema = (await read_description(registry)).schema
            assert schema.undirected_kinds == (0,)
            assert positions[-1] <= schema.undirected_after < later

    with LogCluster(tmp_path) as cluster:
        asyncio.run(scenario(cluster))


def upgraded_after_a_rollout(folder, old, of_model, of_layout=()):
    """The schema of a cluster in which a model with these conventions had taken over."""
    model = save_program(msgspec.structs.replace(read_program(stand_in()), conventions=of_model))

    async def scenario(cluster):
        async with asyncio.timeout(60), cluster.connected() as log:
            registry = Registry(log)
            name = await store_model(registry, model)
            design = Design(1, 1, name, 16, tables=len(of_layout), conventions=of_layout)
            loaded = Topology().with_load_begun().with_first_replicas(Design(1, 1, "first", 16), 0)
            joined = loaded.with_successors(design)
            await change_topology(registry, lambda _: joined.handed_over(joined.newest))
            await registry.put(DESCRIPTION_KEY, msgspec.json.encode(old))
            await upgrade_format(registry)
            return (await read_description(registry)).schema

    with LogCluster(folder, sequencers=False) as cluster:
        return asyncio.run(scenario(cluster))


def test_the_tables_are_those_of_the_model_that_format_7_last_rolled_out(tmp_path):
    first, last = ((("tables", f"those with the digest {n:016}"),) for n in (1, 2))
    old = Description(schema=Schema(16, conventions=first), storage=Stores(), format=7)
    assert upgraded_after_a_rollout(tmp_path, old, last).conventions == last


def test_removals_are_those_of_the_undirected_model_that_format_10_rolled_out(tmp_path):
    founding = Founding(1, 1, loaded=Loaded(6, 6))
    old = Description(schema=Schema(16), storage=Stores(), format=10, founding=founding)
    schema = upgraded_after_a_rollout(tmp_path, old, (("edges", "undirected"),))
    assert schema.undirected_kinds == tuple(range(256))


SAVED = (("edges", "undirected"), ("features", "16 of x"), ("kinds of edge", "left out"))


def upgraded(folder, recorded, founding, *words, log_format=10):
    """The schema, after an attempt without the operator's word for each that is given."""
    schema = Schema(16, conventions=recorded)
    old = Description(schema=schema, storage=Stores(), format=log_format, founding=founding)

    async def scenario(cluster):
        async with asyncio.timeout(60), cluster.connected() as log:
            registry = Registry(log)
            design = Design(1, 1, await store_model(registry, stand_in()), 16)
            loaded = Topology().with_load_begun().with_first_replicas(design, 0)
            await change_topology(registry, lambda _: loaded)
            await registry.put(DESCRIPTION_KEY, msgspec.json.encode(old))
            for word in words:
                for attempt in upgrade_format(registry), prepare_upgrade(registry, None):
                    with pytest.raises(InvalidInput, match="--removals either-order"):
                        await attempt
                await prepare_upgrade(registry, word)
            await prepare_upgrade(registry, None)
            await upgrade_format(registry)
            return (await read_description(registry)).schema

    with LogCluster(folder, sequencers=False) as cluster:
        return asyncio.run(scenario(cluster))


@pytest.mark.parametrize(
    ("recorded", "is_restored", "edge_rows", "kinds"),
    [
        (SAVED, False, 6, 256),
        (SAVED[:1], False, 6, 0),
        pytest.param(SAVED[:2], False, 0, 0, id="saved without edges"),
        (SAVED, True, 6, 256),
    ],
)
def test_removals_are_those_of_the_saved_graph_that_format_10_loaded(
    tmp_path, recorded, is_restored, edge_rows, kinds
):
    founding = Founding(1, 1, is_restored=is_restored, loaded=Loaded(6, edge_rows))
    assert len(upgraded(tmp_path, recorded, founding).undirected_kinds) == kinds


WORDS = pytest.mark.parametrize(("word", "kinds"), [("either-order", 256), ("as-written", 0)])


@WORDS
@pytest.mark.parametrize(("log_format", "is_restored"), [(10, False), (14, True)])
def test_a_graph_in_doubt_is_upgraded_only_on_the_operators_word(
    tmp_path, word, kinds, log_format, is_restored
):
    founding = Founding(1, 1, is_restored=is_restored, loaded=Loaded(6, 6))
    schema = upgraded(tmp_path, SAVED[:2], founding, word, log_format=log_format)
    restored = as_loaded(Schema(16), schema.conventions, is_backup=True)
    assert len(schema.undirected_kinds) == len(restored.undirected_kinds) == kinds


@WORDS
def test_a_backup_in_doubt_is_restored_only_on_the_operators_word(word, kinds):
    with pytest.raises(InvalidInput, match="--removals either-order"):
        as_loaded(Schema(16), SAVED[:2], is_backup=True)
    schema = as_loaded(Schema(16), SAVED[:2], word, is_backup=True)
    again = as_loaded(Schema(16), schema.conventions, is_backup=True)
    assert len(schema.undirected_kinds) == len(again.undirected_kinds) == kinds


def test_no_other_backup_needs_a_word_and_a_wrong_one_is_refused():
    assert as_loaded(Schema(16), SAVED, is_backup=True).undirected_kinds == tuple(range(256))
    without_edges = as_loaded(Schema(16, conventions=SAVED[:1]), SAVED[1:2], is_backup=False)
    for recorded in SAVED[:1], without_edges.conventions:
        assert as_loaded(Schema(16), recorded, is_backup=True).undirected_kinds == ()
    with pytest.raises(InvalidInput, match="known to be either-order"):
        as_loaded(Schema(16), SAVED, "as-written", is_backup=True)


def test_removals_that_a_rollout_has_made_undirected_stay_so_before_the_upgrade(tmp_path):
    founding = Founding(1, 1, is_restored=True, loaded=Loaded(6, 6))
    schema = Schema(16, conventions=SAVED)
    old = Description(schema=schema, storage=Stores(), format=13, founding=founding)
    assert upgraded_after_a_rollout(tmp_path, old, (), (IN_EITHER_ORDER,)) == schema


def test_so_they_are_once_the_first_replicas_have_been_replaced(tmp_path):
    founding, schema = Founding(1, 1, loaded=Loaded(6, 6)), Schema(16, conventions=SAVED)
    old = Description(schema=schema, storage=Stores(), format=10, founding=founding)
    assert upgraded_after_a_rollout(tmp_path, old, ()).undirected_kinds == tuple(range(256))
