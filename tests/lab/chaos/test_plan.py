from graphtide_lab.faults.plan import ALL_KINDS, GRAY_KINDS, KINDS, Role, draw, kinds_for


def test_a_seed_always_means_the_same_plan() -> None:
    assert draw(7, 30, list(KINDS)) == draw(7, 30, list(KINDS)) != draw(8, 30, list(KINDS))


def test_one_round_has_every_kind_and_a_few_seeds_have_every_role_and_shape() -> None:
    plans = [draw(seed, len(KINDS), list(KINDS)) for seed in range(20)]
    assert all({step.kind for step in plan.steps} == set(KINDS) for plan in plans)
    assert {step.role for plan in plans for step in plan.steps} == set(Role) - {Role.RELAY}
    relayed = [draw(seed, len(KINDS), list(KINDS), relays=2) for seed in range(20)]
    assert {step.role for plan in relayed for step in plan.steps} == set(Role)
    assert {plan.shape.cores for plan in plans} == {1, 2, 3}
    shapes = {(plan.shape.replicas, plan.shape.spares) for plan in plans}
    assert shapes == {(1, 0), (1, 1), (2, 0), (2, 1)}


def test_gray_faults_are_drawn_only_if_asked_for_and_a_relays_only_if_there_is_one() -> None:
    assert kinds_for(stragglers=False, gray=False, relays=2) == list(KINDS)
    assert GRAY_KINDS.keys().isdisjoint(kinds_for(stragglers=True, gray=False, relays=2))
    assert kinds_for(stragglers=True, gray=True, relays=2) == list(ALL_KINDS)
    unrelayed = draw(1, len(ALL_KINDS), kinds_for(stragglers=True, gray=True, relays=0))
    assert Role.RELAY not in {step.role for step in unrelayed.steps}
