"""A connector's metrics need a token, as every other port does."""

from contextlib import closing
from http.client import HTTPConnection

import pytest
from prometheus_client import Gauge

from graphtide.connectors.metrics_port import serving_metrics
from graphtide.protocol.tokens import Role, narrow, new_token

ADMIN = new_token()
WRITE = narrow(ADMIN, Role.WRITE)
CREDENTIALS = {
    "none": ("", 401),
    "empty": ("Bearer ", 401),
    "another cluster's": (f"Bearer {narrow(new_token(), Role.READ)}", 401),
    "read": (f"Bearer {narrow(WRITE, Role.READ)}", 200),
    "write": (f"bearer {WRITE}", 200),
    "admin": (f"Bearer {ADMIN}", 200),
    "another cluster's admin": (f"Bearer {new_token()}", 401),
    "not ASCII": ("Bearer admin-\xe9", 401),
}


@pytest.mark.parametrize(("credentials", "status"), CREDENTIALS.values(), ids=CREDENTIALS)
def test_only_the_clusters_tokens_see_the_metrics(credentials, status):
    with (
        serving_metrics(Gauge("lag", "", registry=None), WRITE, "127.0.0.1", 0) as port,
        closing(HTTPConnection("127.0.0.1", port)) as connection,
    ):
        connection.request("GET", "/metrics", headers={"Authorization": credentials})
        response = connection.getresponse()
        assert (response.status, b"lag 0.0" in response.read()) == (status, status == 200)
