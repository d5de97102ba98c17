# A backup across a rollout had the rows that it replaced

**How it showed.** A backup overlapped `rollout --graph` of the model that was already serving. Its position was after the handover, and its rows were from before.

**Found by.** The tester of the operator's tools. It had been a lead.

**Cause.** `_require_same_model` compared only the model's name.

**Fix.** It also compares which rollout brought the tables' rows, and the backup begins again.

**Test.** `test_a_backup_begins_again_once_the_serving_models_tables_have_other_rows`.

**Cost.** None.
