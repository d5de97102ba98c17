# The record of 0.7.0

A model that had not written the code made it at `a28b2471`, on eight cores of its own. Its checker caught a planted lost batch, and a position that was turned back.

## Records

| run | cluster | faults and commands | batches | rows checked | wrong |
|---|---|---|---|---|---|
| r1 | 2x2 workers, spare, 2 relays, TLS | 31 | 26,186 | 1,286,153 | 0 |
| t0, t1 (typed) | 2 copies, relay, mock S3 with 6 kinds of fault, manual clock | 23 | 22,398 | 1,050,707 | 0 |
| t2 (typed) | 17 workers, spare, 2 relays, real clock | 11 | 12,892 | 410,306 | 0 |

The typed runs have types, attributes, attention, `within`, `latest` and Arrow, against PyG in float64. t2's last fault wiped all 17 workers' disks, which P48 excludes (the tester's mistake). It never recovered, so t2 has no final canary check or `verify`.

## K44 and K46: not reproduced, not ruled out

- K44: 18 workers, TLS, relays, 7,200 updates/s: 0 of 9,109 reads marked in 135 s before and after a flood. Reads and graph were far smaller than in the original.
- K46: same cluster, ballast leaving about 6, 3.5 and 2 GiB of the cgroup: 0 of 1,408 writes refused. The model had no times.

## Promises

"Held" covers only the part that is named, at this small size. All others were not checked, among them resizes, P6, P17, P23, P52 and P199. The host stole 1 to 18% of a core.

| id | result | how it was checked |
|---|---|---|
| P1 | held | canaries and rows after kills, pauses and cuts: r1, t0, t1 |
| P2 | held | canaries and rows after kills, pauses and cuts: r1, t0, t1 |
| P3 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P4 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P7 | held | canaries and rows after kills, pauses and cuts: r1, t0, t1 |
| P8 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P9 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P10 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P11 | held | empty log disks (r1), one damaged (t1), one old (t2, rows only) |
| P13 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P15 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P19 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P21 | held | a backup of 1 worker restored on 3 of 2 cores: same bits, 3,000 rows |
| P22 | held | features of 1e4 on 200,000 edges; not 2^32 edges or infinity |
| P25 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P26 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P27 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P29 | held | all records, with forked and adopting clients; worst error 1.9e-6 |
| P33 | held | log paused for 13 s: reads went on, marked from 2.0 s |
| P34 | held | a refused write was absent at the end of `stragglers` |
| P35 | held | NaN, infinity, over the limit, bad ids and kinds: refused, nothing applied. A Python list with an id of 2^63 names no row |
| P36 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P37 | broken | the find: RuntimeError after a fork inside a coroutine |
| P40 | held | 385 large reads refused at once; a small client never was |
| P44 | held | empty and 7.99 MB batches; 2M ids in order |
| P49 | held | one of 3 copies paused or cut: 0 of 5,003 plain reads failed or marked. See the lead on `assuming` |
| P50 | held | cut from peers, and a 300 kbit link: named, replaced in about 8 s |
| P51 | held | a flood and a stalled log replaced nobody |
| P53 | held | relay killed, cut and muted in r1: no read failed; milliseconds not judged |
| P54 | held | one log node killed, cut or muted: writes waited at most 1.2 s; no slow disks |
| P55 | held | one log node killed, cut or muted: writes waited at most 1.2 s; no slow disks |
| P57 | held | empty log disks (r1), one damaged (t1), one old (t2, rows only) |
| P63 | held | whole within 28 s of each fault that is within the assumptions |
| P64 | held | healthy after `up`; another --workers refused |
| P65 | held | healthy after `up`; another --workers refused |
| P68 | held | `down` left no process; `status` then worked |
| P70 | held | `down` left no process; `status` then worked |
| P75 | held | t1: S3 down, slow, dropping answers, rotten, refusing deletes, emptied |
| P80 | held | other types refused |
| P81 | held | JSON and Arrow through a gateway of 2 processes |
| P82 | held | JSON and Arrow through a gateway of 2 processes |
| P84 | held | limits on ids, edges, features and timeout; the clock's token; OpenAPI's paths |
| P95 | held | 3 typed dumps equal the reference |
| P96 | held | a dump of 196,253 rows: 0 of 242 reads marked |
| P97 | held | 4 typed backups equal the record, within the neighbouring clocks |
| P98 | held | a backup of 1 worker restored on 3 of 2 cores: same bits, 3,000 rows |
| P103 | held | GCN, GAT, GATv2, Transformer and SAGE in HeteroConv |
| P107 | held | typed records against float64 |
| P108 | held | typed records against float64 |
| P110 | held | no torch mapped in any server |
| P111 | held | 19 listeners, all on loopback; modes 600 and 700 |
| P113 | held | 19 listeners, all on loopback; modes 600 and 700 |
| P114 | held | old token refused; data, sequences and `seen` kept; not interrupted |
| P130 | held | 10 misses raised the metric by 10; `status` counts misses too |
| P133 | held | repeats after a restore applied only what it lacked; old `seen` refused |
| P134 | held | repeats after a restore applied only what it lacked; old `seen` refused |
| P144 | held | unknown metadata refused |
| P145 | held | a --host off loopback without TLS refused |
| P148 | held | all records: five ops, gaps, repeats, tiny timeouts |
| P149 | held | typed records against float64 |
| P150 | held | `edges` and `features` equal the record |
| P151 | held | `replay` gave the cluster's bits, at and after the events' time |
| P168 | held | typed records against float64 |
| P171 | held | manual clock, default times, removals of the oldest: t0, t1 |
| P173 | held | typed records against float64 |
| P174 | held | manual clock, default times, removals of the oldest: t0, t1 |
| P175 | held | typed records against float64 |
| P178 | held | 790 reads with `assuming` were exact |
| P179 | held | `edges` and `features` equal the record |
| P180 | held | `replay` gave the cluster's bits, at and after the events' time |
| P181 | held | 3 even slices, back within 8% at 8 s after a fault |
| P183 | held | 17 workers, exact after a worker's loss |
| P184 | held | JSON and Arrow through a gateway of 2 processes |
| P188 | held | NaN, infinity, over the limit, bad ids and kinds: refused, nothing applied. A Python list with an id of 2^63 names no row |
| P190 | held | 200 and 201 characters; a repeat with another batch. `~x` was accepted |
| P214 | held | same bits through a gateway's URL; not the install |
| P215 | broken | the find: RuntimeError after a fork inside a coroutine |
| P218 | held | changing --gateway-cores restarted only the gateway |
| P220 | held | limits on ids, edges, features and timeout; the clock's token; OpenAPI's paths |
| P221 | held | clocks are NaT without `keep` |
| P224 | held | typed records against float64 |
| P225 | held | typed records against float64 |
| P228 | held | no `time` and 2 days ahead refused; an old edge dropped |
| P229 | held | 4 typed backups equal the record, within the neighbouring clocks |
| P231 | held | manual clock, default times, removals of the oldest: t0, t1 |
| P249 | held | 3 typed dumps equal the reference |
| P258 | held | `edges` and `features` refused to read and write tokens, in Python and HTTP |
| P263 | held | an unknown key in --config refused |
| P264 | held | 208 series; every metric in operations.md exists |
| P265 | held | every line of output was JSON |

90 rows.
