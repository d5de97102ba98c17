# One large batch on a narrow link stopped all writers

**How it showed.** With one log node on a 50 Mbit/s link, one client's batches of 8 MB stopped another's small writes.
It depended on who led: when the narrow node led everything, the longest gap was 7 to 30 s in six runs of six, and no
large batch was saved in its 20 s.

**Found by.** The review of `4293658`.

**Cause.** A batch takes 1.3 s to cross that link, and cuts and Raft's heartbeats wait behind it on the same connection.
The servers then dropped the route, and the writer sent the batch again. Datagrams passed the queue, so the node was not
called unfit, and went on leading.

**Fix.** A route is *stalled* when nothing that a peer sends through it has come for seven of that peer's heartbeats,
while both servers answer. That counts as a lossy link, so the node is named and the others lead. The longest gap was
then 0.6 to 1.6 s in eight such runs.

**Test.** `test_either_route_may_stall_but_not_while_it_is_made_or_its_machine_is_starved`, in
`tests/log/nats/test_routes.py`.

**Cost.** While only one route is stalled, both of its ends are unfit, so a sound leader may hand over too. If all three
links are narrow, nothing is moved.
