# A paused gateway closed connections without answering their requests

**How it showed.** A caller sent a request on a connection that it had used before, while the gateway was paused for over 5 s. When the gateway woke, the caller got a reset.

**Found by.** [The check of the promises](../runs/promises-of-0.4.0.md#what-no-rule-forbids).

**Cause.** Uvicorn closes a connection that has been idle for 5 s. After a pause the event loop runs its timers before it reads its sockets, so the connection seemed idle.

**Fix.** The timer starts again if bytes are waiting. The request is still [dated by its arrival](http_write_is_applied_after_overloaded.md), so a write that is too old is not applied.
As with any HTTP server, a request that crosses the closing of an idle connection gets no answer.

**Test.** `test_a_request_that_came_during_a_pause_is_answered_and_an_idle_connection_ends`.

**Cost.** One system call for each connection that times out.
