# Slow answers put the clock ahead of real time

**How it showed.** On busy cores, clients saw clocks that were up to 36 ms ahead of every machine's. So an edge could expire that much too early, and at worst half a second.
That is within the contract's second, but the docs say that the clock moves to a time only once two log nodes have reached it. No release had this.

**Found by.** The black-box checker's rule `clock_is_real`, in the scenarios `expiry` and `wrong-clocks`.

**Cause.** Between two questions the sequencer counts on from the last agreed time. It counted from when it had *asked*, though the nodes read their clocks later, so the question's delay counted twice.

**Fix.** It counts from when the answers had come. Whether they are too old is still judged from the asking.
