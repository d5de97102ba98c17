# A small Arrow stream took all the memory there was

**How it showed.** A body of 392 KB, sent with the read token, took the gateway from 190 MB to 1.7 GB. A Kafka record of a few hundred bytes
that claimed 2^45 null rows allocated without end.

**Found by.** The review of `4293658`.

**Cause.** PyArrow allocates whatever a stream describes. Fields may share one name, buffers may be compressed, nulls need no buffer, and
dictionaries and views repeat a value. The gateway looked only after PyArrow had built the schema, and the connector did not look at all.

**Fix.** Both use one reader, `tables/arrow_ipc.py`. It walks each message's flatbuffer first, and counts names each time that they are
used, rows, decompressed buffers and growing dictionaries. Then it measures the wanted columns before any is decoded. A schema may take 4
MB, and the rest 128 MB. A second stream behind the first is refused, where it used to be dropped.

**Test.** `tests/tables/test_arrow_ipc.py` sends 13 such streams through the gateway's decoder and the connector's, in a process whose
address space is capped.

**Cost.** A table of more than about 25,000 columns is refused.
