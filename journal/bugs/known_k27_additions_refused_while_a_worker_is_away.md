# Additions are refused early while the only replica's worker is away (fixed in part)

**How it shows.** A worker with a limit of 2 GiB and an all but empty graph is killed. Additions get `Overloaded` long before the documented backlog of 128 MiB a core.
With the worker running, the same 3,000,000 additions, of 54 MB, are all taken. Nothing is lost.

**Found by.** The checks of the promises, and again the tester of the clients' record.

**Cause.** A worker prices each addition at its worst, as two new vertices, and reports room for 1.4M of them. A living worker corrects that several times a second.
In an outage its last report stands, since whatever is acknowledged must fit when it returns.

**Fix.** Each report now also has a price for an edge, and one for an id. While no replica is whole, the sequencer charges a batch for its edges and its distinct ids, and never more than before.
An edge between ids that are paid for costs a quarter of the worst, or more if it has attributes, if tables are about to double, or if a hard limit is near. Rows of features pay in full.

**Test.** `tests/log/sequencer/test_outage_room.py` gives a real report to the real admission, with no cluster.

**Cost.** Reports have two more numbers. In an outage the sequencer sorts each batch's ids.

**Still open.** Ids that only different batches share are paid for in each, so small batches gain little. The file's last test is expected to fail. A sequencer that takes over during the outage has no prices, and charges in full.
A set of all the backlog's ids would have to follow commits, removals and failovers, and would still charge for vertices that the worker already has.
