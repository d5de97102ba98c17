# An encrypted cluster's gateway accepted TLS 1.2

**How it showed.** `curl --tls-max 1.2` got an answer, where the page on security says TLS 1.3.

**Found by.** The review of `4293658`.

**Cause.** Uvicorn makes the gateway's TLS context, with its own defaults.

**Fix.** The gateway of an encrypted cluster requires TLS 1.3, whichever certificate it shows.

**Test.** `test_the_gateway_speaks_no_older_tls_than_the_other_ports`, in `tests/e2e/test_security.py`.

**Cost.** A caller or load balancer that has only TLS 1.2 can no longer reach it.
