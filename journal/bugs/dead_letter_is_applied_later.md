# A dead letter was applied later

**Fixed in 0.5.0.** 0.4.0 had it, with Kafka and with PostgreSQL's changes. It was found by reading, and then reproduced by `test_a_dead_letter_stays_one_when_the_clock_catches_up`.

A record over a day ahead went to the dead letters. If the connector crashed before its batch was applied, and the clock had caught up by the restart, the record was applied too. Sending the letter again then doubled the edge.
It was the one verdict that did not depend on the record alone.

Now the refusal goes into the bookmark before the letter is written: no record up to that offset may have that time, or a later one. It costs one write to the log for each such letter.
Refusals within a minute of each other share an entry, so a record that follows one in the same batch is refused from a day less a minute.

| option | why not |
|---|---|
| judge by Kafka's own timestamp | producers set it, often from the same wrong time |
| wait until the time is allowed | one record would block its partition for days, or for ever |
| move the bookmark past the record, and then write the letter | a crash between the two loses the record |
| read the verdict back from the file | it may be a pipe, or on another machine |
