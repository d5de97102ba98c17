# The journal

One file for each decision: the problem, the options and their numbers, the choice, and what we got
wrong. Figures are as measured at the time. Current ones are in [performance](../docs/performance.md).
Entries from before [the threaded worker](one-graph-for-all-cores.md) describe the code at `86ecb11`, where
the scripts that they name can still be found.

Each bug found in or after the review of `4293658` has a file in [bugs](bugs/README.md), and past measurements are in `runs/`.
[admitted-weak-spots.md](admitted-weak-spots.md) says what became of those that we had known of before.

**Before we began**

- [reading.md](reading.md): what others do about streaming aggregators, windows and fan-out

**Fixing what was broken**

- [the-refused-0.5.0.md](the-refused-0.5.0.md): where its code is, what it measured, and the bugs that it shared with 0.4.0
- [fixing-0.4.0.md](fixing-0.4.0.md), [fixing-0.6.0.md](fixing-0.6.0.md), [fixing-0.7.0.md](fixing-0.7.0.md) and [fixing-0.8.0.md](fixing-0.8.0.md): what the fixes cost, who checked each changed fault test, and the leads
- [three-hundred-writers.md](three-hundred-writers.md): why they miss 250 ms on two cores, and holds that grow with the queue
- [declaring-0.10.0.md](declaring-0.10.0.md): what testers found in the declared rules, the changed tests, and our doubts
- [growing-0.10.0.md](growing-0.10.0.md): the tests that changed while 0.10.0 grew, and whether each is as strict
- [rewriting-the-manual.md](rewriting-the-manual.md): what was cut from the manual, with [each release's fixes](fixed-in-each-release.md) and [the old list of promises](promises-of-0.9.0.md)

**One machine holds the whole graph**

- [one-call-for-all-threads.md](one-call-for-all-threads.md): running a kernel on every core without the interpreter lock
- [windows-cost-what-they-change.md](windows-cost-what-they-change.md): queues by owner, two rows for each hub, and where dense passes still win
- [runners-up.md](runners-up.md): runners-up, bounds or both, for hubs' maxima
- [cheaper-gathers.md](cheaper-gathers.md): scans were bound by instructions, and not by memory
- [bytes-of-a-vertex.md](bytes-of-a-vertex.md): an index of 8 bytes an id, which grows in place
- [from-batches-to-lists.md](from-batches-to-lists.md): kernels in place of serial steps, and busy vertices
- [a-bounded-reserve.md](a-bounded-reserve.md): giving up the readers' view, and the memory of dumps and audits
- [building-in-bulk.md](building-in-bulk.md): loading straight into the final lists
- [coming-back-in-one-pass.md](coming-back-in-one-pass.md): sorting arcs in waves, reading a snapshot once, and warming a copy
- [snapshots-that-stream.md](snapshots-that-stream.md): ranges of vertices with their later changes, and each edge once
- [snapshots-in-checked-parts.md](snapshots-in-checked-parts.md): transfers that resume
- [restarting-from-the-own-disk.md](restarting-from-the-own-disk.md): a cache of the one snapshot
- [the-log-at-full-rate.md](the-log-at-full-rate.md): what 1.5M updates a second cost the writers, the log and the feed
- [pacing-writes.md](pacing-writes.md): accepting writes at the workers' rate, and the log's room
- [measuring-overload.md](measuring-overload.md): the benchmark of goodput, its figures, and what `status` says is short
- [giants-in-an-overload.md](giants-in-an-overload.md): why admission swung on the large rig, a GCN's refused reads, slow disks, and late reports
- [pacing-giants.md](pacing-giants.md): batches that reach over a million arcs take turns
- [giants-go-first.md](giants-go-first.md): half of the replicas apply such a batch before it has a position
- [an-init-job-that-outlives-upgrades.md](an-init-job-that-outlives-upgrades.md): why the chart asks `status` before it runs `init`
- [cheaper-deltas.md](cheaper-deltas.md): cheaper deltas
- [multiply-when-read.md](multiply-when-read.md): the last layer of wide models: published aggregates, differences, and the order of fetches
- [finding-pages-together.md](finding-pages-together.md): wide models tuned again: why prefetches waited, whole terms, and GCN's last weights
- [reads-of-wide-models.md](reads-of-wide-models.md): why their p99 was high: threads that help with a read, and CPUs of their own
- [dense-windows.md](dense-windows.md): GCN and GAT at any rate, and what reads pay while a window runs
- [transposed-scan.md](transposed-scan.md): scanning all hubs from their senders' side
- [holding-writes.md](holding-writes.md): holding small writes back in `serve`
- [the-table-of-interfaces.md](the-table-of-interfaces.md): the table of interfaces
- [last-layer-in-slices.md](last-layer-in-slices.md): the last layer in slices, or every hub on every copy
- [plan-for-whole-copies.md](plan-for-whole-copies.md): `plan` recommends whole copies
- [reads-in-slices.md](reads-in-slices.md): copies add reads: slices
- [state-by-use.md](state-by-use.md): aggregators by use
- [room-at-the-measured-price.md](room-at-the-measured-price.md): a nearly full copy takes a stream of additions that has been cheap
- [shrinking-caches.md](shrinking-caches.md): caches give up their least useful entries at the memory's limit
- [the-large-rig-holds.md](the-large-rig-holds.md): towards a large rig that holds
- [a-large-window.md](a-large-window.md): lean rankings, more shards, designs for deltas that lost, and the rig's second arena

**A thousand small machines**

- [a-reserve-for-mirrors.md](a-reserve-for-mirrors.md): a sharded worker reserves for an eighth of its mirrors
- [a-windows-fixed-cost.md](a-windows-fixed-cost.md): what a window costs one of 950 workers
- [leaner-rows.md](leaner-rows.md): leaner rows: what was worth its CPU
- [replacing-one-of-a-thousand.md](replacing-one-of-a-thousand.md): replacing one machine of a thousand in 20 s
- [replaying-from-memory.md](replaying-from-memory.md): log readers keep what a replay will need

**Edges have a time**

- [expiry-by-blocks.md](expiry-by-blocks.md): expiry keeps a deadline for each block, and nothing for each edge
- [latest-k.md](latest-k.md): the latest k arcs, as a second family of lists
- [lists-in-order-of-time.md](lists-in-order-of-time.md): the latest k as a borrowed tail of a list that is kept in order
- [open-removals.md](open-removals.md): removing the oldest copy, or all copies
- [overlays.md](overlays.md): scoring an event without saving it
- [recipes-with-time.md](recipes-with-time.md): two recipes with time, and what a user's trial of it found
- [replay-by-overlays.md](replay-by-overlays.md): embeddings as of past moments
- [the-clock-in-the-log.md](the-clock-in-the-log.md): the clock in the log
- [a-leap-of-the-only-clock.md](a-leap-of-the-only-clock.md): holding the clock until the operator accepts a leap

**The dataflow**

- [one-graph-for-all-cores.md](one-graph-for-all-cores.md): the threaded worker, deltas or a scan, and what one core lost
- [kernels-in-python.md](kernels-in-python.md): NumPy, a plain Numba loop, or lanes and prefetching
- [folding-the-last-layer.md](folding-the-last-layer.md): hubs, and why nothing is pushed to a buyer
- [lost-maxima.md](lost-maxima.md): finding a maximum again without scanning a hub
- [exact-sums.md](exact-sums.md): fixed point that may wrap around
- [patching-hidden-layers.md](patching-hidden-layers.md): a kept pre-activation or sum with the bits of a fold, and why not rows of int32
- [one-form-of-layer.md](one-form-of-layer.md): GraphSAGE, GIN, GCN and R-GCN on the same kernels
- [lowering-programs.md](lowering-programs.md): from any graph of operations to layers, and bounds that do not refuse ordinary models
- [sums-that-grow.md](sums-that-grow.md): limbs, and which models are refused
- [attention-in-two-words.md](attention-in-two-words.md): attention's terms rounded in their own bins, int32 values with tails, and the proof
- [attention-in-any-order.md](attention-in-any-order.md): a softmax whose deltas, pieces and parts agree bit for bit, and variances without cancellation
- [exporting-by-watching.md](exporting-by-watching.md): from a forward pass to a model file
- [tracing-through-convolutions.md](tracing-through-convolutions.md): any graph of operations, with hardly a case for any class
- [one-path-in-eval-mode.md](one-path-in-eval-mode.md): an allow-list on the model's executed code, in place of sampling its other paths
- [windows.md](windows.md): how long, when to go dense, and what overlaps
- [threads-or-processes.md](threads-or-processes.md): what the interpreter lock costs windows and reads
- [pipelining-layers.md](pipelining-layers.md): what overlapping windows would give, at best
- [two-windows-in-flight.md](two-windows-in-flight.md): the next window's first layer during this one's second, built, measured and removed
- [storing-the-graph.md](storing-the-graph.md): one container for lists of any length
- [compact-cells.md](compact-cells.md): an arc in 32 bits, blocks that widen by themselves, hubs that never double, and views
- [removals-in-either-order.md](removals-in-either-order.md): undirected edges, an old log that must keep its meaning, and counting what is missed
- [attributes-on-each-copy.md](attributes-on-each-copy.md): a pool that moves with the cells, and features that only owners keep
- [reading-during-a-window.md](reading-during-a-window.md): never writing what a reader can see
- [the-grid.md](the-grid.md): 62 peers instead of 999, multicast, and rows without their zeros
- [fewer-bytes.md](fewer-bytes.md): rows as checked differences on a fixed step, under ids of four bytes
- [a-celebritys-change.md](a-celebritys-change.md): 25M rows at once, and why receivers do not recompute them
- [vertex-cuts.md](vertex-cuts.md): a vertex too large or too busy for one worker
- [undoing-a-vertex-cut.md](undoing-a-vertex-cut.md): giving its edges back, whatever snapshots are mixed
- [chores-in-slices.md](chores-in-slices.md): audits, snapshots, dumps and growth without a pause, and the stalls at 931 workers
- [streaming-within-a-layer.md](streaming-within-a-layer.md): computing, both hops and deltas all at once, and why that needs no credits
- [one-pass-over-all-links.md](one-pass-over-all-links.md): the sockets' thread, and what the interpreter lock costs it on a crowded host
- [fewer-rounds.md](fewer-rounds.md): six rounds a window instead of twelve, and 500 MiB less at 945 workers
- [memory-for-mirrors.md](memory-for-mirrors.md): an undo area instead of a second copy
- [memory-over-hours.md](memory-over-hours.md): what a worker gains in an hour, array by array, and blocks that fit
- [pushing-or-pulling.md](pushing-or-pulling.md): what pulling rows for cold vertices would save
- [checking-each-window.md](checking-each-window.md): a checksum from the log to each owner, compared before anything is applied
- [checksums-of-answers.md](checksums-of-answers.md): noticing a damaged read without TLS, and what that costs
- [recovery-by-rebuilding.md](recovery-by-rebuilding.md): never replaying a delta
- [resuming.md](resuming.md): what survivors keep, and recovering in 10 s under load

**Workers and reads**

- [exchange.md](exchange.md): plain sockets against ZeroMQ
- [worker-recovery.md](worker-recovery.md): epochs, spares, and how long recovery takes
- [freshness-and-pacing.md](freshness-and-pacing.md): proving freshness, and resting between windows
- [dividing-a-machine.md](dividing-a-machine.md): how many cores a worker gets, through restarts and resizes
- [removing-many-vertices.md](removing-many-vertices.md): one legal write that took gigabytes at every replay
- [admitting-by-memory.md](admitting-by-memory.md): refusing writes while there is still room, and naming a crash loop
- [reserving-memory.md](reserving-memory.md): making sure that what was admitted survives any window, a snapshot, a dump and a restart
- [sharing-a-core.md](sharing-a-core.md): reads, windows and snapshots in one process
- [reads-without-the-lock.md](reads-without-the-lock.md): a kernel that receives, folds and answers
- [one-read-path.md](one-read-path.md): that kernel takes over TLS, and the event loop's copy goes
- [too-many-reads.md](too-many-reads.md): where reads collapsed, and why it is the client that refuses
- [one-cpu-budget.md](one-cpu-budget.md): sharing a worker's cores between windows, reads and chores, and why cold starts were slow
- [read-path.md](read-path.md): fewer messages for each read
- [cheaper-clients.md](cheaper-clients.md): relays on the client's own machine, and code that is always cold
- [a-load-that-fits.md](a-load-that-fits.md): what a request costs the client and the large rig's load
- [scattered-reads.md](scattered-reads.md): pauses and relays, and why there is no cache
- [choosing-a-replica.md](choosing-a-replica.md): failing over without going backwards
- [forking-a-client.md](forking-a-client.md): working in a forked child, and copying a caller's arrays in time
- [a-file-for-each-kernel.md](a-file-for-each-kernel.md): a file for each compiled kernel
- [alerts-and-renewals.md](alerts-and-renewals.md): testing alerts in a real Prometheus, and renewing a certificate
- [a-gateway-on-many-cores.md](a-gateway-on-many-cores.md): a gateway on many cores
- [compiling-in-parallel.md](compiling-in-parallel.md): compiling in parallel
- [slow-acknowledgements.md](slow-acknowledgements.md): slow acknowledgements on real machines
- [verifying-sooner.md](verifying-sooner.md): verifying sooner

**The log and snapshots**

- [ordering-writes.md](ordering-writes.md): positions, and applying a batch once
- [whose-cut-is-it.md](whose-cut-is-it.md): an id for each sequencer's term, and what a write token can make workers replay
- [bounding-writers.md](bounding-writers.md): limits on names and sessions, and forgetting without applying twice
- [deleting-registry-keys.md](deleting-registry-keys.md): what rollouts left behind, and what assumed that keys never go
- [upgrading.md](upgrading.md): shutting an old release out, even where it is still running, and recording each format
- [log-failover.md](log-failover.md): writing again within 2 s
- [a-slow-log-node.md](a-slow-log-node.md): why 300 ms stopped all writes, and routing around a node that still answers
- [votes-and-floors.md](votes-and-floors.md): the gate by which a log server votes only on evidence
- [old-and-damaged-disks.md](old-and-damaged-disks.md): what JetStream alone gets wrong
- [full-disks.md](full-disks.md): refusing writes early, a reserve, and never starting without room
- [log-cpu.md](log-cpu.md): what the log costs
- [congestion-collapse.md](congestion-collapse.md): a thousand clients, and a window smaller than one record
- [starved-writers.md](starved-writers.md): why some of those clients then waited 5 s beside an idle log
- [why-acknowledgements-failed.md](why-acknowledgements-failed.md): a log on two cores, cold memory, and deleting a gigabyte at once
- [a-thousand-writers.md](a-thousand-writers.md): the message budget, record batches, and verifying a batch before it is acknowledged
- [a-thousand-workers.md](a-thousand-workers.md): log readers, a tree of read indexes, and membership that settles once
- [one-log-for-a-fleet.md](one-log-for-a-fleet.md): a compiled forwarder, and what 960 workers no longer send the log
- [pacing-a-replay.md](pacing-a-replay.md): how log readers that were far behind stopped the log, and a fixed share for each
- [nats-client.md](nats-client.md): why we have a client of our own
- [own-log-nodes-only.md](own-log-nodes-only.md): why the log no longer runs on someone else's NATS servers
- [one-interface-to-the-log.md](one-interface-to-the-log.md): the log's public modules, and one place for NATS's internals
- [snapshot-catalogue.md](snapshot-catalogue.md): which snapshot counts
- [snapshots-beside-the-log.md](snapshots-beside-the-log.md): saving without slowing anything
- [saves-by-their-cost.md](saves-by-their-cost.md): a fifteenth of the dataflow's time, and less of a save on one thread
- [around-a-large-worker.md](around-a-large-worker.md): 1.5M updates a second and a snapshot of 1 GB: trimming in steps, congestion, and how often to save
- [stores-on-every-node.md](stores-on-every-node.md): placing, repairing and pacing snapshots at 250 workers
- [replacing-replicas.md](replacing-replicas.md): resizing and rolling out a model
- [rolling-out-tables.md](rolling-out-tables.md): one handover that changes weights and embedding tables
- [two-models.md](two-models.md): a candidate beside the default, from one log
- [writes-of-x-alone.md](writes-of-x-alone.md): leaving out the tables, and looking categories up
- [declared-identities.md](declared-identities.md): identities, a writer's tables and new vertices in a rollout, declared instead of guessed
- [copies-and-restores.md](copies-and-restores.md): telling a folder from its copy, new tokens for a restore, and files that load only together
- [writers-in-backups.md](writers-in-backups.md): which state a backup takes, and how it reaches the new sequencer
- [snapshots-left-in-s3.md](snapshots-left-in-s3.md): why a reboot must leave a set of snapshots, and how that is made unreadable
- [loading-a-graph.md](loading-a-graph.md): from Parquet to snapshot 0
- [supervising-nodes.md](supervising-nodes.md): starting, finding and stopping processes
- [joining-a-fleet.md](joining-a-fleet.md): nodes that know only the log's address, and placing them with Ray
- [fitting-in.md](fitting-in.md): a thin client, connecting by address, fewer processes, and what a Helm chart found
- [keeping-replicas-apart.md](keeping-replicas-apart.md): several workers on one machine, all choosing assignments at once
- [stragglers.md](stragglers.md): naming and replacing a slow or cut-off worker, but not the slowest of an overload
- [strangers-on-a-port.md](strangers-on-a-port.md): one listener for every port, which callers without a token cannot use up
- [security.md](security.md): tokens, a hole in NATS permissions, TLS and its cost, and what fuzzing found
- [tls-off-loopback.md](tls-off-loopback.md): why a cluster off loopback is refused without TLS
- [what-a-read-token-sees.md](what-a-read-token-sees.md): keeping the weights from guests, and why the partitioning key cannot be hidden
- [whose-name-is-it.md](whose-name-is-it.md): writers' names and repeated sequences: what is fixed, and proofs for the rest
- [nats-server-flaws.md](nats-server-flaws.md): what a client can do to a NATS server, written to be sent upstream
- [text-ids.md](text-ids.md): ids that are text, and why two never become one vertex
- [the-feed.md](the-feed.md): a feed of changed embeddings whose state is all with its consumer
- [keyed-partitioning.md](keyed-partitioning.md): ids that outsiders cannot aim at one worker, and a hash table inside NumPy

**Data in and out, and watching**

- [types-on-the-wire.md](types-on-the-wire.md): types and attributes in a batch, in tables and in reads, at no cost to plain graphs
- [resuming-an-ingest.md](resuming-an-ingest.md): exactly once, when batches are cut by timing
- [what-ingest-is-told.md](what-ingest-is-told.md): last lines, `--set` and undirected lists, with nothing undone or sampled
- [dumping.md](dumping.md): every embedding at one position, in slices between windows
- [following-a-source.md](following-a-source.md): exactly once from Kafka and PostgreSQL, with no help from either
- [source-lag.md](source-lag.md): a bound on how far a source is ahead, by stamps that need no common clock
- [row-filters.md](row-filters.md): soft deletes, with one verdict in the copy and the stream
- [copying-by-columns.md](copying-by-columns.md): PostgreSQL's first copy through COPY and Arrow
- [watching-the-tables.md](watching-the-tables.md): following PostgreSQL through migrations
- [postgres-declared-rules.md](postgres-declared-rules.md): foreign keys for `remove_vertex`, and a publication that blocks no statement
- [times-far-ahead.md](times-far-ahead.md): a connector's verdict on a time depends on the record alone
- [debezium-by-key.md](debezium-by-key.md): each key's last row on the connector's disk, tied to the bookmark by a sum
- [kafka-streams-by-topic.md](kafka-streams-by-topic.md): streams named by topic, old bookmarks, and `accept_loss`
- [naming-the-other-sources.md](naming-the-other-sources.md): one rule in place of claims
- [declared-columns.md](declared-columns.md): every column is used or ignored by name, in place of guesses
- [reading-other-tools-files.md](reading-other-tools-files.md): marks of deletion, a graph's folder, undirected lists and text
- [timing-windows.md](timing-windows.md): what each phase ran and waited for, without giving up the interpreter lock
- [the-gateway.md](the-gateway.md): HTTP, tokens for many callers, and what metrics cost

**Measuring and checking**

- [one-job-for-the-worker.md](one-job-for-the-worker.md): the worker's view and memory as classes of their own, why files and streams resume differently, and a search for dead code
- [packages-and-names.md](packages-and-names.md): moving modules by a script, and a class's name that was stored data
- [a-newcomers-path.md](a-newcomers-path.md): following the README on a clean machine, and making its mistakes
- [baseline.md](baseline.md): the first version's commit and figures
- [where-the-time-goes.md](where-the-time-goes.md): profiles, the floor, and sharing ten cores
- [finding-a-regression.md](finding-a-regression.md): two versions on the same cores at once, packing once, and coalescing wake-ups
- [checking-at-scale.md](checking-at-scale.md): an oracle for 48M edges
- [the-large-rig.md](the-large-rig.md): a graph that nobody stores, and what its load and its oracle cost
- [an-oracle-in-slices.md](an-oracle-in-slices.md): checking and judging on machines that share nothing
- [living-stragglers.md](living-stragglers.md): why no worker is replaced for being slow, and timing machines
- [on-real-machines.md](on-real-machines.md): from 8 to 1,000 machines, and why the slowest sets the pace
- [many-cores-on-real-machines.md](many-cores-on-real-machines.md): 16 machines of 8 cores, where the hosts' crowding decided every verdict
- [kestrelmart.md](kestrelmart.md): the first run at full size, how it was fitted into 25 minutes, and why no step held
- [seventeen-machines.md](seventeen-machines.md): the pipeline at Kestrelmart's rows for each worker, and what still keeps it from holding
- [judging-histories.md](judging-histories.md): recording clients under faults
- [one-lab.md](one-lab.md): how four judges became one, where each rule and fault went, and the experiments that were removed
- [earlier-fault-runs.md](earlier-fault-runs.md): the runs and independent checks up to `4293658`
- [what-faults-found.md](what-faults-found.md): the bugs that fault runs found
- [soak.md](soak.md): an hour with a fault every minute, and whether the machine or the engine slowed
- [a-quick-test-run.md](a-quick-test-run.md): which tests `make test` runs, and its times
- [sharing-cores-among-tests.md](sharing-cores-among-tests.md): a shorter run of all tests, and a join that the test's Kafka broker loses
- [testing-the-tests.md](testing-the-tests.md): planted bugs, and tests that were too weak
- [tests-that-fail-now-and-then.md](tests-that-fail-now-and-then.md): the causes of rare failures, in the system and in its tests
- [a-poisoned-cache.md](a-poisoned-cache.md): a test's constant in a real cluster's kernel, and freezing what kernels read
