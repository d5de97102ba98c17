# `status` did not say `degraded` while replicas disagreed

**How it showed.** After a failed audit that withheld rows, its first line said only "waiting for fresh rows". No release did this.

**Found by.** The tester of the last record.

**Cause.** [Withheld rows now count as amiss](status_is_healthy_while_all_rows_are_withheld.md), and that line looked at audits only if nothing was.

**Fix.** It says both.

**Test.** `test_a_failed_audit_is_degraded_even_while_rows_are_withheld` in `tests/cluster/test_status.py`.

**Cost.** None.
