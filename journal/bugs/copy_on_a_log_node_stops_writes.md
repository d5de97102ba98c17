# A lost copy's snapshot moved to a log node, which stopped writes (open)

**How it showed.** Two whole copies had a snapshot of 8.7 GB, so its third copy was on a log node. Every disk had 24 GiB free at first. A worker's machine was destroyed, and its copy was made again on a second log node.
Both then had less free than [twice their largest snapshot](../../docs/log.md#limits), and all writes were held back. `status` said why.

**Found by.** [The rehearsal for whole copies](../runs/whole-copies.md).

**Cause.** A store takes a copy if that fits. The log wants room for two more beside it.

**Until it is fixed,** give log nodes three times a snapshot's size, or run four whole copies or more, so that three are left to hold it.
