"""Finding the limit on memory, in copies of what Linux shows."""

import mmap
from pathlib import Path

import pytest

from graphtide.system.memory import MemoryGauge, resident_heap_bytes

GIB = 1 << 30
UNLIMITED_V1 = 2**63 - 4096


def write(folder: Path, files: dict[str, object]) -> None:
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(f"{content}\n")


def machine(root: Path, cgroup: str, mount: str, siblings: tuple[str, ...] = ()) -> MemoryGauge:
    """It has 64 GiB, of which 40 are available, and this worker uses 1."""
    files = {
        "meminfo": f"MemTotal: {64 << 20} kB\nMemFree: 1 kB\nMemAvailable: {40 << 20} kB",
        "self/statm": f"0 {GIB // mmap.PAGESIZE} 0",
        "self/cgroup": cgroup,
        "self/mountinfo": f"1 0 0:1 / / rw - ext4 /dev/a rw\n2 1 0:2 {mount.format(root / 'cg')}",
        "99/cmdline": "python\0-m\0graphtide.node.store\0",
    }
    for pid, own in enumerate([cgroup, *siblings]):
        files |= {f"{pid}/cmdline": "python\0-m\0graphtide.node.worker\0", f"{pid}/cgroup": own}
    write(root / "proc", files)
    return MemoryGauge(proc=root / "proc")


def v2(limit: object, used: int, high: object = "max") -> dict[str, object]:
    stat = f"anon 5\nactive_file {GIB // 4}\ninactive_file {3 * GIB // 4}"
    return {"memory.max": limit, "memory.high": high, "memory.current": used, "memory.stat": stat}


def test_workers_share_what_is_available_on_their_machine(tmp_path):
    gauge = machine(tmp_path, "0::/a", "/ {} rw - cgroup2 cgroup2 rw", ("0::/b",) * 3)
    write(tmp_path / "cg/a", v2("max", GIB))
    assert gauge.read() == (GIB, 11 * GIB, "the machine, which 4 workers share")


@pytest.mark.parametrize("limits", [(4 * GIB, "max"), (8 * GIB, 4 * GIB)])
def test_a_cgroup_v2_limits_and_its_page_cache_counts_as_free(tmp_path, limits):
    gauge = machine(tmp_path, "0::/", "/ {} rw shared:9 - cgroup2 cgroup2 rw")
    write(tmp_path / "cg", v2(limits[0], 3 * GIB, limits[1]))
    assert gauge.read() == (GIB, 3 * GIB, "the cgroup /")


def test_a_cgroup_above_is_shared_by_the_workers_inside_it(tmp_path):
    gauge = machine(tmp_path, "0::/pod/a", "/ {} rw - cgroup2 none rw", ("0::/pod/b", "0::/other"))
    write(tmp_path / "cg/pod/a", v2(8 * GIB, 2 * GIB))
    write(tmp_path / "cg/pod", v2(8 * GIB, 5 * GIB))
    assert gauge.read() == (GIB, 3 * GIB, "the cgroup /pod, which 2 workers share")


@pytest.mark.parametrize(("limit", "found"), [(4 * GIB, 3 * GIB), (UNLIMITED_V1, 41 * GIB)])
def test_a_container_has_only_its_own_cgroup_v1_mounted(tmp_path, limit, found):
    mount = "/docker/c {} ro - cgroup cgroup rw,memory"
    gauge = machine(tmp_path, "5:cpu:/x\n4:memory:/docker/c\n0::/y", mount)
    stat = f"total_active_file 0\ntotal_inactive_file {GIB}"
    files = {"limit_in_bytes": limit, "usage_in_bytes": 3 * GIB, "stat": stat}
    write(tmp_path / "cg", {f"memory.{name}": content for name, content in files.items()})
    assert gauge.read().limit_bytes == found


def test_a_limit_on_a_hidden_parent_counts(tmp_path):
    gauge = machine(tmp_path, "4:memory:/task/c", "/task/c {} ro - cgroup cgroup rw,memory")
    stat = f"hierarchical_memory_limit {4 * GIB}"
    files = {"limit_in_bytes": 1 << 62, "usage_in_bytes": 3 * GIB, "stat": stat}
    write(tmp_path / "cg", {f"memory.{name}": content for name, content in files.items()})
    found = gauge.read()
    assert found.limit_bytes - found.resident_bytes == GIB


def test_this_machine_has_a_limit_and_the_operator_may_set_another():
    found = MemoryGauge().read()
    assert 0 < found.resident_bytes < found.limit_bytes
    assert MemoryGauge(5).read()[1:] == (5, "--memory-limit")


def test_the_heap_is_all_the_mappings_of_that_name(tmp_path):
    names = ["/usr/bin/python", "[heap]", "[heap]", ""]
    mappings = [
        f"{n}000-{n + 1}000 rw-p 00000000 00:00 0 {name}\nSize: 99 kB\nRss: {1 << n} kB"
        for n, name in enumerate(names)
    ]
    write(tmp_path, {"self/smaps": "\n".join(mappings)})
    assert resident_heap_bytes(tmp_path) == 6 << 10
