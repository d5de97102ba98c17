# One Arrow record crashed the Kafka connector at every start

**How it showed.** A record whose `op` was a dictionary of string views, as Polars writes it, ended the connector with a traceback, even
with `--dead-letter`. So did a date that Python cannot hold.

**Found by.** The review of `4293658`.

**Cause.** Arrow cannot decode such a dictionary, and its error was not an `InvalidInput`, which is all that the connector sets aside.

**Fix.** Views become plain strings first, so the record is applied. Whatever else Arrow or Python cannot convert is a bad record, and a
value that is nested too deeply is shown cut short.

**Test.** `tests/tables/test_arrow_ipc.py`: a record with compression, dictionaries and views; a far date; and 5,000 damaged records.
