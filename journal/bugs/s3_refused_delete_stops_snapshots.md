# A bucket that refused deletes stopped all snapshots

**How it showed.** Without `s3:DeleteObject` nothing was uploaded in ten intervals, and `status` was healthy. The log would have filled.

**Found by.** The review of `7adf3aaf`.

**Cause.** The sweep before each upload raised. And no failure of a save, whatever its cause, went further than the worker's own output.

**Fix.** A failed sweep is a warning in `status`, and the upload goes ahead. A save that fails, or stands still for 30 s, makes `status` unhealthy until any replica has saved, and gives the cause.
`status` and the metrics have the snapshots' age.

**Test.** `tests/snapshots/test_streaming.py` refuses uploads, and then deletes.

**Cost.** A partition remembers its last 1,000 uploads. Older ones that it could not delete are left for good.
