# An empty type with a `rev_` partner was made undirected

**How it showed.** The example had `("post", "parent", "post")` and `rev_parent`, both without edges. Each edge that was written later went both ways in both types. Rows differed from PyG's by about 1, and were not marked.

**Cause.** An empty list is its own reverse. The partner was only looked at if a direction had been chosen.

**Fix.** A type that has a partner, or is one, is undirected only if an edge between two vertices shows it. That also covers a type with only self loops, an empty `x` beside a `rev_x` with edges, an empty `rev_x` beside an `x` with edges, and `direction=` for the partner alone.

**What else an empty example decides.** [A type without a partner](empty_type_of_edge_is_undirected.md) stays undirected, as the contract says, and export now prints that no edge showed it. An empty `rev_x` beside an empty `x` is its reverse, as its name says.
With no self loop in the example, one counts twice, which is the documented default.

**Tests.** `tests/pyg/test_directions.py`.

**Cost.** A cluster that began with such a model has the type as undirected, and refuses a new export of it.
