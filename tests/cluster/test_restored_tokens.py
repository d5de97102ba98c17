"""A restored cluster shares no token with another, which would acknowledge its writes."""

import pytest

from graphtide.client.target import resolve
from graphtide.cluster import backup, bootstrap, fleet
from graphtide.cluster.local import commands as local
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import new_token, token_fingerprint
from tests.cluster.loading.test_loading import write_backup
from tests.cluster.test_copies import shop  # noqa: F401


def test_init_refuses_every_token_that_a_clusters_folder_has_had(shop, monkeypatch):  # noqa: F811
    monkeypatch.setattr(bootstrap, "initialise", lambda *_: pytest.fail("it was accepted"))
    first = resolve(shop, None)
    local.rotate_tokens(shop, adds_tls=True)
    for access in first, resolve(shop, None):
        with pytest.raises(InvalidInput, match="needs new tokens"):
            fleet.initialise(access, local.Options())


@pytest.mark.xfail(strict=True, reason="journal/bugs/known_k02_restore_takes_a_live_token.md")
def test_a_restore_refuses_a_token_that_a_fleet_was_given_after_its_backup(tmp_path):
    at_backup, since = new_token(), new_token()
    write_backup(tmp_path / "backup", tokens=(token_fingerprint(at_backup),))
    with pytest.raises(InvalidInput, match="needs new tokens"):
        backup.used_tokens(tmp_path / "backup", since)
