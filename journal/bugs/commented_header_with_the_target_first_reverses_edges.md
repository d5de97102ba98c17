# A commented header with the target first reversed edges

**Found by** the tester of the fixes to files and connectors, before 0.8.0 was released.

**How it showed.** Below `# targetid,userid`, `# dstid,id` or `# receiver,sender`, every edge was reversed. 0.7.0 refused all three.

**Cause.** [A fix](comments_and_chance_sums_stop_ordinary_files.md) doubted a comment only if it had a known word for a target or a source.

**Fix.** That part is undone. A commented header of two names is refused unless the first is known to be the source.

**Test.** `test_a_refusal_names_its_cause` in `tests/connectors/test_text_files.py`.

**Cost.** As in 0.7.0, `# buyer,listing` needs `--column src=1 --column dst=2`.

**Options.** No list of words for a target could be complete, and each missing word would give a wrong graph.
