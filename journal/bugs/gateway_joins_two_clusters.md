# A gateway that started beside old log nodes answered 500 for good

**How it showed.** A fleet was restored, and two old log nodes could not be told. A gateway started with the old addresses, and one of its connections to the new node
was a second late. It then answered every read with 500, in three tries of three, until it was restarted by hand.

**Found by.** A tester of the clients and connectors. Another had suspected it from the code.

**Cause.** A gateway has two connections to the log, and each chooses a cluster. The client's chose the old one, and then learned of the new. But the process ended only
if the other connection's cluster was replaced, and that had chosen the new one.

**Fix.** It ends if either is. Its node starts it again.

**Test.** `test_a_gateway_whose_client_joined_the_old_log_ends_on_reaching_the_new` in `tests/log/nats/test_other_logs.py`.

**Cost.** None.
