# Containers on one machine held all three copies

**How it showed.** Seventeen containers with addresses of their own shared three machines. One machine lost its disk, and two partitions
with it.

**Found by.** The review of `4293658`.

**Cause.** A store's machine was taken to be its address.

**Fix.** A store registers its kernel's boot id, which the containers of a machine share, and `graphtide node --machine` overrides that. The
chart sets it to the Kubernetes node. Copies on one machine count once, and stores move them apart.

**Test.** `tests/snapshots/test_placement.py` places copies by either sign, and has real stores move three off one machine.

**Cost.** A store's record has two new fields.
