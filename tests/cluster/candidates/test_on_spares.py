"""A candidate on machines that start themselves, where spares become its workers."""

from graphtide.model.files import stand_in
from tests.cluster.test_commands import IDS, Expected, start, write_graph
from tests.cluster.test_fleet import LOG_HOSTS, Fleet
from tests.cluster.waiting import eventually


def test_a_spare_replaces_its_lost_worker_and_the_old_machine_can_go(tmp_path):
    def check(model: str | None) -> None:
        result = client.read(IDS, at_least=expected.position, timeout=120, model=model)
        assert not expected.oracle.reference(IDS).wrong(result.embeddings).any()

    def lose(host: str) -> None:
        (machine := fleet.machines.pop(host)).kill()
        machine.wait()

    fleet, expected = Fleet(tmp_path, "workers = 1\n"), Expected()
    (tmp_path / "new").write_bytes(new := stand_in(seed=1))
    rollout = "rollout", "--model", tmp_path / "new", "--as=b"
    try:
        for host in LOG_HOSTS:
            fleet.start(host, "--role", "log")
        for index in range(3):
            fleet.start(f"127.0.78.{index + 1}")
        fleet.command("init", "--graph", write_graph(tmp_path / "graph"))
        [old] = fleet.hosts_of("worker")
        with start(*rollout, "--config", fleet.config) as killed:
            eventually(lambda: len(fleet.hosts_of("worker")) == 2, 120)
            killed.kill()
        fleet.command(*rollout)
        with fleet.connect() as client:
            lose(*fleet.hosts_of("worker") - {old})
            expected.write(client)
            check(None)
            expected.change_model(new)
            check("b")
            fleet.command("promote", "b")
            lose(old)
            expected.write(client)
            for model in (None, "b"):
                check(model)
    finally:
        fleet.stop()
