import msgspec
import pytest

from graphtide.cluster import cores
from graphtide.cluster.config import ClusterConfig, ClusterShape, Node, Placement
from graphtide.cluster.cores import cores_of, cpus_of
from graphtide.cluster.local.options import ClusterOptions
from graphtide.system.cores import allowed_cores

SHAPE = ClusterShape(workers=8)
CONFIG = ClusterConfig(
    "token",
    SHAPE,
    [Node(name, Placement(), 1) for name in SHAPE.log_names()],
    [Node(name, Placement(), 5, assignment) for name, assignment in SHAPE.assignments().items()],
    Node("gateway", Placement(), 9),
)
TEN = set(range(10))


@pytest.fixture(autouse=True)
def without_a_quota(monkeypatch):
    monkeypatch.setattr(cores, "allowed_cores", lambda cpus: cpus)


def laid_out(**options):
    return ClusterOptions(**options).lay_out(range(100))


def test_on_few_cores_each_worker_has_its_own_and_the_log_has_the_rest():
    config = msgspec.structs.replace(CONFIG, cpus=tuple(range(10, 20)))
    found = [cpus_of(config, name, set(range(32))) for name in SHAPE.names()]
    assert found == [{18, 19}] * 3 + [{cpu} for cpu in range(10, 18)]
    assert cpus_of(CONFIG, "worker-3", set(range(10))) == {3}


def test_the_log_may_borrow_a_quarter_of_a_large_workers_cores():
    found = [cpus_of(laid_out(), name, TEN) for name in ("worker-0", "log-0", "gateway")]
    assert found == [set(range(8)), {6, 7, 8, 9}, {8, 9}]


@pytest.mark.parametrize("count", [2, 9, 17])
def test_with_too_few_cores_or_plenty_all_are_shared(count):
    assert cpus_of(CONFIG, "worker-3", set(range(count))) == set(range(count))


def test_nodes_on_several_machines_keep_all_their_cores():
    elsewhere = [Node("log-0", Placement("elsewhere"), 1)]
    config = msgspec.structs.replace(CONFIG, log_nodes=elsewhere)
    assert cpus_of(config, "worker-3", set(range(10))) == set(range(10))


@pytest.mark.parametrize(
    ("options", "cpus", "each"),
    [
        ({}, 10, 8),
        ({}, 2, 1),
        ({"workers": 2}, 10, 4),
        ({"replicas": 2, "spares": 1}, 10, 4),
        ({"workers": 16}, 10, 1),
        ({"cpus": (3, 4, 5, 6)}, 10, 2),
        ({"cores": 3}, 2, 3),
    ],
)
def test_workers_divide_the_cores_that_the_log_leaves(options, cpus, each):
    config = laid_out(**options)
    assert {cores_of(config, node.name, set(range(cpus))) for node in config.worker_nodes} == {each}


def test_in_a_resize_the_old_workers_and_the_new_each_divide_the_whole_machine():
    old = laid_out()
    new = [Node(f"new-{n}", Placement(), 1, (1, n), cores=None, first_replica=1) for n in range(2)]
    config = msgspec.structs.replace(old, worker_nodes=old.worker_nodes + new)
    found = [cpus_of(config, name, TEN) for name in ("worker-0", "new-0", "new-1", "log-0")]
    assert found == [set(range(8)), {0, 1, 2, 3}, {4, 5, 6, 7}, {3, 7, 8, 9}]


def test_a_folder_from_before_workers_had_cores_keeps_workers_of_one():
    stored = msgspec.to_builtins(laid_out(workers=2))
    for record in stored["shape"], *stored["worker_nodes"]:
        del record["cores"]
    config = msgspec.convert(stored, ClusterConfig)
    assert cores_of(config, "worker-1", TEN) == config.shape.cores == 1


V2 = "0::/pod/box", "/ {}/v2 rw shared:4 - cgroup2 cgroup2 rw"
V1 = "3:cpuset:/x\n2:cpu,cpuacct:/pod/box", "/pod {}/v1 rw - cgroup cgroup rw,cpu,cpuacct"


@pytest.mark.parametrize(
    ("cgroups", "files", "allowed"),
    [
        (V2, {}, 16),
        (V2, {"v2/pod/box/cpu.max": "max 100000", "v2/pod/cpu.max": "450000 100000"}, 4),
        (V2, {"v2/pod/box/cpu.max": "20000 100000"}, 1),
        (V2, {"v2/pod/box/cpu.max": "6400000 100000", "v2/other/cpu.max": "1 1"}, 16),
        (V1, {"v1/box/cpu.cfs_quota_us": "150000", "v1/box/cpu.cfs_period_us": "50000"}, 3),
        (V1, {"v1/box/cpu.cfs_quota_us": "-1", "v1/box/cpu.cfs_period_us": "50000"}, 16),
    ],
)
def test_the_lowest_quota_of_a_cgroup_and_its_ancestors_counts(tmp_path, cgroups, files, allowed):
    files = files | {
        "self/cgroup": cgroups[0],
        "self/mountinfo": f"37 36 0:33 {cgroups[1].format(tmp_path)}",
    }
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content + "\n")
    assert allowed_cores(16, tmp_path) == allowed


@pytest.mark.parametrize(("limit_mib", "each"), [(100, 1), (800, 4), (4096, 15)])
def test_workers_take_no_more_cores_than_their_memory_limit_has_buffers_for(limit_mib, each):
    config = laid_out(workers=2, memory_limit_bytes=limit_mib << 20)
    assert cores_of(config, "worker-0", set(range(32))) == each
