# Growing 0.10.0

## Changed tests

The tests that 0.10.0 changed or deleted since `2a830614` were read by somebody who had changed none of them. Those not named here only follow a new name, signature or message, or gained cases.

| test | verdict |
|---|---|
| `log/sequencer/test_pacing.py`, against `61a93650`: a burst after a pause, and an outage after a pace that was easily kept | As strict. They now drive the real sequencer. |
| The same: a lull, and an outage's 10 s (which also replaces "the pace of busy workers") | Were looser. The first had lost its lower bound of 5 MB/s. The second allowed 0.7 of the workers' rate, and 13 s. **Restored:** 5 to 6 MB/s, and 1 to 1.1 of that rate for at most 11 s. |
| The same: "a first stop hands on twice the workers' rate" | Gone with that rule. A new sequencer must instead keep 0.75 of the best rate, with 99% fresh. |
| From `test_admission.py` at `61a93650`: an even overload, the longest healthy windows, long windows, twice the capacity | As strict, or more. The first two are back with their old bounds and rates, though the second now gives the sequencer 160 cores for its first guess. Long windows must get 0.95 of the load, not 0.5. |
| The same: stuck workers, and a flood on slow ones | Another rule, on purpose. They get at most 4 s of writes or 3 MB, and nothing after 10 s. It was 160 MiB, and a trickle for 63 s. |
| `test_pacing.py`, against `2a830614` | Stricter: no write waits 5 s after an overload (it was 10 s), a low first guess is mended in 5 s (6 s), and refusals must be quick. The model's writers now hold writes as the client does. |
| `node/worker/stragglers`: `test_stalls.py`, and the cases of crawling, twins, a recovery's lack of CPU, `overworked` and shares of time spent waiting. `ray/test_spares.py`: a worker that answers now and then | Removed on purpose: no worker is replaced for being slow. A starved one must now be named and keep its place. With two replicas that must still mark no read, fail none and stop no write for 2 s. |
| `stragglers/scenario.py`: the overload | It now waits for one stale worker, not for `status` to name a stale replica. What it asserts is unchanged. |
| `test_search.py`, `test_watch.py`: `hung` in place of `starved` | As strict. Silent witnesses still keep a hung worker from asking, so the test of a retired replica can still fail. A spare's old fault has its own test, and counts only in large replicas, on purpose. |
| `client/test_slices.py`: sharded replicas through relays | Dropped on purpose, since a relay now has a home replica. Its successor in `test_relays.py` did not have the other replicas ahead. **Restored.** |
| `test_relays.py`: the part of a pause that is passed on. `test_setbacks.py`: the window after a slow one | They follow chosen constants (0.3 for 0.4, and a growth of 1.5), and are still exact. |
| `test_pausing.py`, `test_budget.py` | Stricter (18 ms for 25), and the same bounds as numbers. |
| `dataflow/test_cache.py`: a streamed query | As strict. Eviction is off, so that the cached path is still reached. |
| `test_planted.py`, `pyg/test_serving.py`, `test_families.py` | The same faults, planted in the functions that now do the work. |
| `lab/bench/test_discarding.py` | Changed on purpose: the lab's store gives zeros for a discarded blob, not an error. |
| `e2e/test_whole_copies.py`: a copy that stalls again and again | The naming is gone on purpose. The rest is as strict: the stalls are as long, and there are four, where naming ended the test from the third. |
| `test_disagreement.py`, `test_conventions.py`, `test_capture.py`, `lab/fleet/test_commands.py` | As strict. Only their inputs changed: a subject, a valid manifest, an argument. |
| `client/test_questions.py`, and the fuzzer's oracle for a worker's port | As strict. The fake reply has the new size for `edges`, and the oracle reads the byte that now counts a text's words. |
