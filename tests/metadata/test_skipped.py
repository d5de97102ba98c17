from graphtide.metadata.skipped import MOST_LISTED, Skipped


def test_a_dismissal_covers_replays_and_hides_nothing_that_comes_later():
    dismissed = Skipped().adding([7, 3]).dismissing(1000)
    assert dismissed.adding([3, 7]).positions == ()
    assert dismissed.adding([8]).positions == (8,)


def test_of_very_many_the_first_and_the_last_are_kept():
    positions = Skipped().adding(range(1, 500)).adding([900]).adding([600]).positions
    assert positions == (*range(1, MOST_LISTED), 900)
