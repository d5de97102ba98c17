# One cluster deleted another's snapshots in S3

**How it showed.** With the prefixes `shop` and `shop/staging`, a resize of the first deleted the only snapshots of the second.
With one prefix for both, any save did. So did a copy of a stopped cluster's folder.

**Found by.** The review of `4293658`.

**Cause.** A sweep took any key for its own whose folder was named like a snapshot, at any depth.

**Fix.** A snapshot's name ends in its cluster's identity. A sweep deletes only exact paths with its own, and so does a store. A
cluster's folder records its inode. If that has changed and there is a bucket, `up` starts the log alone, gives the cluster a new
identity, and copies its snapshots to their new names.

**Test.** `tests/snapshots/test_sharing.py` and `tests/cluster/test_copy_identity.py`.

**Cost.** The snapshots of a cluster that has been replaced stay until an operator deletes them. A folder that is moved to another
file system is taken for a copy, and leaves one set behind.
