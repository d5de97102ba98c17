# A copy of a cluster's folder acknowledged the writes meant for the original

**How it showed.** `down --dir shop; cp -r shop trial; up --dir trial`. A client that had stayed connected to `shop`, and a new `connect("shop")`, both wrote
to the copy, and `status --dir shop` was healthy. Once `shop` ran again it lacked those writes, and gave their positions out again.

**Found by.** A tester of the operator's tools.

**Cause.** The copy kept the original's ports and token.

**The first fix** guessed. Before a folder first ran at a new path, `up` looked for the same cluster where its log nodes had last run, and wherever its ports were reserved.
A copy passed for a move if the original had been renamed since, was in another container, or was another user's. And until its first `up`, `connect("trial")` wrote to `shop`.

**Fix.** Nothing is guessed: [a folder that is not the one that `up` stamped is refused](../copies-and-restores.md), by clients and by every command, until `up --copy` or `up --moved`.

**Test.** `tests/cluster/test_copies.py`.

**Cost.** One flag after a move to another disk. An image of a whole disk is the same folder to the kernel, and its owner must say `--copy` unasked.
