"""Answering reads from the last window that was published, while the next one runs.

This lists all that a reader shares with a window. Whoever adds to a `View` or a `Base` adds it
here. `graphtide_lab.runners.simulator.readers` checks it between any two kernels of a window.

Two rules hold throughout:

- **Any array may move, by itself.** A reader then keeps a frozen copy of that one, beside others
  that still change. So nothing may depend on a reader's seeing what a window writes. A window
  leaves published data alone, and what withdraws it is written while no reader runs: inside
  `Reader.exclusive` and `Publication.switching`.
- **What a window changes in place is only a hint,** to be checked against published data.

Reads, which take no lock against a window (`view`):

    ids to numbers    An id is checked against the ids by number, and a miss is tried again if the
                      table has grown meanwhile. Ids leave only while no reader runs, and readers
                      then get the present table. A frozen table lacks only ids that came later.
    names             A published vertex's words and its place among the collisions change only
                      when ids leave. Readers may miss later names, which read as unknown anyway.
    a later number    Beyond the published lists, it reads as unknown. A reused one has an empty
                      published list, and its rows are made its type's blanks before the id can be
                      found, in the readers' arrays too (`Rows.reset`).
    short lists       Readers have heads of their own. A window appends beyond the published length
                      or copies the block, and frees the old one after the next publication.
    hashed lists      Never read: the vertex is a hub, and has a kept row.
    input rows        The old value goes to an undo log first, and a reader checks afterwards that
                      it has not moved there (`graph.rows`). This is the exception to the first
                      rule, so those arrays all move together. Readers ignore the log from a
                      publication until it has been emptied.
    slots             Hints, both the hubs' by vertex and the cache's index. A hub keeps its slot
                      until readers have moved on. A cached vertex that is not found is folded.
    kept rows         The embeddings or aggregates of hubs and cached vertices. A window writes a
                      slot's other row, and the published one names its holder, which only a
                      publication changes (`operators.hub_outputs`). No holder's number is released.
    the memo          A row names its edition and vertex, and never changes within the edition.
                      Releasing numbers begins a new edition. It lasts into a later one only with
                      the version of its kept row, which is written whenever the own row changes.
    debts, nominees   Readers write them, with no lock. They decide only what is cached.
    weights, blanks   Never change.

`assuming` has the ids, short lists and rows as above, for every layer (`overlays.publication`):

    hubs' totals      Copies, which name their vertex and are made while no visitor uses them.
    looped hubs       A set that only grows, and may have too many.
    everything else   Hashed lists, links and the totals themselves are read only while the worker
                      is *quiet*: from a publication to the next change, which waits for visitors.

`edges` and `features` are answered only while the worker is quiet (`inspection`).

Dumps, the feed, audits and streamed snapshots run on the dataflow's own thread, between windows:

    a dump            Copies the hubs' embeddings at once, and uses no slot after that. It keeps
                      old rows, and folds a vertex before its old list is freed. No number is
                      released meanwhile (`dump`).
    the feed          Makes each page at once, from the published view and the graph (`pages`).
    an audit          Ends the quiet, and writes only as a window does.
    a snapshot        Reads the graph itself, and is told of every later change. No number that it
                      has named is released (`graph.snapshot.writing`).

A window that has no memory for old values first withdraws the view, and ends any dump.
"""
