# Packages and names that an outsider can guess

**The problem.** A reviewer of 0.9.0 found the core hidden by its edges. `protocol/` had 50 modules, of three kinds: wire formats, readers of tables, and code for the system and TLS.
`graph/` had 50 in one folder. `pyg` and `connectors` imported `cluster` in 13 places, only for a graph's files. The gateway and the CLI imported the worker's process to read its status.
`cluster.bootstrap` and `cluster.loading.report` imported each other. Fifty-one names of public classes were defined more than once.

## How it was done

| option | |
|---|---|
| By hand, a package at a time | Eight branches were open on the same files, and each move would have been in conflict with most of them. Not tried. |
| **Chosen:** a script that rewrites imports, names and links from a table, rehearsed on an old tree and run again once those branches were in | It took 35 s, and touched about 700 files in four commits. No branch had to be rebased by hand over it. The script is of no further use, and the commits show its table. |
| Old modules that pass their names on | Only `graphtide`'s front page, `connectors.streams`, `protocol.errors` and `protocol.updates` are in the manual, and none of those moved. |

`tables/` is just below `client`, and not below `graph` as first drawn: a backup's manifest holds a type of `metadata`'s, and nothing lower reads tables.
`system/` is above `protocol`, since it raises our errors and reads tokens.

The classes of `gateway/messages.py` kept their names, and the others gave way, since those names are in the OpenAPI document from which users generate clients.

`tests/test_layers.py` now checks that no modules import each other in a circle, that public classes have names of their own, and that `pyg` and `connectors` do not import `cluster`.
Four pairs of packages still import each other's modules, with no circle among the modules: `node.exchange` and `node.reads`, `node.compiler` and `node.worker`, `assignments` and `stragglers`, and `cluster.local` and `cluster.ray`.

## What went wrong

- **A class's name was stored data.** A model's file tags each operation with its class's name in lower case. The rehearsal renamed `Features`, `Aggregate`, `Linear` and `Normalize`, and mypy and the recorded formats saw nothing.
  It would have refused every existing model's file. The tests of precision caught it by chance, since their reference reads those tags. The renamed classes now state their tags, and a test lists them all.
- Three tests patched a module or named a kernel by a string, and failed only in the whole suite.
- The moves added about 500 lines to `src/`, nearly all of them imports that no longer fit on a line.
