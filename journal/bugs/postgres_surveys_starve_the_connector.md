# One survey after another kept a connector from applying anything

**How it showed.** With `remove_vertex` and no unique index, about 40 users a second were deleted and inserted again, in separate transactions. The
connector ran on, and applied nothing in 24 s. With `zero_features` it kept up.

**Found by.** A tester of [the fix that brought surveys](postgres_lagging_connector_removes_a_living_vertex.md).

**Cause.** To take a survey, it went back to its bookmark, and gave up the updates that it had not yet sent. By the time that it had read them again,
another delete needed a survey.

**Fix.** It applies the transactions before that delete first. Each connection begins by confirming the bookmark, so the slot moves on too.

**Test.** `test_what_precedes_a_survey_is_not_given_up_for_it` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** None. Under that load it still pauses for each survey, about every 0.7 s.
