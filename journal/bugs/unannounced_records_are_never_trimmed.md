# A record from just before a failover stayed in an idle log

**How it showed.** A record was stored and not committed, and the active sequencer was then killed. On an idle cluster the record was still in its shard after 90 s, when the run ended.
It could hold the features of a vertex that was removed later.

**Found by.** A tester, by reading the code.

**Cause.** A sequencer moves a shard's trim offset only past records whose announcements it has heard. A new one had not heard of this record, and passed it only when that shard stored another. A lost announcement had the same effect.

**Fix.** The active sequencer asks each shard where it ends. After the 15 s for which any record may be committed, it gives up those before that end which it has not heard of. A late commit of one is told that it is missing, and its writer stores it again.
In the same run, the record was gone after 20 s.

**Test.** `test_a_record_that_no_active_sequencer_heard_of_is_trimmed_from_an_idle_log` in `tests/log/sequencer/test_trimming.py`.

**Cost.** Three small requests every 15 s.

**Options.** Asking only at a takeover would miss lost announcements. Giving up at once would make writers store again what is only still being announced.
