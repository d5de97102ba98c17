# The database's password was printed

**How it showed.** A password with a `%` in it was quoted whole in an error. With an `@` or a `/`, a part of it was quoted as the host or the port.

**Found by.** The review of `4293658`.

**Cause.** `${NAME}` was put into the URL as it stood, and libpq quotes what it cannot parse or reach.

**Fix.** A variable that stands for the password is escaped, unless it has been. A URL that cannot be parsed, or whose password would end early, is
refused without a word of it.

**Test.** `tests/connectors/postgres/test_urls.py`.
