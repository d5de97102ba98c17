# Questions that waited for a position skipped their turns

**How it showed.** 16 connections each had 256 reads with `assuming` waiting for the next position. When that came, the worker's event loop did nothing else for 700 ms of CPU, and that loop also keeps all rows fresh.
Callers that read nothing then held 110 MB of replies, and more connections could have held more. A read token was enough. No release had it.

**Found by.** Reading the code, and then a script.

**Cause.** The desk checked its share of the time, and a caller's unsent bytes, only when it took a question. Putting one off costs neither. The only later check was of each connection by itself.

**Fix.** Such questions go back to the desk, and take turns with the connections: the longest turn was then 6 ms. Unsent replies are limited to 64 MiB in all, beyond which the connection with the most is closed. See `tests/node/worker/test_answers.py`.
