# The user says what a column means

**The problem.** Four releases judged unused columns by their names and values, and comments by their grammar. Six bugs stayed open. In each, the bad file and a good one had the same bytes:
`flag = 1` may be a delete, and `# Receiver sender` is written as `# Karate club` is.

| option | result |
|---|---|
| More words and patterns | Tried from 0.6.0 to 0.9.0. Each fix of a wrong answer refused ordinary files, and each fix of those brought a wrong answer back. |
| Print what was ignored | We did, and the edges were still wrong. |
| Refuse until the user ignores it | Chosen. It costs one pasted option for each kind of file. `column_order`, `totals`, `unused_columns` and `unused_times` are gone, which had 397 lines. |

**Choices within it.**

- `*` means the columns that are not used. Up to 0.9.0 it also dropped a column named `op` or `kind`, which would make the easy remedy a dangerous one.
- A file that was begun needs no option. But 0.9.0 may have stopped it at a row marked as deleted, and a plain exemption would then add that row. So such a file is still judged by `connectors/change_markers.py`, which Kafka's and PostgreSQL's rows need anyway.
- We first exempted a begun file from the rule on an edge's `type` too. That is wrong: a refusal at a late row would vanish when the command was run again. Rules that look at cells hold for every file.
- A folder such as `deleted=true/` beyond a plain one was judged by its words. Now any such folder in the path must be ignored by name. A folder of settings such as `run=7/` pays for that.
- pandas' unnamed index is exempt, unless it holds dates, the model has `keep`, and the edges have no time.

**What it gives up.** A row of totals is a row, once its label's column is ignored or is the unnamed index. Unix times in an unnamed index are not noticed.
