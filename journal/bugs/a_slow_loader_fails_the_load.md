# One slow machine among 467 failed the whole load

**How it showed.** At 44%, `init` ended with "loader 41: the loader at ...: EOF occurred in violation of protocol". That machine needed about five times the CPU of the others for the same work, and its host took a third of its core.

**Found by.** A run on 500 machines.

**Cause.** Hundreds of builders came to wait for it. We infer the rest from the error and its meter. Its port dropped handshakes that had lasted 5 s, each builder called again after 0.1 s, and one was dropped every time for 90 s.

**Fix.** A builder pauses at random, for up to twice as long as its call took to fail, and tries for 270 s. Earlier we had found, by reading, that all builders asked the same loader first. Each now has an order of its own.

**Test.** `test_builders_ask_many_loaders_in_different_orders_and_the_last_row_still_wins`, and `tests/cluster/loading/test_shuffle.py`. **The pauses are not shown to be enough:** we replaced that machine too, and the next load took under 3 minutes.

**Cost.** Two loaders that are cut off only from each other end a load after 270 s, and not 90. With over 12 loaders and workers, a builder holds its partition's rows of vertices until it has all.
