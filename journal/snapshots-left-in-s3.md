# The snapshots that a reboot leaves in S3

**Problem.** After all three log nodes reboot, the cluster saves new snapshots and never deletes the set that it started from.
That set takes room, and it held vertices and edges that were deleted later. We knew from reading `snapshots/ownership.py`, and the docs admitted it.

**No design can delete that set by itself.** Take a stopped cluster whose only snapshots are the set S, and two histories.

1. Its machines reboot, and it runs on.
2. Its disks are imaged. The image boots and runs on. The original stays off for a year, and is then started.

The running cluster has the same bytes on its disks and in the bucket in both, and gets no message from anyone else. A boot id and a disk's count are new in both.
So it does the same in both. If it ever deletes S, the original of history 2 has lost its graph. The original cannot leave a claim in the bucket beforehand,
since the image has all that the original knew, and can release any claim that the original could.

| option | |
|---|---|
| Treat an image as a move, and delete `log/places.py` | About 90 lines fewer. But starting a staging cluster from a disk snapshot would destroy the stopped original, as [it once did](bugs/twins_delete_each_others_snapshots.md). |
| Recognise a reboot by the machine's UUID or the disk's serial number | A virtual machine that is cloned with its definition keeps both, and containers often cannot read them. A wrong guess loses a graph, to save one set of objects. |
| Delete S after some days | The original may be off for longer. |
| Keep a copy of each snapshot on the log's disks too | Then S3 has no purpose. |
| **Encrypt each snapshot with its own key, kept only in the log** | S stays, but only a log that still names it can read it. That is exactly the original of history 2. In history 1, nobody can. |

**Chosen:** the last, which closes the leak. The room stays, as the proof requires, and `docs/snapshots.md` says how the owner, who knows which history it was, gets it back.

**How.** AES-128 in counter mode, a part of 8 MiB at a time, so sizes and offsets stay as they were. The checksum in the name is of the plain bytes, and catches damage as before.
The key is a field of the blob's record. The manifest drops it with the next snapshot, and so does the list of uploads. Like any replaced value, it stays in the log's files until NATS compacts them.

**Cost.** One part took 1.4 to 10.6 ms to encrypt on one core of a busy machine, with a median of 1.7 in nine tries, which is about 5 GB/s. Whole saves were not timed.
Four parts are in flight, so a save or a load holds 32 MiB more. A bucket can no longer be salvaged by hand once all three log disks are lost. No command ever did that.
