"""The two calls of the Python client that the checks use, over HTTPS and JSON."""

import asyncio
import http.client
import json
import ssl
from types import SimpleNamespace
from urllib.parse import urlencode

import numpy as np

import graphtide
from checks.promises.clients.context import Context
from checks.promises.workload import REMOVE_VERTEX, SET_FEATURES

ERRORS = {429: graphtide.Overloaded, 503: graphtide.Unavailable}


class Gateway:
    """One call at a time."""

    def __init__(self, context: Context) -> None:
        trust = ssl.create_default_context(cadata=context.access["authority"])
        self._connection = http.client.HTTPSConnection(context.access["gateway"], context=trust)
        self._token, self._seen = context.access["write"], {}

    async def write(self, updates: graphtide.Updates, **query: object) -> int:
        rows = []
        for index, op in enumerate(updates.op.tolist()):
            row = {"op": op, "src": updates.src[index].as_py()}
            if op == SET_FEATURES:
                row["features"] = updates.features[index].tolist()
            elif op != REMOVE_VERTEX:
                row |= {"dst": updates.dst[index].as_py(), "kind": int(updates.kind[index])}
                if updates.time is not None and not np.isnat(updates.time[index]):
                    row["time"] = str(updates.time[index])
            rows.append(row)
        answer = await asyncio.to_thread(self._post, "write", query, {"updates": rows})
        return int(answer["position"])

    async def read(self, ids: object, **query: object) -> SimpleNamespace:
        body = {"ids": ids.to_pylist(), **self._seen}
        answer = await asyncio.to_thread(self._post, "read", query, body)
        self._seen = {"seen": answer["seen"]}
        return SimpleNamespace(
            embeddings=np.array(answer["embeddings"], np.float32),
            positions=np.array([int(each) for each in answer["positions"]]),
            stale=np.array(answer["stale"]),
            model=answer["model"],
        )

    def _post(self, verb: str, query: dict, body: dict) -> dict:
        """A broken connection and a 504 are both `ConnectionError`: the outcome is unknown."""
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        words = urlencode({key: value for key, value in query.items() if value is not None})
        self._connection.timeout = query["timeout"] + 1
        try:
            if self._connection.sock:
                self._connection.sock.settimeout(self._connection.timeout)
            self._connection.request("POST", f"/v1/{verb}?{words}", json.dumps(body), headers)
            response = self._connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()
            raise ConnectionError(repr(error)) from error
        if response.status == 200:
            return json.loads(text)
        if response.status == 504:
            raise ConnectionError(text)
        raise ERRORS.get(response.status, graphtide.Error)(text)
