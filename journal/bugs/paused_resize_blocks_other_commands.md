# A paused `resize` blocked `rotate-tokens` past its timeout

**How it showed.** A `resize` was paused while it started its new workers. `rotate-tokens --timeout 5` then neither ended nor printed anything,
and nor did `up` or another `resize`.

**Found by.** A tester of the operator's tools.

**Cause.** Commands take turns through `operator.lock`, and that one wait had no limit.

**Fix.** It has the command's `--timeout`, and the error names the lock and says what to do. `up` and `rotate-tokens` have changed nothing by then.
A `resize` tries to withdraw its replicas, and so waits once more. `down` has no timeout, and now says what it is waiting for.
The lock is not taken away, because the paused command would go on to save the configuration that it had read, with the old token.

**Test.** `test_a_command_gives_up_on_a_paused_one_that_holds_the_folder` and `test_so_does_a_resize_that_has_nodes_to_start_or_stop`
in `tests/cluster/test_overtaking.py`.

**Cost.** A command that is run during a long one, such as an `up` that loads a large graph, also gives up after its `--timeout`. It used to wait.
