# An asyncio client could not connect again once the main thread had returned

**How it showed.** A program ran an asyncio client in a thread that it did not join, and gave it the log's hosts by name. After a restart of the cluster its writes raised
`OutcomeUnknown`. The same program was unharmed if it joined the thread, or gave numeric addresses.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** Python's own event loop looks names up in its pool of threads, [which is closed by then](client_stops_following_once_main_returns.md). That error ended the task
that reconnects to a log node, a worker or a relay.

**Fix.** If the pool is closed, the name is looked up on a thread of the client's own.

**Test.** `test_host_names_are_reached_when_python_runs_no_more_jobs_on_threads` in `tests/client/test_clients.py`.

**Cost.** None, unless Python will start no thread either. The look-up then holds up the client's loop.
