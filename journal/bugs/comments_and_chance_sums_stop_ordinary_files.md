# Comments and chance sums stopped ordinary files

**Found by** the tester of the fixes to files, as a lead, before 0.7.0 was released.

**How it showed.** 0.7.0 refused lists that 0.6.0 read: below `# buyer,listing` or `# row,col`, with `0 1` below `# Undirected graph`, or with a last row such as `carol,3,5` after `ann,1,2` and `bob,2,3`.

**Cause.** [A fix](headers_and_totals_are_taken_for_rows.md) doubted every comment of two names that was not on its list, and took any word in the first column for a label of totals.

**Fix.** Any comment shows that `0 1` is an edge, since pandas writes none.
With commas, the comment must still name the columns. Sums under 40 are totals only after a word for them.

**Test.** `test_a_commented_list_may_begin_with_the_edge_0_1` and `test_small_ids_may_be_the_sums_of_those_above`.

## In 0.9.0

The rule for sums under 40 [made an edge of totals](small_totals_with_an_unknown_label_become_an_edge.md), and is undone.

**Still open.** `# buyer,listing` and `# row,col` stay refused. Nothing in a file tells them from `# receiver,sender`, and the same names are refused as a plain header.
[One rule](two_names_in_a_comment_pass_for_prose.md) covers all such comments, and the message says that `--no-header` reads the list as it is.
`test_users_say_what_a_comment_of_two_names_is` shows that way, and `test_a_comment_of_two_names_in_order_stops_no_list` is expected to fail.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). Sums are no longer judged. Any such comment needs `--no-header`, which is the documented rule. The test is `test_below_any_other_comment_users_say_which_column_is_which`.
