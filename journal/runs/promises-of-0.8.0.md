# The checks of 0.8.0

Three models that had not written the code made them at `ec24e35a`: testers of the core, of the operator's tools, and of the clients and connectors. [The index of bugs](../bugs/README.md) says what became of their finds.

## Records

| record | cluster | faults and commands | resizes, rollouts | batches | rows checked | wrong |
|---|---|---|---|---|---|---|
| a0 | typed, 127.0.0.1, mock S3 | 12 | 3, 2 | 12,492 | 379,337 | 0 |
| f1 | fleet on 10.77.0.x, relay | 21 | 4, 1 | 21,709 | 1,412,615 | 0 |
| k46 | typed fleet, TLS, 17 workers | 3 | 0, 0 | 8,456 | 548,449 | 0 |
| grid | typed fleet, TLS, 17 to 2 to 17 workers | 11 | 2, 0 | 7,661 | 506,063 | 0 |
| fleet | as f1 | 9 | 2, 1 | 9,033 | 660,991 | 0 |
| copies | typed, 2 copies, S3's faults, manual clock | 9 | 0, 0 | 11,248 | 541,604 | 0 |
| resizes | typed, TLS, first nodes on 127.0.7.x | 4 | 1, 0 | 4,172 | 394,462 | 0 |
| **all** | | **69** | **12, 4** | **74,771** | **4,443,521** | **0** |

"Typed" is types, attributes, attention, `within`, `latest` and Arrow, against PyG in float64; a0 and k46 were checked at a sample of their positions.
In each of the last four, the checker caught a planted lost batch and a position turned back, by all three rules that should.

## K44 to K47

- **K44: not reproduced.** 18 workers, TLS, relays, 3M edges, 7,200 updates/s: 0 of 4,192 reads were marked in 25 s before and 35 s after a flood. That is short, with far fewer reads than the original.
- **K46: its symptom reproduced, as documented behaviour.** With 18 timed workers and ballast in the shared cgroup, writes were refused for 34 s in the same words, at 2 GiB free, and briefly before that. They resumed within 5 s of its release. Nothing was lost.
- **K45: not reproduced,** twice. The cache appeared once room returned, and a restart with S3 down took 3 and 5 s.
- **K47: not reproduced.** 14,777 hang-ups within TLS ended no process (its error never appeared, so the race may not have been reached). A relay that ran 40 ms in 200 refused 0 of 5,302 reads.
  A cache went after a resize. With 47 MiB snapshots, "cannot copy" was logged 1 and 0 times in 35 s. Kafka's hang was not tried.

## Promises

"Held" covers what is named, at this small size. "I" is the tester.

| id | result | what was checked |
|---|---|---|
| P1 | broken | By the two LOSS finds. Held in all records: kills, pauses, cuts, wipes, old disks |
| P2 | broken | By the first find. Held in all records, by a canary in each batch |
| P3 | held | All records |
| P4 | held | All records, and a flood |
| P6 | held in part | 4 workers, 40,000 updates/s, 40% to 20 vertices of one: the busiest had 1.06 of the mean CPU, and 0 of 2,220 reads were marked. On cores that I had overloaded, it and its control both marked reads |
| P7 | held | Workers killed, cut and wiped under load |
| P8 | held | Unique and rising positions |
| P9 | held | All ops, against the reference |
| P10 | held | Ids up to 2^63-1 |
| P11 | broken | By the batch find. Held for empty, old and damaged disks otherwise |
| P13 | held | Repeats gave the first position |
| P14 | held in part | Only forgotten writers: old and skipped sequences are refused, and `--erase` allows them |
| P15 | held in part | Gaps in sequences |
| P16 | held | Client and HTTP, sequence 2^63-1, `--idle-hours`, and an old sequence after a restore. A forgotten file is refused at three batch sizes |
| P17 | broken | Between log nodes, and for cuts. Held from client to log: over 4,000 damaged packets |
| P18 | held in part | Every disk emptied in turn; 400,000 rows exact |
| P19 | held | 4.4M rows; worst error 2.0e-6 |
| P23 | held in part | Altered features between workers: never served or saved, and marked while it lasted. Not lost, doubled or misrouted updates |
| P24 | held | A changed bit in memory: `verify` gave 1, and `status` said `degraded` |
| P25 | held | Through failovers, 12 resizes and 4 rollouts |
| P26 | held | Forks, new clients and HTTP with `seen` |
| P27 | held | `at_least` never gave less |
| P29 | held in part | No old row was unmarked; no clock was frozen |
| P31 | held in part | `shards` and `flash_sale`, on free cores |
| P34 | held | Over 1,000 refused writes were given up, and none was applied |
| P36 | held | Each `OutcomeUnknown` was settled by a repeat |
| P37 | held in part | Only documented errors. 11 writes in three records overran their timeout by over 1.5 s (up to 1.8 s in those listed), on overloaded cores |
| P37 | held in part | Only a read's timeout |
| P43 | held | asyncio: `close` waited for 500 writes, and failed a read |
| P44 | held | Empty batch and read, 9 MB refused, 300,000 repeated ids (shape only) |
| P48 | held | All workers' disks wiped at once |
| P51 | held in part | A flood replaced none of 18 workers |
| P52 | held | Two workers a machine: apart at the start, a last resort named, apart again later. (With all on one machine none is named, as documented; my first test had that wrong) |
| P53 | held in part | A stalling, killed or muted relay; milliseconds not judged |
| P57 | broken | By the follower find. Held for empty, old and damaged disks |
| P58 | held in part | Two log nodes killed: nothing lost, writes waited 5.6 s |
| P59 | held in part | All processes killed; unsynced writes were not dropped |
| P60 | held in part | Own disk: writes in 3 s, for one start only. A needless deferred file is deleted (ca193d95). An empty disk: the OUTAGE above. |
| P62 | held in part | Empty stores were refilled |
| P63 | broken | By the first three finds. Held after every fault of the records |
| P64 | broken | `up` returns while no worker gives rows |
| P67 | broken | The status find; damaged copies also count as verified |
| P71 | held in part | `ready` of a wiped log node; not `/readyz` |
| P75 | held | Mock S3 down, rotten, dropping answers and emptied |
| P75 | held | 2,039 batches, 68,400 rows, with a mock that drops answers or refuses deletes. None went backwards, or was old and unmarked. |
| P76 | held in part | Resizes with a second fault. On overloaded cores a0 had 5 refused writes and a wait of 4 s |
| P76 | held in part | A TLS fleet on S3 rolled out two other models, with new sizes and `latest`: 773 batches, 12,800 rows exact for their named model. Pauses of writes were not timed; no tables. |
| P77 | held | 4 rollouts |
| P77 | held in part | A TLS fleet on S3 rolled out two other models, with new sizes and `latest`: 773 batches, 12,800 rows exact for their named model. Pauses of writes were not timed; no tables. |
| P78 | held in part | A killed `resize` was run again |
| P78 | broken | The two finds on `rollout --graph`. |
| P79 | held | Old machines off and wiped, all restarted: exact (once) |
| P81 | held | Repeats over HTTP |
| P81 | held in part | A named repeat, at one gateway |
| P82 | held | JSON and Arrow |
| P82 | held in part | JSON and Arrow have the client's bits; `at_least`; `seen` of 45 bytes. No faults |
| P83 | held in part | 400 and 415 applied nothing; a read's 503. No 413, 429 or 504 |
| P84 | held in part | 63-bit ids and sequence; 10,000 and 100,000 ids, and one more; timeout 301. Not 16 MB |
| P85 | broken | Two finds of copies. Six prefixes of a 5,000-row file were refused, and one that differs after row 20 applied (3a0c5727) |
| P88 | broken | By the finds. Plain topics held under faults |
| P89 | broken | Two finds of orphans. TOASTed values, 13 column types, and a new key value after a migration held |
| P90 | held in part | Order within 15 partitions, and 541 committed transactions. Aborts only in one backlog, since the test broker is wrong |
| P92 | held in part | 298 bad records of plain topics were all in the file. A stop applied what preceded it |
| P94 | held | Feast 0.69, two stores and three threads: 8,289 reads, 0 wrong, 0 backwards, 0 old and unmarked, 513 marked; 15 `Unavailable` within 3.03 s of 3. Paused workers and log, a kill, a resize, `down` and `up`, a fork. 63-bit ids, aliases, `feast serve`; writes refused. No types or rollout |
| P95 | held | 2 dumps equal the reference |
| P95 | held | 4 dumps, ids and rows. |
| P97 | held | 2 backups equal the record |
| P97 | held in part | 8 backups under writes and faults of S3 had exactly the oracle's edges and features. But see `backup s3://`. |
| P98 | held | 9 old and 9 new backups restored; batches sent again. |
| P99 | held | The nine releases above, on `up`. Not `4293658`, `32cb6ec`, `3266c08`, Debezium, real clocks or old fleets. |
| P102 | held in part | 28 models in `serve`, with no cluster: 10 within 5e-7 (scaled) of float64 on a larger graph with a hub, 18 refused, no crash |
| P103 | held in part | GCN, GAT, GATv2, Transformer and SAGE |
| P107 | held in part | Two types |
| P108 | held | Removals by attributes |
| P114 | held | 9 rotations after upgrades; 4 on `up` under load (3 interrupted and repeated, one adding TLS); 2 of a fleet; 1 on a full disk. The old admin token failed in the 6 under load. |
| P131 | broken | The two finds on `rollout --graph`. |
| P133 | held | 6 releases: repeats give position 0, and `ingest` and Kafka go on exactly. Not PostgreSQL after a restore. |
| P133 | broken | The restore's find. Otherwise the restored connector went on from the backup |
| P137 | held in part | Of 17 marking folders above a plain one, 11 were refused. Six were added |
| P138 | broken | Commented headers |
| P140 | broken | A second snapshot, only after a forget. Without one it stopped |
| P141 | broken | Only after a forget. Otherwise new groups neither lost nor doubled |
| P148 | held | All records |
| P149 | held | Typed records |
| P150 | held | `edges`, `features` and `assuming` at their positions |
| P151 | held | `replay` had a cluster's bits for 80 queries, with `within` and `latest` |
| P159 | held in part | A restart from the cache with S3 down, and with the cache deleted |
| P160 | held | Not healthy, with the cause, while saves failed; size and age shown. (A first test looked for the wrong words) |
| P162 | held in part | 47 MiB refilled in 7 to 17 s; the disk's share not measured |
| P168 | held | One clock at each position |
| P171 | held in part | `advance_clock`, with repeats |
| P173 | held in part | Expiry; not the counters |
| P174 | held | Default times, and removals of the oldest |
| P175 | held | `latest`, through rollouts too |
| P178 | held in part | 355 answers with `assuming` were exact |
| P178 | held in part | HTTP `assuming` had the write's bits; `edges`, `features` and `/openapi.json` answered. No `/v1/clock` |
| P179 | held in part | `edges` and `features` equal the record; not the tokens |
| P180 | held in part | The same bits from CSV, gzip, JSON lines, zones, indexes and merged files; no output after a bad input. Not the memory, or replacing files |
| P183 | held in part | 17 workers were exact after losses; the source of the replay not checked |
| P184 | held in part | A gateway of 2 processes never went back |
| P188 | held in part | Ids and kinds out of range |
| P190 | held in part | 200 characters, and unprintable names. A client may use the name `~a` |
| P192 | held in part | No refusal or mark from 10 s after a flood; memory not measured |
| P198 | held in part | On a full tmpfs `up`, `backup`, `rotate-tokens` and a read worked. Freshness not timed. |
| P199 | held | 2 and 3 replicas: no wrong rows once in dispute, `ready` failed, writes went on, and it mended as documented |
| P203 | held in part | No cache on 600 MB, and one on 3 GB |
| P204 | held in part | Two clusters under one S3 prefix (once); not stores |
| P204 | held | 3 upgraded copies and one restored fleet shared a prefix, and resized; each original then restarted exactly. |
| P205 | held in part | Three loaders restored a backup from S3. Refusals not tried. |
| P206 | held in part | `up --copy` of 4 old folders gave the same rows. Not `--moved`. |
| P207 | held in part | The parts checked: old `seen` tokens are accepted (9), and 0.2.0 and 0.7.0 restore today's backup exactly. Not 0.3.0 to 0.4.0 itself. |
| P208 | held in part | Too little memory never took over; not slow workers |
| P209 | broken | The last find. |
| P219 | held in part | Ten JSON errors; 401 and 403; compressed, cut and joined Arrow refused |
| P220 | held in part | HTTP `assuming` had the write's bits; `edges`, `features` and `/openapi.json` answered. No `/v1/clock` |
| P224 | held | `keep` by edge type |
| P229 | held in part | A backup's edges, within the neighbouring clocks |
| P231 | held in part | Removals of expired edges |
| P235 | held in part | The same bits from CSV, gzip, JSON lines, zones, indexes and merged files; no output after a bad input. Not the memory, or replacing files |
| P236 | held in part | The same bits from CSV, gzip, JSON lines, zones, indexes and merged files; no output after a bad input. Not the memory, or replacing files |
| P237 | held in part | Debezium's unit by its schema, and the stop without one (0f13c3df). That commit's upgrade of PostgreSQL slots was only read |
| P243 | held in part | Letter case, spaces, digits as text, categoricals |
| P244 | held | About 30 files: separators, line ends, BOMs, encodings, and compressed ones in two parts or cut short. Each was exact or refused |
| P245 | held in part | Titles and comments, but for the commented headers |
| P246 | broken | A gzip copy. Delta, `_temporary`, a plain copy, mixed formats and removals were refused, through `replay --graph` |
| P247 | broken | Copies |
| P249 | held in part | A typed dump's position, model and rows |
| P254 | broken | A second snapshot, only after a forget. Without one it stopped |
