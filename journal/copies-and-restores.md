# Copies and restores: ask the owner, and delete the guesses

**Problem.** Three open bugs had one cause: something that looked like a cluster, or like a whole graph, was taken for one.

- [A copied folder](bugs/copy_of_a_folder_takes_the_originals_writes.md) led clients to the original, and `up` guessed copy or move by looking for that.
- [Old log nodes](bugs/unreached_old_log_node_captures_clients.md) acknowledged writes after a restore, and clients chose between two clusters by their clocks.
- [A backup without its list](bugs/partly_copied_backup_is_restored.md) looked like any graph.

Each had a test that was expected to fail.

## Telling a folder from its copy

| what is recorded | what goes wrong |
|---|---|
| the path | A rename is refused, and a copy in another container at the same path is not. |
| the folder's inode | The root of every ext4 volume is inode 2, and a deleted folder's inode goes to the next one. |
| that and the device's number | The number changes between boots. |
| that and the folder's birth time | Not every file system has one. Even on ext4, `/tmp` of the machine that this was written on was born in 1970, since a tool built its image. |
| the inode, and the change time of an empty file | Works everywhere, and no program can set it. But `chown -R`, which many containers run at each start, changes it. |
| **the inode, and both times of that file, of which one must match** | Chosen. Only `chown -R` on a file system without birth times is refused wrongly, and costs one `--moved`. |

An image of the disk keeps all of these. So `--copy` separates a folder even if its stamp matches: to do nothing there would give the image the original's clients in silence.

- Only a folder with `origin.json` is checked, so one that holds just `client.json` still leads to the cluster.
- The stamp is written last. A `--copy` or `--moved` that fails leaves the folder refused.
- `down` stops whatever runs in the folder, whatever the stamp says. Otherwise an older release's running cluster could be neither stopped nor adopted.
- `7adf3aaf` recorded the inode, which is believed until the first `up`. `4293658` recorded none. We could have asked every owner of such a folder, but
  a plain `up` is their documented upgrade. So such a folder is its own at the path where it last ran, and is refused anywhere else.
- A copy used to be refused while the original ran, in case it was torn. Now that is so only if it lacks the mark that `down` leaves.
- A copy gets a new identity without S3 too, since a connector keeps its state under that. We expected it to refuse the original's `seen` tokens too, but those name the
  partitioning key, which a copy shares. Such a token only makes a read wait for a position. Sending every snapshot again under the new name would need all stores running.
  Instead the description lists its former identities, and stores count those blobs as their own.
  A lagging log node could still name the old identity, and be taken for another cluster, so `--copy` waits until all three have the new one.

## New tokens for a restore

`backup.json` has a fingerprint of its cluster's token, and of those in the backup that the cluster came from. A loader refuses to restore under any of them, even with `--unchecked`.

- `init` could make the token itself, which would leave no gap. But a fleet's nodes need it before `init` can reach them.
- A backup cannot know of tokens that were used after it was made. The contract's assumption covers that, and a process that meets two identities uses neither.
- A backup of `7adf3aaf` has no fingerprint. To demand `--unchecked` for it would switch off the check of its files, which it does have. So it is restored as it is.

This deleted `founded_s`, `succeeds`, `predecessors` and `prefer_successor`.

## Files that load only together

Each Parquet file of a backup or of `save_graph` has a mark in its footer: the list's id, and the file's path. A marked file loads only with that list.

- The mark is not in the Arrow schema's metadata. With PyArrow 27, `read_table` carries that into whatever the user writes next, and their own files would be refused.
  A footer's other keys are dropped by `read_table`, and kept by `ParquetFile.read`. Both are tested.
- Checksums for `save_graph`, as in a backup, would refuse every edit, and people do edit those files. So its list has only names.
  A file counts by its mark, or by its name if it has none. A missing or doubled file, or one from another save, is still refused. Pages have checksums of their own.
- A folder that has lost every file looks like an empty graph, so a `--graph` with no rows and no list is refused. On one machine, Parquet files with no rows still load.
