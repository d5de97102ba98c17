# Two names with one hash become one vertex (in a hash of the user's own)

**How it showed.** The documents admit it, where they showed how to hash ids that are strings. It has not been seen. [Ids that are text](../text-ids.md) have since ended it.

**Found by.** The review of `4293658`.

**Cause.** An id has 63 bits, and there are more names than that, so any function of a name alone gives some pair the same id.

**Fix.** None can be made in Graphtide, which hashes no names. Every way in refuses text as an id, so the hashing is done in the user's own program. A write for
either of two such names is then the same bytes, and no cluster can tell them apart. Only a table of all names can, which is what the documents advise first.

**Test.** None can fail: the two requests that it would have to tell apart are equal.

**Cost.** For those who hash, the chance of any such pair is 1 in 1,800 with 100 million names.
