# A snapshot in S3 went on counting when one of its parts could not be read

**How it showed.** A quiet graph's log had been trimmed. Then one bit of a part flipped, or all parts but the first moved to an archive. `status` stayed healthy, and no worker saved again.
After one crash the graph could not be loaded: until the objects were restored, or for good.

**Found by.** The tester who checked a record of clients' requests.

**Cause.** A worker read one byte of the first part, and added up the listed sizes of the rest. Nothing did for a bucket what scrubbing does for a store.

**Fix.** Each worker downloads its snapshot's parts in turn and verifies them (`snapshots/stores/bucket_scrub.py`). It starts at a random part, so that restarts neglect none.
A read begins only just after the bucket has answered. So two failures of one part in a row are no outage, whatever their error, and the worker then replaces the snapshot.
Snapshots of 0.2.0 and earlier have no checksums in their parts. In a bucket they are replaced at once, which also encrypts those of 0.1.0.

| rejected | |
|---|---|
| One byte of each part | It finds archives, and no rot. |
| The storage class in the listing | Intelligent-Tiering keeps its class when it archives. |
| Saving again every day | It costs as much traffic, takes time from the windows, and leaves a small snapshot bad for a day. |

**Test.** `test_a_snapshot_is_not_safe_while_any_part_cannot_be_read` in `tests/snapshots/stores/test_bucket_faults.py`.

**Cost.** Each worker downloads up to 1 MiB/s, or its snapshot once a day if that is more. A pass takes 17 minutes for each GiB. Damage is found only within a pass, and only while a worker runs.
