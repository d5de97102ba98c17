# Nothing checked that someone else's servers sync

**How it showed.** On NATS servers without `sync_interval: always`, batches were acknowledged before they were on any disk, and `status` was healthy.

**Found by.** The review of `4293658`.

**Cause.** Only a server's system account can tell, and we had no login there.

**Fix.** `--nats-accounts` adds one, which may ask that one question. Each sequencer asks every server that holds a current copy, once a
second. Until all have said yes, writes get `Overloaded`, and `init` and `status` say what is missing. A server that is
restarted without the setting is noticed at the next question.

**Test.** `tests/log/nats/test_foreign_servers.py`.

**Cost.** Servers with a system account of their own must be given that user by hand. Until then the cluster takes no writes.
