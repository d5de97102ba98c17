# A client stopped following the cluster once the main thread had returned

**How it showed.** A program started a thread that read, and did not join it. A relay restarted, and later the cluster was resized. From then on every read raised
`Unavailable`. The same program was unharmed if it joined the thread.

**Found by.** A tester of the clients and the gateway.

**Cause.** At each change of the relays, a client looks up which of them are on its machine, in the loop's pool of threads. Python closes all such pools when the main
thread returns. That error ended the client's watch on the registry.

**Fix.** The client does without the look-up, which only saves a hop.

**Test.** `test_it_is_followed_when_python_runs_no_more_jobs_on_threads` in `tests/client/test_directory.py`.

**Cost.** Such a client may use another machine's relays.
