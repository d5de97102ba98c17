# Tests that fail now and then

A test that fails once in a hundred runs has found either a race in the system or one in itself.
Running it again tells us nothing, so we look for conditions under which it fails often, and then
for the cause. We run the suite with more jobs than it has cores for, and stop and continue a test's
own process at random, for up to 0.2 s at a time.

| what failed | cause | what changed |
|---|---|---|
| A write was accepted on three full disks. | The system. A sequencer [took silence for room](full-disks.md#silence-is-not-room). | It waits for reports. |
| Reads piled up behind a dead partition, and the test timed out. | The test's rig. Its relays share one event loop with their clients and workers. Short of a core, that loop runs late, a relay says that it is busy, and the client rightly refuses a read. With the process stopped three quarters of the time, 9 runs of 12 failed. Merely slowing it failed none of 23. | The rig's relays ignore their loop's lateness, and 12 runs of 12 passed. A test of its own gives a real relay made-up lateness. |
| A snapshot's copies were miscounted, once. The message was lost, and 29 more runs passed. | Not known. We found two ways. The stores were asked once, and one that is connecting or changing servers misses the question: run times came in steps of the 10 s timeout. And two stores may both send a lost copy, so a partial file can briefly lie beside the whole one. | The question is repeated while a store is silent, which `status` gains from too. The test compares the copy's bytes at once, and then waits for the partial file to go. |
| A Kafka connector that joined after an outage got nothing done in 60 s. | The test broker. It keeps dead members for ever, so a rebalance waits its full 6 s. It then expires the member that has been waiting, whose session is also 6 s. That one joins again, and so on, until the members happen to come in another order. Bare consumers do the same. | The test sends `LeaveGroup` for each member that it has paused or killed. Its faults and its checks are the same. |
| A request to a new log was never answered. | The system. Each node samples its Raft groups every 0.3 s. If a new group's leader had not yet sampled it, the others took that leader for absent, and called an election against it. That happened in 10 of 30 new logs. | A server that reports any group is present. 0 of 40. |
| Three tests of the client. One failed in a squeezed run, and two when we blocked their event loop for 0.1 to 0.35 s at random moments. | The tests. One counted open reads while a repeat of its first read was still open. One changed the clock before the worker's greeting had come. One expected the trailing replica's answer, though the client heard of that replica only if two heartbeats happened to alternate. | Each now waits for the state that it assumed. The last also catches a client that asks the leading replica needlessly. |
| A stalled peer did not hold the others back at their source, in 1 run of 16 on a busy core. | The test. With two threads, the moment of the stall depends on their timing, and 0 to 5 jobs were left to hold back. | That is now asserted of a stall as the layer begins, which left 6 to 12 in 42 trials. The later stall is still checked for its buffers and bits. |
| A stall was not traced to the worker that had been paused. | The system. A worker that was paused while it waited for a peer counted the whole pause as that wait. | No sleep counts for longer than was asked for. The test is unchanged. |
| A read of a healthy partition was refused in a test of overload, when we stopped its process. | The test. Its relays share the client's loop, so a stall made them busy by themselves, or late. The client then asked the other partition's relay too, which became overloaded. | Only a worker can make that test's relays busy, and its client does not go round them. A relay that hides its worker's overload fails it, as does a client that refuses every partition. A client with no patience failed it before, and now fails a separate test, on a clock that stands still. |
| Two overloaded replicas were awaited in vain, or a read that should have been in flight was not. | The test. It ended the load at the first refusal, and then waited for a state that needs load. And it took 0.1 s for proof that a read had left. | The load goes on until that state, and the read is waited for. A client that always hedges fails it. |
| A forking client chose the old log, when we paused the new one's node for 0.9 s. | The test. Its fixture has clients wait for slow addresses, but that did not reach the process that the test starts. | It does now. |
| A majority did not replace a snapshot. | The system. A worker [missed its own digest](bugs/worker_misses_its_own_digest.md). | The test is unchanged. |
| A worker that hung before it had loaded did not ask to be replaced, once. The message was lost. | Not known. We found one way, and suspect another. The watch excuses a hang while other threads use 2% of a core, and a test shares its process with what earlier files have left: with such a thread, this test and one other failed. The only busy one that we found was a Kafka client's, at 2.1% just after its broker had gone, and at 0.05% later in another run. And all tests of that file used the same incarnations, so one might hear a late request of the test before. | These tests count no thread that is older than they are, and each has its own incarnations. The Kafka client is closed. Earlier objects are kept from the garbage collector, whose full pass took 0.8 s. The system had [a like bug](bugs/waiting_clients_hide_a_hung_worker.md). |
| A Kafka connector did not catch up with a compacted topic, once. In 42 repeats on three very crowded cores, that happened once more. | In the repeat, the log: its starved nodes called 138 elections in that minute, and the connector saved no bookmark. The first message was lost. Bare consumers joined such a group about 1,460 times, each within 1.1 s. | Nothing. The tests need cores enough for their logs. |
| On crowded cores, `status` did not name a log node's silence, but said that its copy was not current. | The test. It kept the process that watches the server paused. The server can print only one line ahead of that process, by design, so an election stopped it until the pause ended. `status` was right, and the other two nodes took writes meanwhile. | It pauses that process for one look at a time, and only while all is well. Every look must say that the log lacks its copies. |
| On crowded cores, `status` had a warning about a replica just after `up` had withdrawn one. | The test. Its search for the word also finds the warning of a straggler, and by reading, a worker that has just started can rightly be called starved of CPU. | That one warning may appear, and must pass. Any other fails the test at once. |
| The lists' memory was one page larger after 30 rounds of churn than after 10, in 112 of 300 trials. | The test. Since [the compact cells](compact-cells.md), new attributes and a secret hash decide which sizes of leaf a round needs, so the most that any round has needed creeps up. In three runs of 3,000 rounds it reached 1.19 MB, from 1.06, and no block was left after any round. | Its edges repeat every ten rounds, so the same equality must hold. It also requires that no block is left after a round. |

## The three whose cause was not known

We repeated each on crowded cores, and none showed again.

| | repeats | |
|---|---|---|
| the miscounted copies | 19, over three tests | Reading found [a third way](bugs/scrub_judges_a_replaced_copy.md), in the system. |
| the hung worker | 300 | Nothing new. Any other busy thread of a worker still excuses a hang before it has loaded. |
| the compacted topic | 2 | A starved log's failed elections are [an open bug](bugs/failed_election_on_starved_cores.md), with an expected failure. |
