"""The command that fills the cache of kernels ahead of time."""

import time
from pathlib import Path
from typing import Annotated

import typer

from graphtide.cli import options as shared
from graphtide.protocol.errors import ClusterError


def compile(
    model: Annotated[
        Path | None, typer.Option(help="A file from graphtide.export (default: for any model).")
    ] = None,
    cores: Annotated[int | None, typer.Option(min=1, help="By default, all.")] = None,
    feature_limit: shared.FeatureLimit = None,
) -> None:
    """Compile the kernels now, so that no start or export on this machine has to.

    Run it before an upgrade, with the new release, as the user that runs the nodes.
    """
    from graphtide.cli.display import progress_bar
    from graphtide.cluster.bootstrap import checked_model
    from graphtide.model.files import limit_for, read_program
    from graphtide.node.compiler.child import Compiler, CompileRequest
    from graphtide.system.cores import allowed_cores

    began_s, folder = time.monotonic(), _writable_cache()
    content = checked_model(model, None, feature_limit)
    request = CompileRequest(
        cores or allowed_cores(),
        content,
        limit_for(read_program(content), feature_limit),
        is_for_all_models=model is None,
        is_for_replay=True,
        is_background=True,
    )
    with progress_bar("compiling kernels"), Compiler().running(request):
        pass  # leaving waits for it
    typer.echo(f"The kernels are in {folder}, after {time.monotonic() - began_s:.0f} s.")


def _writable_cache() -> Path:
    from graphtide.kernels.caching import cache_folder, is_writable

    try:
        folder = cache_folder()
    except PermissionError as error:
        raise ClusterError(str(error)) from error
    if not is_writable(folder):
        raise ClusterError(f"kernels cannot be saved in {folder}: set XDG_CACHE_HOME")
    return folder
