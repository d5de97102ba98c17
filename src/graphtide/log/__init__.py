"""The log: every batch and its position, on three disks; a key-value store; and a message bus.

These modules are its interface, and other packages import no others. `tests/test_layers.py` reads
this list, and keeps it so.

For any process:

- `connection`: connecting, and messages and requests between processes
- `rpc`: answering questions, and putting one to many
- `registry`: the key-value store
- `writer`: writing batches
- `feed`: reading them in order
- `cuts`: where the log starts, and the records that give batches their positions
- `record_batches`: the records that hold the batches
- `messages`: what the sequencer is asked, and what it answers
- `sequencer_client`: asking it
- `named_writers`: writers' sequences and bookmarks
- `clock`: for how long sequencers have been active
- `wall_clocks`: the time of day, by the log nodes
- `graph_outline`: what workers tell the sequencers of the graph

For those who watch it:

- `stream_replicas`: making the streams, and how current each copy is
- `greetings`: whether other log nodes have its token
- `health`: the log nodes' disks and links
- `places`: where the log runs
- `rollback`: the alarm that it has lost records

For a log node's own processes:

- `config`, `server`: one of the three servers
- `proxy`: what stands between that and readers and writers
- `inner_hosts`: where the server itself listens
- `sequencer`: what the sequencer decides and remembers

The log runs on NATS JetStream, through `graphtide.log.nats`.
"""
