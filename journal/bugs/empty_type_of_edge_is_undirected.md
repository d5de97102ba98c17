# An empty type of edge is taken for undirected (no bug)

**Found by.** A review of the exporter, by reading.

**How it showed.** The example had no edge of `("u", "pays", "u")`. Export said that the type is undirected. After one such edge was written, rows differed by 0.4 from PyG's on a directed edge.

**Why it stays.** The contract makes a relation undirected if it lists every edge both ways, which an empty one does, and export says what it decided. A plain graph with no edges is so treated like no example.
A refusal would stop programs that begin with an empty graph, and the other default would change the meaning of their clusters. `direction=` decides it, and the manual now says so.
