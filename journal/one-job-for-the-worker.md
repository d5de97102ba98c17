# One job for the worker

**The problem.** `dataflow/worker.py` had 640 lines and three jobs: the order of a window, the readers' view, and the window's memory. The layers called back into the worker, and the graph held two callbacks.

| now in | what |
|---|---|
| `Worker`, 503 lines with its settings | the order of things in a window and in recovery |
| `ViewPublisher` | the view, its three readers, dumps, and releasing vertices beside reads |
| `WindowMemory` | shrinking caches, and deciding when the view must be given up |

- The graph told the audits' stripes of each new vertex. It now keeps a bounded list, which they fetch.
- The graph ended the overlays' quiet before it numbered a new text id. The router now does, before it looks any name up. That is a little earlier, in a window that would end the quiet anyway.
- One question still goes upwards: a thread that receives mirrors asks `WindowMemory` whether to keep their old values. It arises on any thread in the middle of a round, so no generator could yield it.

The split added 112 lines, in imports, constructors and docstrings.

## What we left

**One way to resume for `Ingester` and `Stream`.** They share `BookmarkedWriter`, which has every step that touches the log. What remains differs for reasons:

| | a file | a topic or a slot |
|---|---|---|
| the bookmarked batch | is read again, checked against a checksum, and always repeated | may be gone, so the log is asked whether it was applied |
| a dead process's late move | would end the command, so the bookmark is first marked | only opens the stream again |
| a batch that is too large | is replaced by its first rows | goes back to its start, and is cut again |

One procedure would have changed the protocol of one of them just before a release, and saved few lines.

**Dead code.** We looked for names that nothing loads, for methods that no expression of their class's type reaches (by mypy's types), for defaults that no call overrides, and for functions with equal bodies.
That found 20 lines. The repeats in `cli/` are the signatures from which Typer makes each command's options. So `src/` cannot reach its cap by tidying: a feature would have to go.
