import os
from pathlib import Path

import pytest

from graphtide.model.compiling import CACHED_VERSIONS, _cache_folder, _made_private


def test_nobody_else_can_write_to_the_cache(tmp_path):
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0
    (tmp_path / "new").chmod(0o777)
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0


def test_another_users_cache_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: tmp_path.stat().st_uid + 1)
    with pytest.raises(PermissionError, match="another user"):
        _made_private(tmp_path)


def test_the_cache_keeps_only_the_versions_that_were_used_last(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    current = Path(_cache_folder.__wrapped__())
    others = [current.with_name(f"{age:016x}") for age in range(CACHED_VERSIONS + 3)]
    for age, folder in enumerate([*others, current]):
        (folder / "kernels").mkdir(parents=True)
        os.utime(folder, (1000 - age, 1000 - age))
    _cache_folder.__wrapped__()
    assert set(current.parent.iterdir()) == {current, *others[: CACHED_VERSIONS - 1]}
