"""The one judge of what a cluster's clients sent and got back.

`record` is what it reads, and `case` what follows directly from that. The rules are in `answers`,
`timing` and `operations`, and `planted` shows that they can fail. Nothing that the engine says of
itself counts in its favour, though a failed audit counts against it.
"""
