# `plan` chose too few machines for a wide model

**How it showed.** For 600,000 vertices, 6M edges and a width of 128, on machines of 2.67 GiB, `graphtide plan` said three. With that limit, `up`
refused the graph, since a worker was at 97%.

**Found by.** A tester of the operator's tools.

**Cause.** The plan [left a fixed share for the reserve](plan_leaves_no_room_for_the_reserve.md), which had been measured at a width of 16.
But the reserve is mostly copies of rows.

**Fix.** It also works the reserve out from the rows, and both together may fill 90% of a machine.

| in GiB, with the reserve | planned | counted by a worker |
|---|---|---|
| this graph | 2.53 | 2.59 |
| 400,000 vertices of width 256, on one worker | 4.57 | 3.50 |
| `one_of_many.py --workers 32 --shares 3` | 7.79 | 7.79 |
| `one_of_many.py --workers 90` | 3.51 | 3.42 |

**Test.** `test_a_plan_leaves_more_room_where_rows_are_wide` in `tests/cluster/test_capacity.py`.

**Cost.** Wide models get more machines, and with few edges more than they need. The plans for Kestrelmart are the same.
