# A machine that was frozen along with its clocks left old rows unmarked

**How it showed.** The documents admitted it. Some hypervisors stop a guest's clocks while it is paused. Its worker then took a read index
from before the pause for a recent one, for up to 2 s.

**Found by.** The review of `4293658`.

**Cause.** Freshness was judged on the worker's clock alone.

**Fix.** Every answer already carries that clock. A client or relay now compares it with its own, from one answer to the next and across
connections. If it has provably lost time, the worker's rows are marked until its clock has gone 2 s further.
The worker also compares its clock with the log's in each read index, and gives up its earlier ones if it has lost time.

**Test.** `tests/client/test_frozen_clocks.py`, `test_every_worker_whose_clock_has_stood_still_gives_up_its_read_indexes`, and
`test_expired_read_indexes_make_no_row_fresh_even_if_they_are_reached_later`.

**Cost.** A client that first hears of such a pause long afterwards marks fresh rows for 2 s, and so may one whose worker's machine has rebooted.
Read indexes between workers have one more number.

**What that left open.** A client had nothing to compare if it had only just connected. After a long silence it allowed 2% of that time for drift.
And a relay that was frozen with its workers noticed nothing, since no client looked at the relay's clock.

**A failed attempt.** We made a worker hold a new connection's greeting until it had heard from the log: the commit "Try holding a new reader's greeting..." is followed by its removal.
On an idle cluster, with links made on first use as they are beyond 32 workers:

| | without | with |
|---|---|---|
| a first read, median and slowest of 30 | 3 and 6 ms | 79 and 200 ms |
| a first read with a timeout of 1 s, just after the log was paused | answered, 3 of 3 | `Unavailable`, 3 of 3 |

We concluded, wrongly, that a read could be safe only by waiting for the worker or by being marked. The client can ask the log itself.

**The second fix.** For 2 s after a server's first answer, or its first after 2 s of silence, its rows are *unproven*. The client asks the sequencer which position
was the newest at each 0.1 s of the last 2 s, and marks the unproven rows that are behind. With no answer it marks them all. Relays pass the doubt on in each row,
so they need not ask. Read tokens may put this one question through the proxies. It is answered with the next cut, and brings that forward to at most 20 ms after the last.

One worker, a read token, an idle cluster, one run each. The worker was stopped for 3 s, and a preloaded library took that time off its clocks.
A write was acknowledged at the start, and a client connected after 2.1 s and read.

| | `7adf3aaf` | now |
|---|---|---|
| old rows, of 5 reads | 5 unmarked | 5 marked |
| `connect`, median and slowest of 30, ms | 17 and 209 | 13 and 123 |
| the first read | 1.8 and 4.2 | 0.7 and 1.1 |
| a read after 2.3 s of silence, of 5 | 1.3 and 1.6 | 5.4 and 7.2 |
| healthy rows that were marked | 0 | 0 |

**Options that were not built.**
- Ask only for the newest position, and wait until the worker has it. That trusts no other clock. But each first read, also after every handover
  and every replaced worker, would wait out the worker's whole lag, and one with a shorter timeout would be marked in a healthy cluster.
  `connect` does it, for at most 0.5 s, where waiting costs no read.
- Judge every row by the log, and drop the comparison of clocks. Every client would ask all the time, and mark everything when it alone was cut off from the log.

**What that left open.** If the sequencer is frozen with the worker, and no other takes over, it misdates its positions. That is what happens to a cluster on one machine.
A client that first met the worker after `connect`, as through a relay, or whose 0.5 s ran out, got old rows unmarked until the worker had applied what it lacked.

**The third fix.** The client no longer takes the sequencer's dates on trust. The log's clock never runs faster than the client's, so an earlier answer bounds
what it can have shown 2 s before a read. The position of that moment is fresh whatever was frozen. Without an earlier answer it is the position at `connect`.
A row that is behind this, but not behind what the sequencer takes for 2 s old, is read again at that position, for up to 2 s or 90% of the timeout, and is otherwise marked.
`connect` waits for up to 2 s in place of 0.5, but for one replica of each partition, and not for a worker that is already known to be stale.

The bound loosens by 2% of the time since the earlier answer, so an idle client asks every 10 s. One that has read asks every 1.5 s. We added that after a healthy cluster marked 1 of 36 reads
that came after a silence with a timeout of 0.1 s: the log's answer had taken over half of that. Questions that no read waits for bring no cut forward.

One worker and one relay, a read token. After three writes of 300,000 edges, every process of the cluster was stopped for 3 s, and the preloaded library took that off their clocks.
(NATS's own clocks ran on, since Go does not call libc.) A new client then read every 10 ms until it had the last write. The other rows are from a healthy cluster at about 100,000 updates/s.

| | the second fix | the third |
|---|---|---|
| old rows unmarked, in two trials | 32 and 38 | 0 and 0; the first read took 0.5 s |
| `connect`, median and slowest of 18, ms | 20 and 156 | 26 and 208 |
| the first read | 3.3 and 9.3 | 3.8 and 96 |
| the same without a relay | 1.5 and 3.3 | 1.3 and 1.8 |
| a read after 2.3 or 11 s of silence, of 36 | 20 and 33 | 1.8 and 8.1, in a later run with the questions every 1.5 s |

## Why a new client must wait

Take a worker that has yet to apply a batch which was acknowledged 0.5 s ago. In one history a client now connects and reads. In another, the whole cluster is frozen for an hour,
and then the same happens. Every message that the client gets is the same in both, and it has no earlier one to compare. So whatever it does in the healthy history, it does in the other,
where that row must not be given unmarked. It can only wait for the batch, mark the row, or fail. We wait, and mark if the timeout is too short.

**What is left** is the assumption: a reader that is frozen too sees a world in which no time has passed. A gateway [asks another machine](known_k13_frozen_gateway_and_worker.md), if there is one.

**Test.** `tests/client/test_frozen_clocks.py`, `tests/client/test_unproven.py` and `tests/log/sequencer/test_recent.py`.
