# A garbled record of the registry stopped a client from following the cluster

**How it showed.** During a resize, a proxy between a client and the log altered one byte of the workers' records. Once it had stopped doing so, every read of
that client still raised `Unavailable`. A client behind an honest proxy read on.

**Found by.** A tester of the clients and the gateway, from an earlier tester's reading.

**Cause.** The error in decoding ended the watch, and nothing began another.

**Fix.** The watch begins again after 0.5 s, with none of what it had read. A record that is altered and still decodes is not noticed:
[we assume](../../docs/guarantees.md#what-is-assumed) that TCP delivers small messages as they were sent.

**Test.** `test_a_garbled_record_is_read_again` in `tests/client/test_directory.py`.

**Cost.** None.
