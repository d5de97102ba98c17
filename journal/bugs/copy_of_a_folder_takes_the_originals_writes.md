# A copy of a cluster's folder acknowledged the writes meant for the original (partly open)

**How it showed.** `down --dir shop; cp -r shop trial; up --dir trial`. A client that had stayed connected to `shop`, and a new `connect("shop")`, both wrote
to the copy, and `status --dir shop` was healthy. Once `shop` ran again it lacked those writes, and gave their positions out again.

**Found by.** A tester of the operator's tools.

**Cause.** The copy kept the original's ports and token.

**Fix.** Before a folder first runs at a new path, `up` looks for the same cluster in another folder: where its log nodes last ran, which their `plan.json` has always said, and
wherever its ports are reserved, unless that folder has another token. If it finds one, this folder gets new ports and tokens. If not, it was moved, and keeps its clients.

**Test.** `tests/cluster/test_copies.py`.

**Cost.** Whoever moves a cluster by copying it must delete or rename the old folder before `up`, or give its clients the new address and tokens. No format changed.

**Still open.** A copy passes for a move if `up` cannot see the original where that last ran: if it has been renamed since, is in another container, or is another user's. The copy then keeps
the address and its clients. If it has run and is still there, a renamed original passes for the copy at its next `up`, and gets new ports and tokens. `rotate-tokens` in place of the copy's first `up` prevents both,
though the two then cannot run at once. Only the inode differs, and that changes too when a folder is moved to another disk, whose clients must go on working.
`test_a_copy_is_known_though_the_original_was_moved_since_it_last_ran` is expected to fail.
