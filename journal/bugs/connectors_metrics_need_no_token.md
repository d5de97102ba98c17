# A connector's metrics needed no token

**How it showed.** `ingest --follow --metrics` gave anyone its sources' names and their lag, and asked the source again for each request. Every other port needs a token.

**Found by.** The check of the promises, as a contradiction between two pages.

**Cause.** It used the stock server of Prometheus's client, which has no login and no bound on callers.

**Fix.** The port is a `Listener`, and answers 401 without a bearer token that the connector's own yields.

**Test.** `tests/connectors/test_metrics_port.py`.

**Cost.** Scrapers must send the read token. It travels unencrypted, since the write token yields no key for TLS. A connector with the write token cannot recognise the admin token.
