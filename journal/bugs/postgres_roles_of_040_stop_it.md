# Roles with few rights stopped the PostgreSQL connector

**Found by.** The tester of the connectors' fixes. No release had it.

| how it showed | cause | fix |
|---|---|---|
| With grants on only the mapped columns, `VACUUM FULL` gave "permission denied". | A comparison read an address's `billing_state` as a marker. | It reads the markers that the role may. A first copy names the column, and asks for `ignore`. |
| Under a second role, a row that was too far ahead gave "already exists". | `SLOT_held` was the first role's. | The message says to change its owner. |
| With `CREATE` revoked, a row that was set aside stopped it. | `SLOT_held` could not be made. | The first copy also makes it for a partitioned table. |

**Test.** `tests/connectors/postgres/test_grants.py`.

**Cost.** A migration that rewrites a marker which the role may not read goes unseen, as in 0.6.0.
A slot of an earlier release still needs `CREATE` once, and its stop says so.
