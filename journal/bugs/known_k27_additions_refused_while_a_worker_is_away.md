# Additions were refused early while the only replica's worker was away (a limit remains)

**How it shows.** A worker with a limit of 2 GiB and an all but empty graph is killed. Additions get `Overloaded` long before the documented backlog of 128 MiB a core.
With the worker running, the same 3,000,000 additions, of 54 MB, are all taken. Nothing is lost.

**Found by.** The checks of the promises, and again the tester of the clients' record.

**Cause.** A worker prices each addition at its worst, as two new vertices, and reports room for 1.4M of them. A living worker corrects that several times a second.
In an outage its last report stands, since whatever is acknowledged must fit when it returns.

**Fix.** Each report now also has a price for an edge, and one for an id. While no replica is whole, the sequencer charges a batch for its edges and its distinct ids, and never more than before.
An edge between ids that are paid for costs a quarter of the worst, or more if it has attributes, if tables are about to double, or if a hard limit is near. Rows of features pay in full.

**Test.** `tests/log/sequencer/test_outage_room.py` gives a real report to the real admission, with no cluster.

**Cost.** Reports have two more numbers. In an outage the sequencer sorts each batch's ids.

**Second fix.** Ids that only different batches shared were paid for in each, so small batches gained little. And a sequencer that took over during the outage had no prices.
The sequencer now keeps the ids that committed batches have paid for in this outage, in a table of 32 MiB with one place for each id. What it forgets, by a collision or a failover, is only paid for again.
Each cut has the prices. The test that was expected to fail now commits its 60 batches through a real `Leader`, and they fit.

**The limit.** A vertex that the worker already has is paid for once, as if it were new. Only the absent worker could tell, and whatever is acknowledged must fit when it returns.
Rows of features still pay in full.
