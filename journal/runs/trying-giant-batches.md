# Trying giant batches

## Promises 1 to 6, while half of the replicas go first

At `9d2b40a3` (the last run at `c3209dc2`), on four cores of a crowded machine, so no time was judged. No fault was found.

The graph had 5,000 vertices: two giants of 1.08M arcs, a smaller hub, and 1,500 other pairs. Three writers sent giant batches, which mixed new features and removals
of those three with other updates, and two more changed the same vertices' edges and the hub's features. Timeouts were as short as 0.3 s, and were followed by repeats.
Reads, `assuming`, `features`, the counts of `edges`, dumps and backups were compared with NumPy in float64, at their positions. Reads were also checked for going back, and for missing marks.
Most faults were set off by the start of a [round](../giants-go-first.md). Snapshots were due every 4 s.

| replicas × workers | model | faults | batches | rounds |
|---|---|---|---|---|
| 2 × 1 | stand-in | each half killed | 2,472 | 17 |
| 3 × 1 | `latest=5`, text ids | the serving copy killed, a rollout to `latest=6` | 3,002 | 34 |
| 2 × 2 | width 64 | three pauses of workers and one of the sequencer; a first worker, the sequencer and everything killed; a resize to 3 × 1 | 3,201 | 62 |
| 2 × 1 | stand-in, 48 more writers | the sequencer killed three times and paused, each half paused | 11,191 | 46 |
| 2 × 1 | `latest=5`, text ids, 40 more writers | the sequencer killed twice and paused, everything killed, SIGTERM to the serving copy | 11,258 | 28 |
| 2 × 3, with two log readers | `latest=3` | a serving worker paused, a first one killed | 1,932 | 6 |
| 2 × 1 | stand-in | both workers killed, the serving one paused, a resize to one copy | 2,282 | 25 |
| 3 × 2 | stand-in | a worker of each half paused and killed, the sequencer killed. The machine was quieter, and no row was marked | 1,859 | 54 |

Of 37,197 batches, 988 named a giant in op 2 or 3, and 59 removed one. 856,669 rows were checked, with 12 dumps and 24 backups. 10,881 answers were at a position inside a round.
The worst error was 2.1e-6. In the fifth run, 1,580 cuts held packed batches. No batch that got `Overloaded` was applied.
24 audits passed. Two more timed out after 40 s, while a killed worker was away or recovering.

As a control, workers were patched never to know that they are ahead. The same check then found wrong reads, features and `assuming` in its first short run.

These cases held a batch announced, by pausing a worker:

| meanwhile | outcome |
|---|---|
| `writers forget`, with and without `--erase` | The write got its position, and was applied once. After `--erase` a repeat was applied again, as documented. |
| another client repeats it, with timeouts of 0.01 to 1 s. The same over HTTP | `OutcomeUnknown`, never `Overloaded`, and then the first position. |
| 150 giant batches at once | 60 positions and 56 `OutcomeUnknown`, each applied once, and 34 `Overloaded`, none applied. |
| its writer sends 11,000 more | Applied once. A named writer's repeat was then too old, as documented. |
| `down` and `up` | Applied once, before any repeat. |
| a backup, and a restore | The backup was one position before it, and had none of it. The repeat was applied once there. |

**Not tried:** types, attributes, embedding tables, `within`, attention, relays, connectors, network cuts, lost disks, and giants of over 5,000 distinct neighbours.
One more run was given up unjudged, since a mistake in the script had started four more clusters on its cores.
