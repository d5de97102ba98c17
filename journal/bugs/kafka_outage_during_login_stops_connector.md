# A broker that went away during a login stopped the connector

**How it showed.** A connection was dropped at the SASL handshake, long after the first login. The connector exited.

**Found by.** The review of `4293658`.

**Cause.** librdkafka reports any failure during a login as one of authentication, and the connector took each for a wrong password.

**Fix.** Such errors stop it only until it has first reached the brokers. Later ones are logged, and the library connects again.

**Test.** `test_a_broker_that_goes_away_during_a_login_is_waited_for`.

**Cost.** A password that is revoked later makes it wait and log errors, instead of exiting.
