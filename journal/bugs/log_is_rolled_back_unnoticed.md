# Sequencers and workers built on a log that had been rolled back

**How it showed.** When the gate had failed, a sequencer appended a cut that followed nothing, and
workers called their rows fresh because they were past the log's end.

**Found by.** The review of `4293658`.

**Cause.** The fence compared only the index of a cut, and a read index was believed even if it was
lower than the last.

**Fix.** Each cut names the one before it, and every reader checks that. After a gap of 2 s a
sequencer looks up its last cut before it appends. A worker checks that read indexes never fall.
Whoever has proof stops and raises an alarm, which stops all sequencers, and which `status` shows.

**Test.** `tests/log/test_rollback.py` puts back all three disks under running processes.

**Cost.** A cut is up to 9 bytes longer. A sequencer that knows no better may acknowledge writes in
the moment before it hears the alarm.
