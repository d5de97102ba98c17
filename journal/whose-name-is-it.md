# Another batch, or another producer, under a used name

Two findings of the review of `7adf3aaf`: a different batch under a used writer and sequence is acknowledged and dropped, and writers can use each other's names.

## A different batch under a used pair

The proposal was to remember each batch's checksum, and to raise an error if a repeat differs.

**No such fix exists within the interface.** It says: "Repeating a pair, even from a new process, returns the first position and applies nothing." The pair is the identity, and the sentence has no condition on the batch.
A cluster can do only three things with the second batch. To apply it breaks "applies nothing". To refuse it breaks "returns the first position". What is left is what it does.

Nor would it be safe to narrow the sentence, since right programs repeat a pair with other bytes:

| who | why the bytes differ |
|---|---|
| a producer that restarts, and builds its batch again from its own source | It may read a newer value of a feature, or iterate over a set in another order. It needs to hear "done", or it cannot go on. |
| a producer that asks "was 41 applied?" by repeating the pair | It no longer has the batch. |
| a connector that repeats a range of offsets | A record may now go to the dead-letter file, or a vertex's other row may have changed. |
| a producer that fails over from the Python client to HTTP | Equal only while every encoder of every release gives the same bytes, through JSON's decimals too. |

And `InvalidInput` means that nothing was applied, so such a producer would send its rows again under a new sequence. That turns a harmless repeat into a doubled batch.

It would also cost 8 bytes for each remembered write, where a run of consecutive writes now costs 24 in all: up to 64 KB for each writer, against 24 bytes at best, and as much more in each cut.
`docs/client.md` now says that the batch is not looked at.

## Each other's names

**Between programs that hold the write token, no fix exists within the interface.** A new process must be able to repeat a pair, and all that it has is the token and the name. Another program with those two is
the same to the cluster, bit for bit. A token for each name could be offered, but the shared one has to keep working, and its holder can already remove any vertex.

**Between a client and `ingest` it is fixed,** since those can be told apart. A program with a Kafka consumer of its own may well call itself `kafka/orders/3`. A connector that later followed that topic would have had its batches
taken for repeats, and the reverse. Reserving prefixes would have refused programs that work today. So the sequencer lets a name be used in one way only: a name with a bookmark takes no batch from a client,
and a name that a client has written under takes no bookmark. Both are `InvalidInput`. It guards against accidents, and not against a holder of the token who forges requests.
The test is `test_a_name_is_used_either_with_a_bookmark_or_without`.
