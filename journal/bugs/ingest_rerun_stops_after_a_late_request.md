# A killed `ingest`'s last request stopped the next run

**How it showed.** `ingest` was killed and run again, and stopped with `another process is ingesting`, though there was none.

**Found by.** The review of `4293658`.

**Cause.** The dead process's request to move the bookmark arrived after its successor had read the bookmark.

**Fix.** A run first puts a random mark on the bookmark, by compare-and-set, and reads it again if that fails. No earlier request can move
it after that.

**Test.** `test_the_late_request_of_a_killed_process_does_not_stop_its_successor`, with the request on either side of the mark.

**Cost.** One more request for each file. An empty file takes a writer's name too.
