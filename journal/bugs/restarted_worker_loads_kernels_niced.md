# On busy cores, a restarted worker took over 10 s to be fresh

**How it showed.** With one busy program on each core, rows were fresh 17.8 and 12.4 s after a worker was killed. Without them it took 2.1 s.

**Found by.** The check against the promises (P46).

**Cause.** Its kernels were loaded at niceness 10, which gets a tenth of such a core. A starved dataflow moves to normal priority only between steps, and loading has none.

**Fix.** Kernels are loaded at normal priority, as Python's modules are. The child that compiles them stays niced, since it may run for minutes beside workers that serve. So does the building of the graph. Beside the same busy programs, rows were then fresh after 4.3 and 5.7 s. On cores that other tests crowded too, it still took 12.8 and 24.4 s, of which the niced threads waited 2. The last check saw 26.8 s once, on full cores: 10 s to start, 7 to load, and 8 to replay while still niced.

**Test.** `test_a_worker_loads_its_kernels_at_normal_priority` in `tests/node/worker/test_priority.py`.

**Cost.** For about a second of CPU time, a starting worker goes before others' dataflows on its cores. If the cache of kernels cannot be written, so does its compiling.
