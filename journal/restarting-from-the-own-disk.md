# A whole copy restarts from its own disk

**The problem.** A worker fetched its snapshot over the network at every start. For 45 GB and two passes, that is three minutes at the 0.5 GB/s that [we measured with TLS](snapshots-in-checked-parts.md), against 30 s from its own disk.
A snapshot has three copies and Kestrelmart eight workers, and with S3 no worker's machine has a store.

**Options.** They were compared on paper, and only the last was built.

| | why not, or why |
|---|---|
| Each copy saves its own snapshot locally | No network at all. But every copy pays for every save in its windows. Their bytes and positions differ, so none can repair another, and the log must be kept for the oldest, even while its worker is dead. |
| Every worker's store is one of the snapshot's stores | One dead worker leaves the snapshot short of copies, and it does nothing for S3. |
| **The three copies go to workers' stores, and every other whole copy caches the newest snapshot** | One mechanism for stores and S3. The rule in `snapshots/copies.py` does not know of it. |

The cache is one file with the blob's name, and each part at its offset. A read checks the part, and fetches and writes it if it is not sound. So an old, torn, unfinished or foreign file needs no case of its own.
The saver writes its parts through. Other copies fetch them afterwards, in about a minute, at 50 to 400 MB/s.

Nothing is cached where a store on the same machine has the snapshot. With `up`, each replica would otherwise put one more copy on the one disk.

**What it costs.** Each of the five other copies downloads every snapshot: 45 GB for each save, at about 2 s of CPU for each GB with TLS. That is a third of a core if saves take five minutes.
A copy that dies just after another's save has only some of the new snapshot, and fetches the rest. None of this has been measured across real machines.
