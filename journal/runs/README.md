# Past runs

Each page keeps its runs as they were reported, with commits, machines and failures. [Performance](../../docs/performance.md) and [Scaling](../../docs/scaling.md) have the current figures.

| | |
|---|---|
| [The figures of 0.10.0](the-figures-of-0.10.0.md) | The stand-in, the five models, the paired rig, faults and peers, and by turns with 0.9.0 and the first version. |
| [One machine](one-machine.md) | The standard rig: rates, faults, wide models, PyG and Pathway, and what each release gained or lost. |
| [The first full-size runs](first-full-size.md) | 300M vertices in one worker, and 64 shares against the yardstick. |
| [The second full-size run](second-full-size.md) | The large rig at four loads, with checked answers. None holds. |
| [0.4.0 on quiet cores](quiet-cores.md) | A million updates a second, copies and their faults, times, and what 0.4.0 lost against 0.3.0. |
| [Many machines](many-machines.md) | From 8 workers to 931, and the graph of 6B edges on 125. |
| [A thousand small nodes](a-thousand-small-nodes.md) | What a model predicts for 950 workers of one core, written before the run. |
| [A rehearsal for that run](sharded-rehearsal.md) | 18 workers of one core, a lost machine, and what such a machine gives. |
| [Four replicas](four-replicas.md) | The rehearsal for 1,000 nodes on 87 machines: where the time goes, two lost machines, and the recipe for the large run. |
| [Whole copies](whole-copies.md) | Six copies of 1.2B edges on real machines: the rate that held, lost machines, and the times to load, save and restart. |
| [Families of model](model-families.md) | GCN, attention, types and wide layers on the standard rig. |
| [0.10.0 by turns with 0.9.0](wide-models-by-turns.md) | Short runs of the stand-in, text ids and the five wide models, without AVX-512. |
| [Overload](overload.md) | Floods, chores and crowds on small workers, and which limits are met. |
| [Soaks](soaks.md) | Eight hours with a fault every minute. |
| [One bad log node](one-bad-log-node.md) | How long writes waited for each kind of fault, by what the node led. |
| [The checks of 0.1.0's promises](promise-checks.md) | Eight checks, promise by promise, with all their runs. |
| [The first check of 0.2.0's](promises-of-0.2.0.md) | Its faults, what was slow, and what the merged checker lost. |
| [The check of 0.3.0's](promises-of-0.3.0.md) | Its faults, paced and giant batches, a rule that was wrong, and the tests that the rewrite had changed. |
| [The check of 0.4.0's](promises-of-0.4.0.md) | Copies, links and times under faults, how the checker learns the clock, and two bugs. |
| [Trying the wide models](trying-wide-models.md) | Their errors and bits on every path, and weights that reach 0.9 of the tolerance. |
| [Trying giant batches](trying-giant-batches.md) | Promises 1 to 6 under faults, while half of the replicas go first. |
| [Trying text ids and writes of `x` alone](trying-text-ids-and-x-alone.md) | Eight faults in files and frames, and rollouts under writers. |
| [Trying two models side by side](trying-two-models.md) | Candidates, promotions and upgrades under faults, and three bugs. |
| [Trying sources](trying-sources.md) | Filters against SQL, the first copy against the stream, and `source_lag` against a record of commits. |
| [Trying the engine](trying-the-engine.md) | Loading, restoring, maxima, shared reads and warming, against PyG and the bits from before the speed work. |
| [Where the time goes at full size](where-the-time-goes-at-full-size.md) | The large rig beside its limit, with each phase's long tail. |
| [The figures of 0.1.0 to 0.4.0](figures-of-earlier-releases.md) | What the manual said of performance until 0.10.0. |
| [The run for 1,000 machines, on 500](a-thousand-nodes.md) | Two replicas of 240 and four of 120: why none held, and where the time went. |
| [The second run on a large fleet](a-fleet-that-holds.md) | Four replicas of 112 held nothing. Five of 64 held for a minute, on chosen machines. |
| [After the second round of tuning](after-the-second-round-of-tuning.md) | The standard rig by turns, the feed's sweep, and PostgreSQL's first copy. |
| [The check of 0.10.0's promises](promises-of-0.10.0.md) | Whole copies with the feed and candidates, shards with relays, and giants, under a harness of its own. |
| [Trying the last changes of 0.10.0](trying-the-last-changes-of-0.10.0.md) | Racing reads, floods of writes, relays, damaged snapshots and the feed, on real clusters. |
