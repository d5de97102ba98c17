# Roles with few rights stopped the PostgreSQL connector

**Found by.** The tester of the connectors' fixes. No release had it.

| how it showed | cause | fix |
|---|---|---|
| With grants on only the mapped columns, `VACUUM FULL` gave "permission denied". | A comparison read an address's `billing_state` as a marker. | It reads the markers that the role may. A first copy names the column, and asks for `ignore`. |
| Under a second role, a row that was too far ahead gave "already exists". | `SLOT_held` was the first role's. | The message says to change its owner. |
| With `CREATE` revoked, a row that was set aside stopped it. | `SLOT_held` could not be made. | Only a mapping with a `time` needs it, and the first copy makes it. |

**Test.** `tests/connectors/postgres/test_grants.py`.

**Cost.** A migration that rewrites a marker which the role may not read goes unseen, as in 0.6.0.

**The upgrade.** A slot of 0.6.0 or earlier whose mapping has a `time` needs `CREATE` once, at its first row that is too far ahead. Going on without the list would let that row's delete take another's edge.
So the grant is a step of the upgrade. Without it the connector stops before that row, says what to grant, and then goes on with nothing lost.
`test_an_earlier_releases_role_is_asked_for_the_right_to_make_the_list` in `tests/connectors/postgres/test_held_rows.py` shows that, and its case without the grant is expected to fail. An update without its old row no longer needs the table.

**Options.** The list has no other place. A bookmark has a byte to spare, a temporary table ends with its connection, and a file would not reach the process that takes over on another machine.
Keeping the slot from passing the row would hold the server's log until the row's time is allowed, which may be never.

**Closed in 0.10.0.** No new row is set aside for being ahead of the clock, so the connector no longer makes that table, and the test went with it. The one exception is a row that 0.9.0 was setting aside as it stopped.
