"""Programs that fork with a client open: `python forks.py SCENARIO FOLDER`.

The cluster's one worker has published position 9.
"""

import asyncio
import gc
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import uvloop

import graphtide


def in_child(work):
    """Run `work` in a child that then exits in the ordinary way, and return its number."""
    from_child, to_parent = os.pipe()
    if (pid := os.fork()) == 0:
        signal.alarm(20)
        os.write(to_parent, b"%d" % (work() or 0))
        gc.collect()
        sys.exit()
    assert os.waitpid(pid, 0)[1] == 0
    return int(os.read(from_child, 100))


def connections():
    return {each.laddr for each in psutil.Process().net_connections("tcp")}


def blocking(folder):
    client = graphtide.connect(folder)
    client.read([1])
    seen, positions = client.seen(), [client.remove_vertices([1])]

    def work():
        assert not connections()
        with ThreadPoolExecutor(4) as threads:
            position = max(threads.map(lambda id: client.remove_vertices([id]), range(4)))
        assert client.seen() == seen
        assert client.read([1]).positions == [9]
        assert in_child(lambda: client.remove_vertices([1])) > position
        client.close()
        return position

    for _ in range(2):
        positions += [in_child(work), client.remove_vertices([1])]
    in_child(client.close)
    in_child(lambda: None)
    assert positions == sorted(set(positions))
    assert client.read([1]).positions == [9]
    client.close()


def asynchronous(folder, new_loop=asyncio.new_event_loop):
    run = new_loop().run_until_complete
    client = run(graphtide.connect_async(folder))

    async def work():
        async with client:
            assert (await client.read([1])).positions == [9]
            return await client.remove_vertices([2])

    def on_inherited_loop():
        try:
            run(client.remove_vertices([3]))
        except graphtide.InvalidInput as error:
            os._exit("fork" not in str(error))
        os._exit(1)

    async def fork_in_a_coroutine():
        if pid := os.fork():
            return pid
        try:
            await client.read([1])
        except Exception as error:  # noqa: BLE001
            os._exit("fork" not in str(error))
        os._exit(1)

    assert os.waitpid(run(fork_in_a_coroutine()), 0)[1] == 0
    positions = [run(client.remove_vertices([1]))]
    positions += [in_child(lambda: asyncio.run(work())), run(client.remove_vertices([1]))]
    in_child(lambda: asyncio.run(client.close()))
    if (pid := os.fork()) == 0:
        on_inherited_loop()
    assert os.waitpid(pid, 0)[1] == 0
    positions.append(run(work()))
    assert positions == sorted(set(positions))


SCENARIOS = {
    "blocking": blocking,
    "asyncio": asynchronous,
    "uvloop": lambda folder: asynchronous(folder, uvloop.new_event_loop),
}

if __name__ == "__main__":
    SCENARIOS[sys.argv[1]](sys.argv[2])
