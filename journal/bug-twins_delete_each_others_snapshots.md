# Two clusters with one identity delete each other's snapshots in S3

**Open.** It is what remains of [a wider bug](bug-resize_deletes_snapshots_under_nested_s3_prefix.md).

**How it shows.** Two running clusters have the very same prefix, and either both were made by `4293658` or earlier, or one is a copy of
the other's whole disk. Each one's sweep takes the other's snapshots for its own garbage.

**Found by.** The author of that fix.

**Cause.** Older clusters all have the empty identity, and a disk's image keeps the inode by which a copied folder is recognised.

**What is left to try.** Deleting only the objects that a cluster's own manifest has named would spare later snapshots, but leave abandoned
uploads for ever. The snapshot from which a copy starts cannot be spared: the original cannot know that a copy exists.

**Test.** `test_a_sweep_of_a_bucket_spares_a_cluster_with_the_same_identity` is expected to fail.
