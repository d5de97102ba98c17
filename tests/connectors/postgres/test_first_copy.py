"""A first copy has several batches in flight, and still applies each once."""

import random
import signal
import time
from pathlib import Path

import pytest

from tests.cluster.waiting import eventually
from tests.connectors.following import await_progress, dead_letters
from tests.connectors.postgres.shop import Shop

pytestmark = pytest.mark.parametrize("version", [18], indirect=True)

IN_ORDER = str(Path(__file__).with_name("copying_in_order.py"))
MANY = (
    "INSERT INTO views (month, a, b) SELECT 1, v(g % 997), v(g % 7) FROM generate_series(1, {}) g"
)


def test_kills_and_a_zombie_double_nothing_and_lose_no_dead_letter(
    shop: Shop, tmp_path: Path
) -> None:
    shop.run(MANY.format(30_000) + "; UPDATE views SET b = -n WHERE n % 5000 = 0")
    words, choices = ("--batch-rows", 10, "--dead-letter", tmp_path / "bad"), random.Random(0)
    for _ in range(3):
        await_progress(connector := shop.start(*words, "--rate", 4000))
        time.sleep(choices.uniform(0, 0.3))
        shop.kill(connector)
    await_progress(zombie := shop.start(*words, "--rate", 4000))
    zombie.process.send_signal(signal.SIGSTOP)
    assert shop.run("SELECT FROM SLOT_copy")
    shop.run("""SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE application_name = 'graphtide' AND datname = 'SLOT'""")
    connector = shop.follow(*words)
    zombie.process.send_signal(signal.SIGCONT)
    eventually(lambda: "standing by" in zombie.output())
    bad = shop.run("DELETE FROM views WHERE b < 0 RETURNING b")
    shop.assert_in_step(connector)
    reasons = [
        x["reason"] for x in dead_letters(tmp_path / "bad") if x["offset"] == "the first copy"
    ]
    assert {each.partition(",")[0] for each in reasons} == {f"dst is '{b}'" for (b,) in bad}


def test_a_copy_that_an_earlier_release_began_is_finished(shop: Shop) -> None:
    shop.run(MANY.format(5000))
    earlier = shop.connectors.start(shop.mapping(), "--batch-rows", 10, script=IN_ORDER)
    eventually(lambda: earlier.updates() > 30)
    shop.kill(earlier)
    shop.assert_in_step(shop.start())
