# After the second round of tuning

The standard rig is not clearly worse. The feed's sweep misses both its targets under load. PostgreSQL's first copy met its target in one run of six.

"Before" is `d4c60629`, and "after" is `e9eb6338`. The machines were virtual, with 32 cores of an AMD EPYC without AVX-512, and 128 GiB. They ran nothing else, but their hosts had other tenants. The last sweep had a second machine. Every run is listed.

## The standard rig

`graphtide-lab bench steady --rate 1.2M --seconds 20`, in this order, each with a new seed. Times are p50 / p99 / max, in ms.

| | acknowledgement | send to visible | read | worker's cores | rows checked live | holds | wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| before | 75 / 839 / 1,335 | 695 / 2,138 / 2,400 | 4.6 / 11.4 / 40.0 | 6.12 | 119,826 | no: acknowledgement | 0.34 |
| after | 63 / 123 / 233 | 616 / 1,165 / 1,270 | 4.4 / 9.2 / 20.0 | 6.30 | 129,168 | yes | 1.34 |
| before | 59 / 104 / 148 | 542 / 984 / 1,114 | 4.5 / 10.4 / 33.1 | 5.93 | 112,929 | yes | 0.16 |
| after | 62 / 115 / 180 | 587 / 1,087 / 1,214 | 4.4 / 9.2 / 18.7 | 6.12 | 126,198 | yes | 1.44 |
| before | 62 / 114 / 168 | 553 / 965 / 1,101 | 4.5 / 10.8 / 24.3 | 6.06 | 128,900 | yes | 0.14 |
| after | 61 / 105 / 177 | 558 / 927 / 1,029 | 4.3 / 9.0 / 15.7 | 5.99 | 125,791 | yes | 10.42 |

All six took 1,200,000 updates a second, with no refused write and no failed or stale read. Each checked 2,403,336 rows once quiet, and the largest error was 1.9e-6. The waits of "after" also cover the copies and sweeps that followed in the same turn, so they do not compare with those of "before".

Writes showed after a median of 587 ms, against 553. That is within the earlier range, but all three runs are above the two earlier ones that held, so a small delay is not ruled out. Read p99 was lower in every run. The load generator also changed between the commits.

## The feed's sweep

`python -m graphtide_lab.micro.feed sweep --model sage-128 --rate 75k --seconds N`, after only. **No answers were checked:** the oracle was edited out to save time, so none of these runs could hold. The last also had added lines that printed its progress.

| seconds | updates/s | acknowledgement | send to visible | read | refused | stale reads | worker's cores | vertices swept a second |
|---|---|---|---|---|---|---|---|---|
| 30 | 71,121 | 57 / 1,770 / 2,390 | 453 / 2,203 / 2,889 | 4.7 / 9.7 / 23.8 | 978 | 18,775 | 5.38 | too few sweeps ended |
| 60 | 75,200 | 56 / 97 / 509 | 490 / 865 / 999 | 4.8 / 10.0 / 29.3 | 0 | 0 | 5.79 | too few sweeps ended |
| 120 | 75,201 | 54 / 536 / 1,719 | 448 / 1,509 / 2,562 | 4.7 / 9.5 / 32.9 | 73 | 13,924 | 5.65 | 106,354 |

No read failed. The last run waited 4.51 s for the host's CPUs. Its four sweeps of 2,406,621 vertices took 52, 17, 22 and 29 s. The first made 46,625 a second, and the other three 106,354, against a target of 300,000. Those three sent 166% as many rows as there are vertices. Of 360 named vertices the median came after 0.50 s and the latest after 4.53 s, against a target of 2 s.

Two runs of three also refused writes, served stale rows and acknowledged too late. There was no run without the consumer, so this does not show that the feed is the cause.

## PostgreSQL's first copy

`python -m graphtide_lab.micro.first_copy integers-times uuids-times --rows 3000000 --turns 1`, after only. Rates are rows a second, and the target is 500,000. The comparisons of a few vertices with the table passed.

| turn | integers and times | bare COPY | connector's µs a row | UUIDs and times | bare COPY | connector's µs a row |
|---|---|---|---|---|---|---|
| 1 | 452,945 | 1,605,518 | 2.16 | 314,269 | 1,562,119 | 3.06 |
| 2 | 459,274 | 1,853,393 | 2.10 | 307,201 | 1,095,969 | 3.22 |
| 3 | 565,222 | 1,811,906 | 1.74 | 391,863 | 1,500,857 | 2.47 |

Both medians miss the target. The connector used about one whole core in every run, which suggests that it is the limit.
