# A paused gateway applied a write that had been refused

**How it showed.** A caller got no answer from a paused gateway, hung up, and repeated its write at another, which said
`Overloaded`. The first gateway woke and applied it. The caller sent the edges again as its next batch, so they were
there twice. A paused Python client whose pair another process had repeated could do the same.

**Found by.** The review of `4293658`.

**Cause.** A refusal stopped only the commits that had been *sent* before it. A call that had *begun* before it just
sent another. And a gateway noticed neither that its caller had gone, nor that the timeout had passed while the request
lay in its socket.

**Fix.** The sequencer decides, so no pause between a check and a send matters. Each claim of a named write says when
its call began, as a lower bound on the log's clock. If the pair has been refused since, that call is refused too. When
a refusal is dropped, after 10 to 20 s, one time stands for all that were. A gateway dates a call by its arrival at the
machine, counts `timeout` from then, and cancels a call whose caller hangs up.

**Test.** `test_a_refusal_ends_the_attempts_that_had_begun_and_no_later_one` in `tests/log/test_repeats.py`, and
`test_a_paused_gateway_does_not_apply_a_write_that_was_refused_meanwhile` and
`test_a_write_is_dropped_if_its_caller_is_gone_or_out_of_time` in `tests/gateway/test_api.py`.

**Cost.** Each claim has one more number. A 429 comes 0.1 s later, and an idle gateway wakes 50 times a second. Doubt is
settled by refusing: a named write may get a needless `Overloaded` if it comes within a round trip of its pair's refusal
at another client, or if it has lasted over 10 s while others were refused.

## What no server can close

Let the network or a proxy hold a request back until after its repeat was refused, and
then deliver it, with any hang-up still to come. Compare a run in which the first request is lost, and the caller tries
again after the 429, as it is told to. The cluster gets the same bytes at the same times in both, and in the second it
must apply the write. So it does in the first. The request carries no time that could tell them apart, and clocks are
not compared. A caller is safe even then if it keeps the refused batch's sequence for its next try.

So a fix has to change one of the proof's two premises: that a 429 is given at all, or that the same bytes may be sent again after it.

| change | why not |
|---|---|
| A 429 ends its pair for good, and the next try needs a new sequence | It closes the gap. But every caller that follows our docs sends the same pair again, and would be refused for ever. So would `ingest` and the connectors, whose sequences are offsets. |
| A 429 carries a ticket, which the next try must show | The same: a try without one has to be taken for the delayed request. |
| Each attempt carries a number or a deadline, if the caller likes | It does nothing for a caller who leaves it out, and one who knows to send it can as well keep the sequence. A deadline also compares clocks. |
| Answer 504, "outcome unknown", in place of 429 | It is always true, and so says nothing. The server cannot tell a first attempt from a repeat, so callers would lose "not applied" for the usual refusal too, where no other attempt exists. |
| Wait before refusing | TCP and proxies put no bound on a delay. |

It is therefore an assumption, which `docs/http.md` states: a 429 speaks for the attempts that have reached a gateway's machine. It takes an attempt that got no answer,
a refusal of its repeat, a late delivery, and a caller who then gives up the sequence, against the advice. The promise that a pair is applied once never depends on it.
