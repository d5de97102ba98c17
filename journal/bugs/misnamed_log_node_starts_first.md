# A misnamed log node that started first shut out the rightful one, even after it was mended

**How it showed.** `log-0` and `log-2` were down, and `log-2` came back with the log's hosts in another order, as `log-0`. When the real `log-0` started, it was told
to switch off. In another try both were. After the list was mended, `log-0` waited for ever for "both other log nodes", with three answers.

**Found by.** A tester of [the fix for misnamed log nodes](misnamed_log_node_stops_a_rightful_one.md).

**Cause.** A node's gate took an answer under its own name for one of the two that it needs. So either namesake could start, and one disk could answer under two names.

**Fix.** Such an answer does not count. Neither server starts, and `status` says that two nodes have one name.

**Test.** `test_the_answer_of_a_node_under_this_ones_own_name_does_not_count` in `tests/log/nats/test_rejoin.py`.

**Cost.** Writes wait until the list is mended, as if the misnamed node were [still away](node_restarts_while_another_is_away.md). Before, they sometimes went on under the wrong name.
