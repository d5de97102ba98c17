"""Running a NATS server safely: when it may start and vote, and whether its copy is whole.

This is the only package that rests on nats-server's internals, which is why `pyproject.toml` pins
its release. Add no more such code. To move to another release, check each of these against it:

- `files`, `disk`, `damage`, `scrub`, `highwayhash`: the names, layouts and checksums of its files.
  `files` also overwrites a Raft group's term.
- `inventory`, `stream_history`, `s2`: what a stream's Raft snapshot and entries hold.
- `raft`, `votes`, `settings`: the subject and bytes of a request for votes, which are forged,
  barred from the routes, and carried by us; and the fields of its report on Raft groups.
- `output`: the text of its log lines, and that it waits while one is unread.
- `quorum`, `leadership`, `elections`, `routes`: how and when it elects, also after SIGSTOP.
- `inspection`, `losses`, `rejoin`, `gate`, `supervision`: what it does with a damaged or short log.

Start reading at `supervision`, which uses all the others.
"""
