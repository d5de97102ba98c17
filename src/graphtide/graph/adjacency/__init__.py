"""How lists of arcs lie in memory, and how they are changed."""
