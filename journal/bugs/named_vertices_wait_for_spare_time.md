# The feed's named vertices wait while windows leave no time to spare (open)

**How it shows.** A vertex that a write names should reach a feed within 2 s. It takes longer while a worker's windows fill nearly all of its time, as they may near the rated load.

**Cause.** Pages are a chore. A worker that is short of time gives its chores a tenth of each window's time, and at least one page. A window can name more vertices than that covers.

**Why it is open.** More time for pages would make reads stale and get writes refused, which a feed must not do. The mend is to fold named vertices beside the next window, as reads are. See [the feed](../the-feed.md#bursts-of-pages).

**Test.** `test_named_vertices_come_though_windows_leave_no_time_to_spare` in `tests/feed/test_page_requests.py` is expected to fail.
