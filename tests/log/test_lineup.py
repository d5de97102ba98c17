from contextlib import suppress

from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.log.lineup import Design, Lineup, LineupConflict

DESIGNS = st.builds(Design, st.integers(1, 2), st.integers(1, 3), st.sampled_from("ab"), st.just(4))
STEPS = DESIGNS | st.sampled_from(["hand over", "joining", "retiring"])


def after(lineup: Lineup, step: Design | str) -> Lineup:
    if isinstance(step, Design):
        return lineup.heading_for(step)
    if step == "hand over":
        return lineup.handed_over(lineup.in_state("joining"))
    return lineup.without(step)


@settings(derandomize=True, deadline=None)
@given(DESIGNS, st.lists(STEPS, max_size=30))
def test_whatever_operators_do_one_design_serves_and_nothing_dropped_returns(first, steps):
    history = [Lineup().with_load_begun(), Lineup().with_load_begun().with_load_begun()]
    history.append(history[-1].with_first_replicas(first, 1))
    for step in steps:
        with suppress(LineupConflict):
            history.append(after(history[-1], step))

    for now, lineup in list(enumerate(history))[2:]:
        assert len({(each.layout, each.model) for each in lineup.serving}) == 1
        assert len({each.state for each in lineup.replicas}) <= 2
        for stale in history[: now + 1]:
            assert not any(stale.has_dropped(layout.number) for layout in lineup.layouts)
            assert not any(stale.has_retired(replica.number) for replica in lineup.replicas)
        assert lineup.has_dropped(0)


def test_only_a_new_size_needs_a_new_layout_and_asking_again_changes_nothing():
    design = Design(replicas=1, workers=2, model="a", output_width=4)
    lineup = Lineup().with_load_begun().with_first_replicas(design, 0)
    rolling_out = lineup.heading_for(design._replace(model="b"))
    assert len(rolling_out.layouts) == 1
    assert rolling_out.heading_for(design._replace(model="b")) == rolling_out
    assert len(rolling_out.heading_for(design._replace(workers=3)).layouts) == 2
    assert rolling_out.heading_for(design).replicas == lineup.replicas
