# A whole copy's cached snapshot could outlive a resize

**How it would show.** A machine that had been a whole copy, and within a minute joined a new replica of several workers, kept its cached snapshot until its next restart,
with whatever was removed from the graph later.

**Found by.** Reading the change, before its release. It was not run.

**Cause.** A worker of several swept its cache only when it opened a snapshot of its own, and one that joins with a new size has none.

**Fix.** Such a worker sweeps its cache when it begins to serve. It has no test of its own.
