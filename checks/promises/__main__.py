"""Runs a cluster through faults and judges the record. Exits with 1 if a promise that holds on any
machine is broken, and with 2 if only one about time is. See checks/promises/README.md."""

import argparse
import os
import shutil
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

from checks.promises import machines, plants, rules, timing
from checks.promises.configurations import CONFIGURATIONS, Plan
from checks.promises.record import Record, load


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checks.promises", description=__doc__)
    parser.add_argument("configuration", nargs="?", choices=CONFIGURATIONS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=600, help="of faults")
    parser.add_argument("--updates", type=int, help="a second, outside bursts")
    parser.add_argument("--ids", type=int, help="that are read a second, outside bursts")
    parser.add_argument("--folder", type=Path, help="keeps the record; alone, judges it again")
    options = parser.parse_args()
    if not (options.configuration or options.folder):
        parser.error("give a configuration, or the --folder of an earlier run")
    if not machines.is_in_sandbox():
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        os.execvp(machines.SANDBOX[0], [*machines.SANDBOX, *sys.orig_argv])
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    if options.configuration:
        from checks.promises.run import Run  # torch is slow to import

        usual = CONFIGURATIONS[options.configuration]
        load_ = {"updates_per_s": options.updates or usual.updates_per_s}
        load_["ids_per_s"] = options.ids or usual.ids_per_s
        Run(folder, Plan(replace(usual, **load_), options.seed, options.seconds)).run()
    verdict = judge(load(folder))
    if verdict or options.folder:
        print(f"The record is in {folder}.")
    else:
        shutil.rmtree(folder)
    return verdict


def judge(record: Record) -> int:
    case, broken = rules.Case(record), set()
    print(*timing.costs(record), sep="\n")
    summarise(record)
    print("| promise | checked | violations |\n|---|---|---|")
    for rule in rules.RULES + timing.RULES:
        violations = list(rule(case))
        print(
            f"| {rule.__name__} | {case.counts[rule.__name__]:,} | {len(violations)} |", flush=True
        )
        for violation in violations[:8]:
            print("    ", violation)
        broken |= {rule} if violations else set()
    print(f"The largest error was {case.largest_error:.2g}.")
    if broken & set(rules.RULES) or not plants.are_all_caught(case):
        return 1
    return 2 if broken else 0


def summarise(record: Record) -> None:
    done = Counter(note.kind for note in record.notes if note.kind != "amiss")
    kinds = Counter(note.text.split()[0] for note in record.notes if note.kind == "fault")
    stale = sum(int(read.stale.sum()) for read in record.answered)
    rows = sum(len(read.stale) for read in record.answered)
    failed = len(record.reads) - len(record.answered)
    print(record.workload.plan)
    print(f"Done: {dict(done)}. Faults: {dict(kinds)}")
    print(f"Calls to write: {dict(Counter(write.outcome for write in record.writes))}")
    print(f"Saved batches: {dict(Counter(batch.writer for _, batch in record.saved))}")
    print(f"Reads: {len(record.reads):,}, of which {failed:,} failed.")
    print(f"Rows recorded: {rows:,}, of which {stale:,} were marked.")


if __name__ == "__main__":
    sys.exit(main())
