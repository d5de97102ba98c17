"""Boils a run's `--json` down to the rows that are kept in `benchmarks/results/`."""

from statistics import mean
from typing import Any

Json = dict[str, Any]


def rows(outcome: Json) -> list[Json]:
    """One for a run of `bench` or `bench-fleet`, and one for each period of a `soak`."""
    if "periods" in outcome:
        periods = enumerate(outcome["periods"], 1)
        return [{"minute": minute, **_soak_row(period)} for minute, period in periods]
    return [_fleet_row(outcome) if "usage" in outcome else _bench_row(outcome)]


def timeline(outcome: Json) -> Json:
    """Series with an entry for each second, warm-up included."""
    return _fleet_timeline(outcome) if "usage" in outcome else _bench_timeline(outcome)


def _bench_row(outcome: Json) -> Json:
    """The run's figures, by column. Those that this kind of run does not have are empty."""
    scenario, found = outcome["scenario"], outcome["measurements"]
    traffic, cost = found["traffic"], found["cost"]
    exchange, recovery = found["exchange"] or {}, found["recovery"] or {}
    checks = found["live_check"], found["final_check"]
    return {
        "workload": scenario["workload"],
        "seed": scenario["market"]["seed"],
        **_load_columns(outcome, traffic),
        "read_p50_ms": round(traffic["read"]["p50"], 1),
        "read_p99_ms": traffic["read"]["p99"],
        **_visibility_columns(traffic),
        "lag_growth_s": traffic["lag_growth_s"],
        **_harm_columns(traffic),
        "wrong_rows": sum(check["wrong"] for check in checks),
        "checked_rows": sum(check["rows"] for check in checks),
        "rows_per_update": exchange.get("rows", ""),
        "bytes_per_update": exchange.get("bytes", ""),
        "worker_cores": round(cost["cores_by_role"]["worker"], 2),
        "server_cores": round(sum(cost["cores_by_role"].values()), 2),
        "skew": cost["busiest_worker_over_mean"],
        "skew_at_worst": cost["busiest_worker_over_mean_at_worst"],
        "peak_worker_mib": cost["peak_worker_mib"],
        "memory_growth": cost["memory_growth"],
        "load_s": found["load_seconds"],
        "reads_late_p99_ms": round(traffic["reads_sent_late"]["p99"], 1),
        "without_ack_s": recovery.get("longest_without_ack_s", ""),
        "fresh_again_s": recovery.get("fresh_again_s", ""),
        "fault_read_p99_ms": recovery["read"]["p99"] if recovery else "",
    }


def _bench_timeline(outcome: Json) -> Json:
    """Freshness, read latency and the workers' CPU in each second, warm-up included."""
    seconds = outcome["timeline"]
    return {
        **_service_series(seconds),
        "busiest_worker_percent": [round(100 * max(second["worker_cores"])) for second in seconds],
        "mean_worker_percent": [round(100 * mean(second["worker_cores"])) for second in seconds],
    }


def _fleet_row(outcome: Json) -> Json:
    scenario, traffic, usage = outcome["scenario"], outcome["traffic"], outcome["usage"]
    worker, checks = usage["worker"], outcome["checks"].values()
    return {
        "workload": scenario["workload"],
        "seed": scenario["market"]["seed"],
        "shares": scenario["market"]["shares"] * scenario["market"]["scale"],
        "workers": scenario["workers"],
        "worker_cores": worker["cores_each"],
        "log_machines": "{machines}x{cores_each}".format(**usage["log"]),
        "load_machines": "{machines}x{cores_each}".format(**usage["load"]),
        **_load_columns(outcome, traffic),
        "read_p50_ms": round(traffic["read"]["p50"]),
        "read_p99_ms": round(traffic["read"]["p99"]),
        **_visibility_columns(traffic),
        **_harm_columns(traffic),
        "checked_rows": sum(check["rows"] for check in checks),
        "wrong_rows": sum(check["wrong"] for check in checks),
        "busy_cores": worker["busy_cores"],
        "busiest_cores": worker["busiest_cores"],
        "stolen_cores": worker["stolen_cores"],
        "worker_process_cores": worker["cores_by_program"]["worker"],
        "received_mb_s": worker["received_mb_s"],
        "peak_mib": worker["peak_mib"],
        "log_cores": usage["log"]["busy_cores"],
    }


def _fleet_timeline(outcome: Json) -> Json:
    seconds, worker = outcome["timeline"], outcome["usage"]["worker"]
    return {
        **_service_series(seconds),
        "stale_reads": [second["stale_reads"] for second in seconds],
        "failed_reads": [second["failed_reads"] for second in seconds],
        "busy_cores": worker["busy_cores_by_second"],
        "busiest_cores": worker["busiest_cores_by_second"],
    }


def _soak_row(period: Json) -> Json:
    outage, recovery, held = period["outage"], period["recovery"], period["held"]
    memory = {name: mib for name, mib in held["memory_mib"].items() if "supervisor" not in name}
    disks = {name: mib for name, mib in held["disk_mib"].items() if name.startswith("log")}
    return {
        "vertices": period["vertices"],
        "blow": outage["blow"],
        "node": outage["node"],
        "fault_s": round(outage["ended"] - outage["began"], 1),
        "without_ack_s": recovery["longest_without_ack_s"],
        "fresh_again_s": recovery["fresh_again_s"],
        "healthy_again_s": round(outage["healthy"] - outage["ended"], 1),
        "refused_writes": period["refused_writes"],
        "visible_p50_ms": round(period["send_to_visible"]["p50"]),
        "visible_max_ms": round(period["send_to_visible"]["max"]),
        "descriptors": round(sum(held["descriptors"].values())),
        "threads": round(sum(held["threads"].values())),
        **{f"{name}_mib": round(mib) for name, mib in memory.items()},
        **{f"{name}/disk_mib": round(mib) for name, mib in disks.items()},
        "fullest_disk_mib": held["fullest_disk_mib"],
    }


def _load_columns(outcome: Json, traffic: Json) -> Json:
    scenario = outcome["scenario"]
    return {
        "seconds": scenario["seconds"],
        "offered": round(scenario["updates_per_second"]),
        "saved": traffic["updates_per_second"],
        "ids_read": traffic["ids_read_per_second"],
        "holds": "yes" if outcome["holds"] else "no",
        "refused": traffic["refused_writes"],
        "ack_p99_ms": round(traffic["ack"]["p99"]),
    }


def _visibility_columns(traffic: Json) -> Json:
    return {f"visible_{name}_ms": round(ms) for name, ms in traffic["send_to_visible"].items()}


def _harm_columns(traffic: Json) -> Json:
    return {
        "stale_reads": traffic["stale_reads"],
        "failed_reads": traffic["failed_reads"],
        "unmarked_stale_reads": traffic["silently_stale_reads"],
        "backward_rows": traffic["backward_rows"],
    }


def _service_series(seconds: list[Json]) -> Json:
    return {
        "visible_max_ms": [round(second["send_to_visible"]["max"]) for second in seconds],
        "read_p99_ms": [round(second["read"]["p99"]) for second in seconds],
    }
