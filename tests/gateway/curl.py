"""Calling a cluster's gateway with the real curl."""

import json
import subprocess
from pathlib import Path
from typing import Any, NamedTuple

from graphtide.cluster.config import load_config
from graphtide.gateway.messages import JSON
from graphtide.protocol.tokens import Role, narrow


class Answer(NamedTuple):
    status: int  # 0 if there was none
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)


class Curl:
    def __init__(self, folder: Path) -> None:
        config = load_config(folder / "cluster.json")
        self.url = config.gateway_url
        authority = folder / "tokens/authority.pem"
        self._trust = ("--cacert", str(authority)) * authority.exists()
        self.tokens = {role: narrow(config.token, role) for role in Role}

    def get(self, path: str, *options: str, role: Role | None = Role.READ) -> Answer:
        return self._call(path, options, role, b"")

    def post(
        self,
        path: str,
        body: object,
        *options: str,
        role: Role | None = Role.WRITE,
        kind: str = JSON,
    ) -> Answer:
        given = body if isinstance(body, bytes) else json.dumps(body).encode()
        options += ("--data-binary", "@-", "-H", f"Content-Type: {kind}")
        return self._call(path, options, role, given)

    def _call(self, path: str, options: tuple[str, ...], role: Role | None, given: bytes) -> Answer:
        if role is not None:
            options += ("--oauth2-bearer", self.tokens[role])
        options = self._trust + options  # curl takes the last of each
        command = ["curl", "-s", "--noproxy", "*", "-w", "%{http_code}", *options, self.url + path]
        printed = subprocess.run(command, input=given, capture_output=True).stdout
        return Answer(int(printed[-3:]), printed[:-3])
