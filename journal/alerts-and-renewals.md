# Alerts that can fire, and certificates that are renewed

**The problem.** The alerts were a table that nothing evaluated. One that pages read a series of `/metrics/workers`, which the documented scrape lacks, and Prometheus reports no error for that.

| how to check them | |
|---|---|
| Look for each name in `/metrics` | It misses labels that never match, bad PromQL and the scrape's TLS. |
| Cause each fault on a cluster | Some need hardware faults or half an hour. |
| **A real Prometheus, twice** | It scrapes a cluster with the manual's own settings, with and without TLS, and every selector must have a series. Then it scrapes the gateway's rendering of made-up troubles, and each of the 27 rules must fire. That takes about 18 s and 13 s. |

The second test drops each rule's `for`, so those waits are not run. It has three gateways, because the alert on a moving sequencer counted one series for each gateway, and so would fire in a healthy cluster. It now counts nodes.

**Certificates.** A gateway read its files once, so a renewed Secret expired in use. Restarting pods by a checksum in the chart misses renewals that Helm does not make, and a timer adds a setting.
So each new connection costs two calls of `stat`, and changed files are loaded into a new context. Loading into the live one would break it whenever the certificate is written before its key.
