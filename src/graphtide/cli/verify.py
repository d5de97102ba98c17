"""The command that audits a whole cluster."""

import asyncio
from typing import TYPE_CHECKING, Annotated

import typer

from graphtide.cli import options as shared
from graphtide.cli.bulk import PLAIN_PROGRESS_S
from graphtide.protocol.access import Access
from graphtide.protocol.tokens import Role

if TYPE_CHECKING:
    from graphtide.node.verify import Verification


def verify(
    folder: shared.AnyFolder = None,
    log: shared.LogUrls = None,
    token: shared.Token = None,
    timeout: Annotated[float, typer.Option(help="Seconds to wait for all workers.")] = 90,
    config: shared.ConfigFile = None,
) -> None:
    """Check all that the workers have computed, and exit with status 1 if any was wrong.

    Aggregators are compared with rescans, mirrors with their sources, and replicas with each other.
    """
    verification = asyncio.run(_verify(shared.access(folder, log, token), timeout))
    for finding in verification.findings:
        typer.echo(f"At position {verification.position}, {finding}.", err=True)
    if verification.findings:
        raise typer.Exit(1)
    typer.echo(
        f"All {len(verification.reports)} workers are right at position {verification.position}."
    )


async def _verify(cluster: Access, timeout_s: float) -> "Verification":
    from graphtide.cli.display import progress_bar
    from graphtide.node import verify as audit

    async with shared.connected(cluster, Role.ADMIN) as log:
        with progress_bar("verifying", PLAIN_PROGRESS_S) as report:
            return await audit.verify(log, timeout_s, lambda done: report("verifying", done))
