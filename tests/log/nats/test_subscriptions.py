"""A server miscounts subscribers who unsubscribe while it is closing their connection."""

import asyncio
import json

from graphtide.cluster.settings import SERVER_OFFSET
from graphtide.log.connection import SYSTEM_USER, USERS, Log
from graphtide.log.inner_hosts import inner_host
from graphtide.protocol.tokens import Role, password
from graphtide.system.events import happens_within
from tests.log.rig import LogCluster

SUBSCRIPTIONS = range(20_000)  # which take the server a while to end


async def leave_twice(url: str, system: Log, token: str) -> None:
    port = int(url.rpartition(":")[2]) + SERVER_OFFSET
    reader, writer = await asyncio.open_connection(inner_host("127.0.0.1"), port)
    info = json.loads((await reader.readline()).removeprefix(b"INFO"))
    login = json.dumps({"user": USERS[Role.ADMIN], "pass": password(token), "verbose": False})
    joining = "".join(f"SUB news {each}\r\n" for each in SUBSCRIPTIONS)
    writer.write(f"CONNECT {login}\r\n{joining}PING\r\n".encode())
    await reader.readuntil(b"PONG")
    writer.write("".join(f"UNSUB {each}\r\n" for each in SUBSCRIPTIONS).encode())
    client = json.dumps({"cid": info["client_id"]}).encode()
    answer = await system.request(f"$SYS.REQ.SERVER.{info['server_id']}.KICK", client, 60)
    assert "error" not in json.loads(answer.body)
    writer.transport.abort()


async def is_heard(sender: Log, heard: asyncio.Event) -> bool:
    heard.clear()
    for _ in range(300):
        sender.publish("news", b"")
        if await happens_within(heard, 0.1):
            return True
    return False


def test_a_node_goes_on_hearing_other_servers_however_its_neighbours_leave(tmp_path):
    async def scenario(cluster: LogCluster) -> None:
        here, there = ([url] for url in cluster.urls[:2])
        logs = Log(here, cluster.token), Log(there, cluster.token)
        system, heard = Log(here, cluster.token, SYSTEM_USER), asyncio.Event()
        await asyncio.gather(*(each.opened() for each in (*logs, system)))
        with logs[0].subscription("news", lambda _: heard.set()):
            assert await is_heard(logs[1], heard)
            for _ in range(10):
                await leave_twice(here[0], system, cluster.token)
            await asyncio.sleep(0.5)  # for the other servers to be told
            assert await is_heard(logs[1], heard)
        await asyncio.gather(*(each.close() for each in (*logs, system)))

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario(cluster))
