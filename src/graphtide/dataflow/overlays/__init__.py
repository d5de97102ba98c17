"""Embeddings as they would be after some updates that have not been applied.

An *overlay* holds the updates beside the published graph, its *base*, and changes nothing there.
It describes a sequence of *moments*, each of which sees some of the updates. `read(assuming=)` has
one moment, and `replay` has one for each time that it is asked about.

    publication   what other threads may see of a worker, and when
    overlay       what the updates do to each vertex, and whose rows they may change
    removals      the same for updates that take edges away
    blocks        both of those, and expiry, for `replay` and for `serve`'s `held_writes`
    planning      backwards from the ids that are read: which rows to compute, and from what
    evaluation    computing those, with the dataflow's own aggregators, and so with its bits
"""
