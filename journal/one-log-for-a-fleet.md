# One log for four replicas of 240

## The question for a few machines, written before they were started

Do 969 workers join, and does the log then acknowledge promptly, behind a tunnel on real hosts?
On four shared cores, stand-ins for them had not joined after 100 s, but they took most of those cores themselves. So that cannot tell the log's limit from theirs.
Three log machines and five for the stand-ins and writers, of 8 cores each, can. We expect all to join within 30 s, and a p99 of about 200 ms. We expect the old forwarder to be full.
