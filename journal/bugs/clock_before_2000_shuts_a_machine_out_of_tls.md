# A clock before 2000 shut a machine out of a TLS cluster

**How it showed.** A worker whose clock showed 1970 crash-looped with "not yet valid".

**Found by.** The review of `4293658`.

**Cause.** Certificates began in 2000, and OpenSSL and the NATS server check that.

**Fix.** Our own connections do not check dates. New certificates begin in 1950, and the NATS server is given the authority's
certificate made again with those dates, so older tokens are mended too.

**Test.** `test_no_connection_depends_on_the_clock` in `tests/system/test_tls.py`, and
`test_workers_meet_whatever_their_clocks_show` in `tests/node/exchange/test_rendezvous.py`.
