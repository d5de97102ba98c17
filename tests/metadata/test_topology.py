import random
from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.metadata.topology import Design, Topology, TopologyConflict

SHAPES = st.integers(1, 2), st.integers(1, 3), st.sampled_from("ab"), st.just(4)
DESIGNS = st.builds(Design, *SHAPES, name=st.just(""))
STEPS = DESIGNS | st.sampled_from(["hand over", "joining", "retiring"])


def after(topology: Topology, step: Design | str) -> Topology:
    if isinstance(step, Design):
        return topology.heading_for(step)
    if step == "hand over":
        return topology.handed_over(topology.in_state("joining"))
    return topology.without(step)


@pytest.mark.slow
@settings(derandomize=True, deadline=None)
@given(DESIGNS, st.lists(STEPS, max_size=30))
def test_whatever_operators_do_one_design_serves_and_nothing_dropped_returns(first, steps):
    history = [Topology().with_load_begun(), Topology().with_load_begun().with_load_begun()]
    history.append(history[-1].with_first_replicas(first, 1))
    for step in steps:
        with suppress(TopologyConflict):
            history.append(after(history[-1], step))

    for now, topology in list(enumerate(history))[2:]:
        assert len({(each.layout, each.model) for each in topology.serving}) == 1
        assert len({each.state for each in topology.replicas}) <= 2
        for stale in history[: now + 1]:
            assert not any(stale.has_dropped(layout.number) for layout in topology.layouts)
            assert not any(stale.has_retired(replica.number) for replica in topology.replicas)
        assert topology.has_dropped(0)


@pytest.mark.parametrize("seed", range(30))
def test_whatever_becomes_of_candidates_topologies_are_ordered_and_each_name_has_one_set(seed):
    chance = random.Random(seed)
    topology = Topology().with_load_begun().with_first_replicas(Design(1, 1, "a", 4), 0)
    for _ in range(200):
        old, name = topology, chance.choice(["", "x", "y"])
        design = Design(chance.randint(1, 2), chance.randint(1, 2), chance.choice("ab"), 4)
        if name in old.candidates and not old.in_state("joining") and chance.random() < 0.4:
            topology = chance.choice([old.promoting, old.retiring, old.lapsing])(name)
        else:
            step = chance.choice([design._replace(name=name), "hand over", "hand over", "retiring"])
            with suppress(TopologyConflict):
                topology = after(old, step)
        assert topology.progress >= old.progress + (topology.serving != old.serving)
        read = [topology.serving, *topology.candidates.values()]
        assert all(each in topology.sets for each in read)
        assert sum(map(len, read)) == len(topology.readable)
        assert topology.promoted not in topology.candidates and not topology.serving[0].name
        assert not any(old.has_dropped(layout.number) for layout in topology.layouts)


def test_only_a_new_size_needs_a_new_layout_and_asking_again_changes_nothing():
    design = Design(replicas=1, workers=2, model="a", output_width=4)
    topology = Topology().with_load_begun().with_first_replicas(design, 0)
    rolling_out = topology.heading_for(design._replace(model="b"))
    assert len(rolling_out.layouts) == 1
    assert rolling_out.heading_for(design._replace(model="b")) == rolling_out
    assert len(rolling_out.heading_for(design._replace(workers=3)).layouts) == 2
    assert rolling_out.heading_for(design).replicas == topology.replicas
