# Two names in a comment passed for prose, and edges were reversed

**Found by** a reader of the changes of 0.8.0, and the tester of the clients and connectors.

**How it showed.** Below `# receiver sender` or `# receiver, sender`, the receiver was `src`, with status 0. So it was below a plain `receiver,sender`, if the rows had another separator.

**Cause.** Names were doubted only if they had the rows' own separator and no space, or were known words for a target and a source.

**Fix.** The burden is reversed, in `protocol/column_order.py`. Any comment or title of two names is refused, unless it has the source first or is plainly prose.
Prose has only its first word capitalised, has an article or a word such as `graph`, follows a label such as `Author:`, or has a longer clause beside its comma.
A line such as SNAP's `# FromNodeId ToNodeId` shows that the others are no headers. `# node2 node1` no longer counts as being in order.
Names count before a remark too, and after `columns =`. A longer line is refused if it speaks of a target and then of a source.

**Test.** `test_users_say_what_a_comment_of_two_names_is` and `test_the_same_edges_however_they_were_saved` in `tests/connectors/test_text_files.py`.

**Cost.** A list below `# user item`, `# Live Journal` or `# see README` needs `--no-header`.

**Options.** Only its meaning tells `# Receiver sender` from `# Karate club`, so no rule can both refuse the one and read the other.
Refusing every comment of two words would stop KONECT's files, and ordinary titles that all releases have read.

**Still open.** Two names that are written as prose is, such as `# Receiver sender`, `# Note: receiver sender` or `# the receiver and then the sender`, are passed over.
`test_two_names_with_one_capital_are_not_passed_over` is expected to fail.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). A list without a header is refused below any title or comment but ours or SNAP's, until the user gives its order. The test is `test_below_any_other_comment_users_say_which_column_is_which`.
