import os
import subprocess
import sys

from graphtide.kernels.caching import cache_folder
from graphtide.model.files import stand_in


def compile(*words, **variables):
    command = [sys.executable, "-m", "graphtide", "compile", *words]
    return subprocess.run(
        command, env=os.environ | variables, capture_output=True, text=True, check=False
    )


def test_it_compiles_what_the_cache_lacks(tmp_path):
    (model := tmp_path / "model").write_bytes(stand_in())
    assert str(cache_folder()) in compile("--model", model).stdout
    (tmp_path / "graphtide").mkdir(0o700)
    (own := tmp_path / "graphtide" / cache_folder().name).mkdir()
    for each in cache_folder().glob("*.kernel"):
        if ".crew." not in each.name and ".add_expiries-" not in each.name:
            (own / each.name).symlink_to(each)
    assert str(own) in compile("--model", model, XDG_CACHE_HOME=str(tmp_path)).stdout
    assert len(list(own.glob("*.crew._serve-*"))) == 1
    assert len(list(own.glob("*.add_expiries-*"))) == 1  # which only `replay` uses


def test_a_file_that_is_no_model_is_named(tmp_path):
    (model := tmp_path / "notes.txt").write_text("no model")
    ended = compile("--model", model)
    assert ended.returncode == 1
    assert ended.stderr.startswith(f"error: {model}: the model is not a readable safetensors file")
