# A load that fits the large rig

**The problem.** The large rig's load is 81,700 requests and 5,000 writes a second. It took 8.5 cores where it has five, and sent reads up to 23 s late. So it could not judge the rig.
[An earlier try](cheaper-clients.md#a-second-try-for-the-large-rig) gained a tenth.

**How it was measured.** One process of each kind ran for 7 s against an empty cluster, with the traffic of 1,000 shares, on a Zen 5 whose other cores were all busy. The same code varied by a third from one minute to the next.
All figures are CPU time, with the generator's own.

**The floor.** A client of 25 lines, which only joins ids, writes to a socket and cuts up the answer, took 24 to 27 µs for a request in the same load. That is 2 cores for the rig's reads, before any check.
Code is slow here because it is cold: a bundle of two reads took 170 µs in a loop, and 1,030 µs after a sleep of 3 ms.

## Reads

The steps are cumulative, and were not all timed in the same minute.

| | µs for a request |
|---|---|
| before | 54 to 68 |
| the load keeps arrays for each block, and no object for each request or record | 51, beside 54 |
| its nap of 3 ms replaces the client's lingering, which saves a wake-up | 47, beside those |
| the client: a read is its own future, with no callback; a plain array skips the general checks; a bundle ends its reads in one loop | 47, beside 68 before, in a worse minute |
| callers that last, in place of a task for each request | 34 to 45, and no gain that we could tell from noise |
| a reader that is late begins 64 reads in a turn | 30 at 20,000 a second. With 128 or no limit it took 45 to 51, and stayed late |

In a loop of 50 concurrent reads of 61 ids, the client alone went from 23.5 to 17.6 µs for each.

The rig now has five readers and not six. Busier processes are warmer: 45 and 47 µs at 13,600 requests a second, and 34 to 39 at 16,300.

## Writes

A write went from 580 to 440 µs, in one pair of runs. One loop sends for all of a process's writers, and naps for 5 ms. Ten batches become `Updates` at once.
The client checks a batch with fewer passes, and has three fewer coroutines and two fewer context managers for each write. These were not timed apart. A nap of 10 ms gained nothing.
What is left is flat: drawing has 19%, checking 9%, and no other function 6%.

## Five cores are still too few

At 40 and 400 µs the load takes **5.3 cores, projected**. It has not run at full size.

`--merge-reads` makes one call of the requests that a reader has in 3 ms, which the client would have bundled anyway. Each keeps its own record and due time, and shares the worst outcome of its call.
A request then took 16 to 19 µs, so the load would take **3.6 cores, projected**. It is off by default, since the public client no longer gets a call for each request. A run's first line says if it was on.

## Not built

| | |
|---|---|
| Drawing all traffic before the run | Drawing is now 5% of a reader and 19% of a writer, and three minutes of it would take 8 GB. |
| Sending a read when it is called, and not when it is awaited | One task could then await many. But a read that is awaited late would be older than its caller expects. |
| Leaving repeated ids in a bundle | It saves 4 µs for a request, and gives the worker more ids. |
