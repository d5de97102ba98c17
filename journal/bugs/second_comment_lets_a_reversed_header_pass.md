# A second comment let a reversed header pass

**How it showed.** `# receiver,sender` above an edge list was refused. With a further comment such as `# from 2024-01-01, to 2024-12-31`, every edge was reversed in silence. 0.8.0 refused three of the four cases.

**Found by.** The tester of the last fixes.

**Cause.** A line such as SNAP's `# FromNodeId ToNodeId` shows that the other comments are no headers. [The new rule](two_names_in_a_comment_pass_for_prose.md) took any words that began like those for such a line.

**Fix.** Only two bare names count, each with a whole word for its end, and no other but such as `node` and `id`. A first version took that word anywhere in a name, and its reader showed that `# data_source,target_year` then reversed edges.

**Test.** `test_a_remark_does_not_settle_the_order` in `tests/connectors/test_text_files.py`.

**Cost.** `# source id, target id` no longer excuses another comment that could be a header.
