# Additions are refused early while the only replica's worker is away (open)

**How it shows.** A worker with a limit of 2 GiB and an all but empty graph is killed. Additions get `Overloaded` long before the documented backlog of 128 MiB a core.
With the worker running, the same 3,000,000 additions, of 54 MB, are all taken. Nothing is lost.

**Found by.** The checks of the promises, and again the tester of the clients' record.

**Cause.** A worker prices each addition at its worst, as two new vertices, and reports room for 1.4M of them. A living worker corrects that several times a second.
In an outage its last report stands, since whatever is acknowledged must fit when it returns.

**Fix.** None. Admitting more at a lower price could acknowledge writes that the worker can never apply. The sequencer could charge for vertices only by the distinct ids in the backlog, and for edges apart.
That needs two prices in each report, and a count of distinct ids on the path of every write.

**Test.** `tests/log/sequencer/test_outage_room.py` is expected to fail. It gives a real report to the real admission, with no cluster.
