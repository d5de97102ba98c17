# Reads, windows and snapshots in one process

All figures are from `graphtide-lab bench steady --rate 120k` on the standard rig, in a virtual machine
whose other cores were busy. Each is a single run.

## Reads behind a window

A request touches all eight workers, and waits for the slowest. Each worker's dataflow thread keeps
a core busy, so what matters is how soon its main thread gets one when a request arrives.

We changed the threads' scheduling once a second during one run, and timed reads of 200 ids from
an extra client, about 1,300 for each setting:

| dataflow thread | main thread | p50 | p99 | worst |
|---|---|---|---|---|
| normal | normal | 5.3 ms | 18.4 ms | 35 ms |
| nice 10 | normal | 4.7 ms | 14.8 ms | 34 ms |
| nice 19 | normal | 4.2 ms | 14.6 ms | 35 ms |
| `SCHED_IDLE` | normal | 3.8 ms | 11.2 ms | 20 ms |
| **nice 10** | **slice of 0.1 ms** | 4.1 ms | 12.9 ms | 17 ms |
| `SCHED_IDLE` | slice of 0.1 ms | 3.9 ms | 11.9 ms | 19 ms |

`SCHED_IDLE` is the fastest, and we did not take it. Beside any busy process such a thread gets
0.3% of a core, and if it loses the core while holding the interpreter lock, reads and probes stop
with it. At nice 10 it gets a tenth.

Niceness did next to nothing the first time that we tried (p99 18.8 ms without, 17.7 ms with). Each
node then ran in a session of its own, and Linux shares cores between sessions first.

## Starved by other programs

A tenth of a core is not enough. The independent check twice saw a cluster stay stale for over 90 s on
an overloaded machine, and the first rehearsal of [the soak](soak.md) fell 30 s behind in the same way.
A worker that has a core to itself cannot move away, and a replica goes at the pace of its slowest worker.

| option | |
|---|---|
| no niceness | the table above: read p99 18 ms, with a limit of 20 |
| raise the main thread instead, or take the niceness back | takes a privilege |
| normal priority whenever rows are stale | a recovering replica would starve a healthy one on the same cores, and a one-core machine its own reads. Not built |
| **normal priority for a minute, once the kernel's count shows the thread waiting behind other programs four times as long as it ran** | chosen. The work moves to a second thread, which was never niced |

`graphtide-lab bench steady --shares 2 --rate 38k --seconds 40`, with one busy loop put on the first
worker's core after 5 s. One run each, on a machine that was busy besides:

| | send to visible, p50 | stale reads | refused writes |
|---|---|---|---|
| always niced | 3.9 s | 34,029 | 831 |
| now | 0.57 s | 8,003 | 291 |

It looks only between windows, so the first starved windows still make rows stale, and did so again
each minute for as long as the other program stayed, [until that was mended](bugs/trouble_after_recovery_on_full_cores.md).

## Snapshots that made rows stale

With windows of 0.3 s, send-to-visible was usually under 1 s, but jumped to as much as 2.05 s when
one worker copied its graph, and rows went stale. The copy took 0.4 to 0.75 s in the cluster, and
0.05 s when we timed it alone.

The difference was the memory. This virtual machine hands free pages back to its host, and touching
140 MB takes 0.03 s if the pages were used a moment ago, and 0.4 s if they were not.

| tried | result |
|---|---|
| touching and freeing 140 MB on another thread just before | no use: often the copy got other pages |
| glibc keeps freed arrays of up to 16 MB | the starting point: 0.4-0.75 s, peak 1,532 MiB |
| **glibc keeps all freed arrays** | 0.05-0.13 s, peak 1,771 MiB |

The copy now mostly reuses what loading the partition left free. That costs 240 MiB of the 2 GiB.

A worker also puts a snapshot off while it lags. Before that, a restarted worker saved one in the
very seconds in which its replica was trying to become fresh.

## How often

After 60 s, or after 96 MB of a worker's share of the log. Replay is bounded by that, and so is the
log. The first periods differ between workers, so their copies and uploads take turns. We did not
sweep the 96 MB. It later became [a number of records](resuming.md).
