"""A running gateway shows a renewed certificate to new callers."""

import asyncio
import socket
import ssl
from contextlib import nullcontext
from pathlib import Path

import pytest
import uvloop

from graphtide.gateway.channel import nearby
from graphtide.gateway.config import Certificate, GatewayConfig
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.process import Process
from graphtide.system.certificates import host_identity, new_admin_token
from tests.gateway.test_connection import TOKEN

END = "-----END CERTIFICATE-----\n"


def issue(folder: Path) -> bytes:
    """Returns the certificate, as a caller gets it."""
    chain, end, key = host_identity(new_admin_token(True), "shop").decode().partition(END)
    folder.mkdir()
    (folder / "crt").write_text(chain + end)
    (folder / "key").write_text(key)
    return ssl.PEM_cert_to_DER_cert(chain + end)


async def shown_by(process: Process) -> bytes:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        asking = asyncio.to_thread(ssl.get_server_certificate, listener.getsockname(), timeout=30)
        asked = asyncio.ensure_future(asking)
        accepted, _ = await asyncio.to_thread(listener.accept)
        await process.serve(0, accepted)
        return ssl.PEM_cert_to_DER_cert(await asked)


@pytest.mark.parametrize("how", ["a link is moved", "each file is rewritten"])
def test_new_callers_get_the_renewed_certificate_once_it_is_whole(tmp_path: Path, how: str) -> None:
    old, new = issue(tmp_path / "old"), issue(tmp_path / "new")
    (live := tmp_path / "live").symlink_to("old")
    files = Certificate(str(live / "crt"), str(live / "key"))
    config = GatewayConfig(node="a", log_urls=[], token=TOKEN, host="", port=0, certificate=files)

    async def renew() -> None:
        front = nearby({"admit": lambda _: nullcontext(True)})
        process = Process(config, front, SharedPositions(1))
        assert await shown_by(process) == old
        if how == "a link is moved":
            live.unlink()
            assert await shown_by(process) == old
            live.symlink_to("new")
        else:
            (live / "crt").write_bytes((tmp_path / "new/crt").read_bytes())
            assert await shown_by(process) == old
            (tmp_path / "new/key").replace(live / "key")
        assert await shown_by(process) == new

    uvloop.run(renew())
