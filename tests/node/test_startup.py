"""Which of the event loop's failures end a process."""

import asyncio

import pytest

from graphtide.node import startup


@pytest.mark.parametrize(
    ("file", "crashes"), [("uvloop/handles/handle.pyx", 0), ("graphtide/log/proxy.py", 1)]
)
def test_a_reset_within_tls_ends_no_process_but_our_own_error_does(monkeypatch, file, crashes):
    inner = compile("raise RuntimeError('the handler is closed')", file, "exec")
    outer = compile(
        "try: exec(inner)\nexcept RuntimeError as error: kept = error",
        "uvloop/sslproto.pyx",
        "exec",
    )
    exec(outer.replace(co_name="SSLProtocol._do_read"), scope := {"inner": inner})
    ended = []
    monkeypatch.setattr(startup, "crash", lambda *given: ended.append(given))

    async def fail():
        startup.crash_on_failed_callbacks()
        context = {"message": "Fatal error on SSL protocol", "exception": scope["kept"]}
        asyncio.get_running_loop().call_exception_handler(context)

    asyncio.run(fail())
    assert len(ended) == crashes
