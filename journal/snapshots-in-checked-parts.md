# Snapshots move in checked parts

**The problem.** A blob's name had its size and one checksum of all its bytes, so all of it had to be in memory before the first byte was sent, and again before the first byte
was believed. A whole copy of Kestrelmart has 100 GiB of its 112 in use, and a snapshot of 45 GB. Nothing resumed but a download from a store. From the constants, a repair of that size would
have taken 47 minutes, and a restarted store's copy would have counted after 6.

**Options for the checks.** Only the last was built.

| | why not, or why |
|---|---|
| One checksum, sent at the end | A store that restarts must read 45 GB again to get the hash's state back. A reader needs a pass just to verify, or room for all of it. |
| Rely on the checks of the format's own pieces | Stores would have to know the format, and a torn local file would show only in the middle of a restore. |
| A list of the parts' checksums in the manifest | 48 KB in a record that every store reads each second. |
| **Each part of 8 MiB ends with a check, seeded with the blob's random seed and the part's index** | Any part from anywhere can be judged alone. The last part is the only short one, so a stream needs no trailer. |

Much followed from that. A store finds where to resume by a binary search for the first unsound part: 13 reads for 50 GB, and no record of progress to keep in step with the data.
An upload that a save left behind is finished by the repair. A reader takes each part from the least busy store. A [worker's cache](restarting-from-the-own-disk.md) needs no index, rename or first pass.
The search does not read every part, so a copy that was resumed after a restart counts in `status` only once it has been scrubbed.

**A restore reads a snapshot twice, and may have no disk for it:** the full-size run has 60 GB, and the first snapshot is on it already. So a content is read through a window of 24 parts, and is fetched again for each pass if nothing local has it.
Stores now ask for holds before they delete a blob of over 96 MiB, as savers to a bucket did, since a reader is connected to no store between its passes.

**How long to wait.** A fixed patience of minutes would hide a wrong endpoint, and delay `cannot load`. So a transfer waits 10 s for each part that it has moved, up to 2 minutes for stores and 10 for S3.
The limit for stores is lower because a new save can choose other stores.

**Room.** At 200 shares on one machine, three stores with two snapshots of 10 GB each would fill the disk of 60 GB.

| | peak | |
|---|---|---|
| The third store refuses, and is repaired later | 50 GB | It leaves the log almost nothing, and the cluster is unhealthy after each save. |
| Hard links between the stores | 20 GB | One flipped bit spoils all "copies". |
| **Two copies of a large snapshot where all stores share a computer** | 40 GB | A node's lost folder is still survived. Nothing ever survived the disk. |

Two more things would have spoiled that. Every even replica has its turn at the same moment, so a saver now gives way to one that is getting on, by a compare-and-set on the next upload id.
And the log refused writes unless twice the largest file was free, even while the next snapshot had already claimed that room.

**Speed.** `python -m graphtide_lab.micro.transfers KIND 2` in commit `61a93650`, with the sender and all servers on 3 cores of the Zen 5, which was busy with other work. These are single runs of 2 GB.
The disk does about 3 GB/s. A save writes two copies and rests as long as it syncs, which allows about 750 MB/s. With TLS the three cores allow about 570.

| MB/s (the worker's CPU for each GB) | save | fetch |
|---|---|---|
| two stores | 443 (1.2 s); 291 beside a compiler | 1,496 (0.8 s); 845 |
| two stores, TLS | 342 to 369 (2.2 s); 127 beside a compiler | 517 to 605 (2.0 s) |
| the discarding store, encrypted, beside a compiler | 644 while it keeps them (0.8 s); 1,158 while it discards, on 0.4 s of its own | 900 (0.7 s) |
| the own disk | | 2,800 to 3,300 (0.6 s); 1,800 beside a compiler |

The process grew by 100 MiB to save to stores, by 200 to fetch, and by 270 with a bucket. A thread that synced 4 KiB as the log does had a p99 of 3 ms at rest, 7 to 8 ms during a save to stores,
and up to 99 ms during a fetch at the disk's full speed.

**What failed.** Twelve threads that each received over TLS made 403 MB/s, on 3.3 s of CPU for each GB. Python's `ssl` gives 16 KiB for each call, and they passed the interpreter lock around after each.
Taking turns, so that one drains its socket while the others sleep, gave the figures above. That is still about 5 Gbit/s, and not the speed of a faster link. The next step would be a compiled loop around `SSL_read`, as reads have.

**Power cuts.** A one-off run put three stores on ext4 images, and shut those down without flushing: six times each during a save, just after one, during a fetch and during a repair, with snapshots of 136 MB.
All 24 ended with the right bytes and three verified copies. The suite has the same with crashes, and a model of a power cut at each sync.
