# Debezium's default settings gave a wrong graph

**Found by.** The review of the known bugs.

**How it showed.** A null end of an edge arrived as the column's default. A truncated table's rows stayed.

**Cause.** Only the manual named the settings that prevent this.

**Fix.** The mapping must state them in `[debezium]`, or the connector does not start. The refusal prints the lines.

**Test.** `test_a_wrong_mapping_is_explained` in `tests/connectors/test_mapping.py`.

**Cost.** Every such mapping needs four more lines. A false statement is not noticed.

**Options.** A record's schema shows a default, but schemas are optional, and nothing shows a skipped truncation.
