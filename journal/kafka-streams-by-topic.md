# Naming a Kafka stream by its topic, and accepting a loss only once

## The problem

A partition's bookmark was found by its group. A new `group.id` began again, so claims, receipts and a handover had to guess that two names meant one source.
Four silent errors were left: a [changed mapping](bugs/kafka_changed_mapping_is_accepted.md), a [trimmed topic at the first start](bugs/kafka_first_start_on_a_trimmed_topic.md),
[`start = "committed"` with no offset](bugs/kafka_committed_start_without_offsets.md), and `auto.offset.reset = "earliest"`, which people paste everywhere, and which turned off every check for lost records.

## The name

It is `kafka/TOPIC/PARTITION`. The topic's id is the bookmark's origin, so brokers without ids are refused, and the guesses about oldest records are gone.
Putting the id in the name would make a remade topic a new source by itself. But a topic of vertices needs no `beside`, so it would then be read again in silence. An `alias` is the explicit way.

The mapping's digest is in the bookmark's memo and not in its origin, so that the message can name the cause, and so that a typing error can be mended before the first record.
We considered letting `accept_loss` excuse a changed mapping. On an idle partition, the same offset could later excuse a real loss, so we did not.

### Bookmarks of earlier releases

| | |
|---|---|
| Copy each to the new name | Two steps for each partition. The old name stays a source for ever, and two names can each be moved. |
| **Keep the old name, and migrate the memo in place** | Chosen. One compare-and-set, and one bookmark for each partition at all times. |

An old bookmark does not say which mapping it had. If any group could take it, a group for other edges of the topic would skip all earlier records. So the first start must be in the old group, and records the digest.
After that, any group with that digest finds it. Where two groups have read a topic, it stops until `beside` names the other.

We ran this once with the real `7adf3aaf`: updates and Debezium's vertices went on with nothing lost or doubled, also in a new group, and Debezium's edges were refused. The suite writes that release's bookmark itself.

## Losses

| `auto.offset.reset = "earliest"` | |
|---|---|
| Refuse it | Breaks many mappings that have never lost a record. |
| **Ignore it** | Chosen. They go on, and stop if a record is really lost. |

`accept_loss = "topic/partition/offset"` names the first offset that is lost. The offset at which the topic now starts would move with retention, between the message and the restart.
A wildcard for all partitions would be shorter, but would excuse a later loss in one that was empty. Instead one message lists all the trimmed partitions of a process. Before it stops, a partition applies all that precedes
the loss, so that the next start meets the same offset.

A compacted topic of plain edges used to be taken as it was at the first start. It now stops too, since what compaction removed was an edge.

With `start = "committed"`, only an offset that was set by hand counts. The connector's own commits carry a sequence, and may be from another cluster, or from after a backup.
