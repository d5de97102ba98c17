# A log node with an accent in its host's name could not start

**How it showed.** A fleet without TLS, which 0.8.0 had served, was down after its upgrade, with a traceback in a loop. With TLS, no release had started under such a name.

**Found by.** The tester of the fixes to the log.

**Cause.** [Routes now always have TLS](batch_damaged_between_log_nodes_is_kept_as_a_copy.md), and a certificate's names must be ASCII.

**Fix.** The name is encoded as for DNS.

**Test.** `test_a_hosts_name_need_not_be_ascii` in `tests/system/test_tls.py`.

**Cost.** None.
