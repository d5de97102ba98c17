# One damaged term stopped the whole log

**How it showed.** A follower came back with `tav.idx` full of 0xFF. All three servers adopted the
term 2^64 - 1, after which there is none to elect a leader in.

**Found by.** The review of `4293658`.

**Cause.** The file has no checksum, and nothing looked at it before the server started.

**Fix.** Before each start the node writes that file anew, with the latest term that it or a peer
holds. A term that no elections could lead to counts as missing. Any lesser wrong term costs one
election.

**Test.** `test_a_term_that_reads_as_erased_flash_goes_no_further` in
`tests/log/nats/test_wrong_disks.py`.
