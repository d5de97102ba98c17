# Three log nodes on one machine vouched for its clock

**Fixed in 0.5.0,** for a running cluster. In 0.4.0 the clock moved to any time that two log nodes had reached. After a plain `up` all three read one clock, so setting it a year ahead expired every edge for good.

Now each reading names its machine's boot. Nodes that share one do not follow a step of over 10 s ahead. They count on from the last agreed time, by a clock that cannot be set and that runs during sleep.
They tell each other that time, so a sequencer that restarts learns it.

**What has no fix.** If all three start while the machine's clock is ahead, that cannot be told from a long stop. We could refuse to start after a long gap, but an ordinary restart after a holiday would then need an operator.
Within one boot the two could be told apart. We use that restart as the way to accept a right leap, such as a virtual machine's after a pause.

We also weighed refusing writes until someone decides. Going on is exact at the clock that reads report, and expires nothing early, so we did not.
