# Stores sent each other snapshots that had been replaced

**How it showed.** With snapshots of 60 MB, saves were often followed by "cannot copy ...: it has been deleted", and once by a whole copy of garbage. Each such upload claims the snapshot's full size on the disk.

**Found by.** Reading the logs of a run under load, before the release.

**Cause.** A store noted which snapshots count only after it had deleted its garbage, which takes longer the larger that is. Meanwhile it repaired the old one on stores that had been quicker.

**Fix.** It notes them first. A repair may still begin in the second by which the stores' rounds differ. It has no test of its own.
