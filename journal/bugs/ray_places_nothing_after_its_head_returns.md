# On Ray, no worker was replaced after the head had restarted

**How it showed.** The placer was restarted, a worker was replaced, the head was restarted, and that worker was lost. For three minutes no replacement started, and then `down` crashed. No row was wrong.

**Found by.** The check against the promises, in its `ray` scenario.

**Cause.** The placer had joined Ray through the head, so Ray took its job for dead once that restarted. It drops a dead job's classes when its last actor has gone, and the placer had sent its class only once.

**Fix.** The class is sent with each actor. If Ray drops it just then, that worker counts as lost, and the next one starts. `down` passes over an actor that has no class, which runs nothing.

**Test.** `test_a_node_starts_though_ray_has_dropped_the_placers_classes` in `tests/cluster/ray/test_cluster.py`.

**Cost.** Each start leaves one small key in Ray's store. By reading, a log node or relay that lost its class in that same instant would keep its name, and wait for `down` and `up`. We have not seen that.
