# A column that outgrew its address space was copied, and the reserve did not allow for it

**What happened.** A large column reserved 64 GiB of address space. It was copied whole, within a window, when it passed them. It was also copied at each doubling if the system refused the mapping, as under `ulimit -v`,
or refused only `MADV_HUGEPAGE`. Under `ulimit -v`, 200 more vertices took 1,089 MiB and 2.4 s. A worker near its limit would have been killed.

**The fix.** A column reserves what it cannot outgrow: twice the machine's memory, or 2^32 rows if that is less. A refusal of huge pages keeps the mapping.
Where the mapping itself is refused the column still doubles, and the worker's reserve now includes that copy. So writes are refused before the worker can be killed. The pause stays, on such systems only.

**Not chosen.** Refusing to start would break workers that run well under such a limit. `mremap` moves pages without copying them, but takes them from under the readers, who hold the array as it was.

**Tests.** `tests/graph/test_columns.py`.
