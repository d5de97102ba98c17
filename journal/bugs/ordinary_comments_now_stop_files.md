# Ordinary comments stopped edge lists

**Found by** the tester of the fixes to sources. 0.8.0 read these files.

**How it showed.** A list without a header was refused below `# Collected by: Jane Doe`, `# Drug-target interactions. Source: DrugBank` or `# node_a node_b`. So was one below `# sorted by target, then source`, though SNAP's line of names followed.

**Cause.** [The rule for comments](two_names_in_a_comment_pass_for_prose.md) found `col`, `line` and `target` within other words. It let prose overrule a line of names, and knew letters in order only if they stood alone.

**Fix.** Those words count only at the start of a word. A line of names with the source first settles the order. Names may end in letters such as `a` and `b`.

**Test.** `test_the_same_edges_however_they_were_saved` and `test_users_say_what_a_comment_of_two_names_is` in `tests/connectors/test_text_files.py`.

**Cost.** A line of more than two names is passed over if a hyphen joins `target` to the word before it.

**Still open.** A list below `# Karate Club` is refused. So is the last row `buy,1,3` after `view,0,1` and `view,1,2`, which has their sums.
Only their meanings tell these from `# Receiver Sender` and [`Gesamt,1,3`](small_totals_with_an_unknown_label_become_an_edge.md). Reading them would bring back reversed or invented edges, which is worse.
`test_a_title_is_no_header_and_an_action_no_total` is expected to fail.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). Sums are no longer judged, and a title needs `--no-header`, which is the documented rule. The test is `test_a_title_is_no_header_and_an_action_no_total`.
