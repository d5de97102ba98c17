# The check of 0.5.0's promises

**This check is incomplete: one run of five faults, where 0.4.0 had 193 faults.** The machine came free late, and the checker's own work was interrupted several times.
[The list of promises](../../checks/PROMISES.md) has each result.

## The run

At `02027073`, with the new seed 660317, on ten cores that were 64 to 69% busy. It had four whole copies, a gateway of three processes, and the full cast of clients.

```sh
graphtide-lab chaos scenario copies "storm+kill worker" "pause worker" "wipe worker" "kill sequencer" "two_workers stall wipe" --seed 660317
```

| fault | writes waited | whole again after | reads failed or marked, and writes refused |
|---|---|---|---|
| A copy is killed in a storm | 0.1 s | 5.5 s | 0 |
| A copy is paused for 2.5 s | 0.1 s | 1.3 s | 0 |
| A copy loses its disk | 0.1 s | 5.5 s | 0 |
| The sequencer's node is killed | 0.7 s | 5.3 s | 0 |
| One copy stalls while another loses its disk | 0.1 s | 5.7 s | 0 |

The record has 11,031 batches of 1.7M updates, 588 answered repeats, 2,365 unknown outcomes, 68 invalid batches, 7 dumps, 5 backups, and 11 files whose `ingest` was killed 26 times.
Of 5.4M rows, the worst used 0.18 of the tolerance. The oldest unmarked row was 0.6 s old. No rule was broken. Ten were not judged, among them all those on clocks and connectors, and several others had no fault to judge.

## Still owed

- A planted error (`graphtide-lab chaos plant`). This check did not show that today's judge can fail.
- Crashes and power losses amid a snapshot, a fetch or a load (`disks`, with a short `--snapshot-interval`).
- A graph that outgrows its memory while it is read (`no-room`, and `runners.fill`).
- Shards with relays (`quick`).
- Paced giants whose sequencer dies (`paced`).
- Expiry across failovers, replays and wrong clocks (`expiry`, `wrong-clocks`), and with all three log nodes' clocks set ahead together, for which there is no scenario.
- Keyed connectors that lose their state.
- A run on the release's last commit.
- A reading of the contract, the manual and the changelog for promises that are new or withdrawn. The list's sources were moved by a table of the manual's old and new sections, and their sentences were not compared again.
