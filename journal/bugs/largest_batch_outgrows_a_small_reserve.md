# The largest batches of removals took more than a small worker had reserved

**How it showed.** Two empty workers had a limit of 620 MiB, and a model with nine attributes on one type of edge. Twelve batches of 444,000 removals at one vertex
took its owner from 273 MiB to 714.

**Found by.** Measuring whether the reserve for a window could be smaller.

**Cause.** One such batch makes 57 MB of records. They were copied to add removals of vertices, again to sort those in, again to join what was held, and again to be released.
A few records for the next window then kept the whole array.

**Fix.** All that is held and all that arrives is merged into one new array, or left as it is if it is in order. A small remainder is copied out. The same load now peaks at 531 MiB.

**Test.** `test_a_large_batch_is_copied_once_on_its_way_and_what_follows_does_not_keep_it`.

**Cost.** None that we know of. The reserve could not be made smaller: these loads use 60% to 100% of it.
