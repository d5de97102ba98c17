# Cheaper clients and relays

**The problem.** Five load machines of 8 cores were saturated by 136 shares, nearly whatever they read. Kestrelmart would have
50 such machines, with 20 shares and 3 relays on each, and far more messages for each share than 17 workers need.

## Relays on the client's own machine

A client chose its team at random, so nearly every relay that it used was on another machine. Every row crossed the network
twice, and so did every client's message. On our virtual machines a byte costs 5.8 ns, a message 40 to 110 µs, and a machine moves
about 200 MB/s. This is arithmetic, for one load machine with 125 workers:

| | teams | a client asks | a worker hears from | messages a second on its network | MB/s in, out |
|---|---|---|---|---|---|
| at random | 25 of 5 | 5 relays, every 12 ms | 25, every 13 ms | 43,000 | 112, 71 |
| each machine's relays are a team | 50 of 3 | 3 relays, over loopback | 50, every 20 ms | 12,500 | 47, 6 |

The price is that a worker hears from twice as many relays. We let a large worker take a third more messages for that, which
makes the pause 20 ms and not 27. Workers of one core cannot afford it beyond 16 machines, so there the teams stay as they were.

We ran one such machine's reads on loopback (`benchmarks/read_path.py`, with 125 servers of zeros, 20 clients, and the teams
and pauses forced). It shows that a relay has room, and nothing of the network, which is where the gain should be:

| three runs each, of 5 s | a relay | a client | p50, ms | p99, ms |
|---|---|---|---|---|
| 5 relays, with as many messages for each share as in the first row | 18, 19, 14% | 14, 14, 10% | 32, 33, 30 | 43, 45, 43 |
| 3 relays, as in the second | 27, 23, 27% | 12, 10, 12% | 27, 25, 25 | 37, 52, 37 |

Six more runs, of both kinds, failed while other programs crowded the cores. In the two whose errors we kept, reads had been refused.
For the last two of each row we turned refusal off, and niced the clients as the fleet's script does.

A client finds its own machine by asking the system for a route to each relay's host, in a thread, after it has begun to read.
Listing a machine's identity in the registry would have changed a stored format, and comparing host names fails where nodes are
given addresses.

## The code is always cold

A profile of a reading process has no hot spot: no function has 7%, and the kernel has a tenth. Each wake-up runs a few hundred
different small things once, on caches that other processes have emptied. So we removed steps, and tuned none:

- A client takes in all its relays' answers to a bundle at once, unless one is late.
- It looks after its relays every 30 ms, not 10.
- Reads that come long after the last departure leave at once. That saves a timer, and 3 ms.
- A relay sends each client all its answers of a turn in one system call.
- A relay asks its clients to gather for a part of its workers' pause, up to 8 ms. Its own costs would ask for none.

Old and new ran at once on the same seven busy cores, each with four shares, against 17 workers and 3 relays
(`bench-fleet load steady --scale 0.02`). These are two runs:

| cores for each share | a reader, with its client | a writer, with its client | read p50, ms |
|---|---|---|---|
| before | 0.156, 0.157 | 0.066, 0.066 | 16.0, 17.8 |
| after | 0.137, 0.136 | 0.063, 0.062 | 12.7, 14.3 |


That is far less than we had hoped for. The reason is in these figures, from the same crowded host:

| | |
|---|---|
| checking a batch of 30 updates, in a loop | 22 µs |
| the same, after a sleep of 10 ms | 276 µs, and 108 for waking |
| a reader that sleeps 10, 20 or 100 ms at a time | 0.119, 0.082 or 0.044 cores |

So a reader costs 0.035 cores for its 650 requests and 40,000 ids a second, and **0.85 ms for each bundle**, over some 55 NumPy calls of which
none is 3% of the whole. Only fewer bundles help much, and they cost latency: sleeping 20 ms saves 31%, and on paper adds 9 ms at p99. The generator
has an option for that. Writers whose batches fall due together, as in a large fleet, take 0.025 cores each, and not the 0.06 above.

| lost | |
|---|---|
| Judging a block of answers in one kernel, in a thread ("Judge the benchmark's answers a block at a time") | 0.134 cores against 0.135, and 0.142 against 0.141 with Kestrelmart's ids. The thread cost what the loop saved. |
| Blocking the generator's loop while it sleeps, so that answers wake nobody | 14% less, for up to 10 ms more. A longer sleep gives twice that for the same. |
| Having a machine's clients leave just before its relays do | Not built. Twenty clients would want a core at one instant, and one that came late would lose a whole pause. |

## A relay that waits for a core

Those refusals were a fault. A relay called itself busy once its loop had been 5 ms late four times running, which any shared machine
brings about. A stall of 0.12 s then made its clients refuse reads. Now such lateness counts only if the loop was running for four fifths of the time.
Otherwise it takes 75 ms, again and again.

| one relay, on loopback | before | after |
|---|---|---|
| taking 15% of a core that three busy programs share, and stalled for 0.15 s each second: reads refused in two runs | 171, 0 | 0, 0 |
| the same: times that it found itself busy, of about 430 | 27, 2 | 0, 0 |
| offered 5M ids/s, which fills its core: times busy, of about 450; p99 | 94; 0.40 s | 104; 0.33 s |

On cores so crowded that reads took up to seconds, both versions still refused them.

## Idle clients load the log

Each client follows three parts of the registry. It looked for lost announcements five times a second, and read everything again every 11 s.
Those intervals grew with the keys, on the assumption of one watcher for each. Kestrelmart has 150 workers and over 1,200 clients.
Now a client guesses the crowd from the number of relays. With 150 workers and 150 relays listed, 200 idle clients took 0.50 cores of the
three log nodes before, and 0.15 after. The price is that in such a cluster a lost announcement is noticed after 4 s, not 0.75.

## Checking at Kestrelmart's size

We ran one of 50 load machines' part of the oracle, with made-up peers and no network, on seven busy cores. Dealing the graph took 35 s, and would send
1.2 GB. After a run of 180 s the steps of the check add up to about 40 s, with 0.6 GB to send and a peak of 9 GiB. We changed nothing there.

## What we got wrong

- We took the generator's own work for a third of a reader, from a profile. Removing it gained nothing, so we suspect that it was mostly the cost of running first after a wake-up.
- We first compared on saturated cores, where wake-ups merge by themselves and every variant looks alike.

## A second try, for the large rig

Its load needs about eight cores, and has five. We ran one process of each kind against an empty cluster: 10,200 requests a second, or 25 writers of 300 updates.
Old and new ran at once, on a crowded Zen 5, twice.

| CPU, with the generator | before | after |
|---|---|---|
| a read, with all of the changes below | 84, 80 µs | 75, 74 µs |
| a write, if batches are drawn 25 at a time and not 10 | 656, 629 µs | 630, 604 µs. Not kept: it coarsens the stream for 4% |

The client runs two coroutines for a read and not four, gathers positions and marks once for a bundle, and uses msgspec's structs for two tuples.
The generator collects its records a block at a time. We did not time these apart.

**That is a tenth, and the rig needs four tenths.** `perf` gives the interpreter 58 to 62% of either process, NumPy 9 to 13%, and the operating system 8%. No function stands out.
Drawing traffic is 13% of a reader and 30% of a writer, so even drawing all of it ahead would leave over six cores, and it would take 8 GB for three minutes.
This machine's Python was built without profile-guided optimisation. What is left is fewer steps for each write (`log/writer.py`), or fewer, fuller bundles at the cost of latency.
