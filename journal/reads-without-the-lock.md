# Reads without the interpreter lock

## The problem, and how we knew

The first runs of [one worker on eight cores](one-graph-for-all-cores.md) kept up with 1.5M updates a second,
and none of them held. Read p99 was 27 to 40 ms, with a limit of 20, where eight one-core workers had 12.
At 2M ids a second it was 64 ms against 16, and at 4M reads fell seconds behind with most cores idle.

Eight event loops had become one. We timed its turns from inside, during `celebrity` at 1M updates/s:

| ms in a turn | mean | slowest 3% of turns | of that, on a core |
|---|---|---|---|
| between turns: the log's feed, and up to 3 ms asleep | 2.0 | 6.1 to 8.6 | 2.7 to 3.4 |
| checking the ids | 0.3 | 0.9 | 0.3 |
| folding about 1,300 ids | 1.5 | 3.6 to 4.2 | 2.1 to 2.3 |
| sending | 0.3 | 0.7 | 0.5 |

The loop was two thirds busy, and one turn in a hundred took 12 ms. It hardly waited for a core (0.6 ms in the
slow turns). The rest was the interpreter lock, which eight dataflow threads take between their kernels, and can
hold while they are preempted.

## Options

| option | |
|---|---|
| fold each turn on a pool of threads (`6799ab6`), and take all waiting reads in a turn (`186e62e`) | the figures above. Each helper needs the lock twice more |
| a second event loop, for reads alone | not built: it trades waiting for the feed for waiting for the lock |
| reader processes over shared memory | [prototyped](threads-or-processes.md). Every array that grows or moves would need a protocol between processes |
| the whole read protocol in a kernel | refusals, watches, flow control and TLS, all written twice |
| **a kernel that knows only the common case, and gives the connection back for anything else** | chosen |

A thread for each core waits in `epoll_wait`, inside a Numba kernel that calls the C library. It *peeks* at a
socket, and takes only whole, valid reads. So it keeps nothing for a connection, any thread can take any socket,
and giving one back to the loop needs no bytes to be handed over. It leaves the kernel once for each
publication, to fetch the new view.

A window must not reuse memory under a read, and a kernel cannot hold a Python lock. So readers count
themselves in and out with atomic additions, and the window closes the gate and waits for the count to reach zero.
Staleness is one shared number, the time until which the published position is provably fresh.

| `celebrity` at 1M updates/s, 20 s, on a busy machine | read p50 | p99 | the worker's cores |
|---|---|---|---|
| on the event loop | 9.6 ms | 31.1 ms | 4.57 |
| with the fast path (`c98b163`) | 4.0 | 7.5 | 4.12 |

Of the 4 ms that remain, 3 are the client's own wait for more reads to bundle.
[Runs on one machine](runs/one-machine.md) has the runs on a quiet machine.

## What it did not cover

[One read path](one-read-path.md) has since closed the first two, and no connection goes back to the loop.

- **TLS.** Those connections stay on the loop, and have the latencies of the first row.
- A request that arrives in pieces goes to the loop, and its connection is lent again afterwards. That is rare while
  requests are smaller than a packet or two.
- A worker of one core still gathers reads into turns, now inside the kernel, since waking costs it more than answering.

## Wrong guesses

- That folding on more threads was what reads needed. Folding was under half of a slow turn.
- That sampling who holds the lock would find one culprit. It was held for a third of the time, in short turns by twenty
  threads, and the samples could not show the few long waits that make a p99.
