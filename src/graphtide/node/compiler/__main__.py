"""A compiler's process. Its argument is its parent's pid, and its input is a `CompileRequest`."""

import sys
from contextlib import suppress

import msgspec

from graphtide.node import tuning
from graphtide.node.compiler.child import CompileRequest
from graphtide.system.linux import PROC, die_with

_KILLED_FIRST = "1000"  # the highest score that a process can have with the OOM killer


def _fulfil(request: CompileRequest) -> None:
    from graphtide.model.files import load_model, stand_in
    from graphtide.node.compiler.parallel import compile_listed
    from graphtide.node.compiler.signatures import WORKER, Signatures, traits_of

    listed, models = Signatures.read(), [load_model(stand_in())]
    if request.model_file:
        models.append(load_model(request.model_file, request.feature_limit))
    users = [request.only_traits] if request.only_traits else [traits_of(m, WORKER) for m in models]
    wanted = listed.kernels if request.is_for_all_models else listed.needed_by(users)
    compile_listed(listed, wanted, request.cores)
    if not request.only_traits:
        from graphtide.node.worker.warmup import compile_all

        for model in (None, *models[1:]):  # for whatever the list lacks
            compile_all(model)
    if request.is_for_replay:
        from graphtide.dataflow.warmup import compile_replay
        from graphtide.protocol.keep import Keep

        compile_replay(models[-1])
        if request.is_for_all_models:  # only `latest` changes those kernels' types
            compile_replay(load_model(stand_in(keep=Keep(latest=1))))


def main() -> None:
    die_with(int(sys.argv[1]))
    request = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=CompileRequest)
    if request.is_background:
        tuning.lower_thread_priority()
    with suppress(OSError):  # it may be read-only
        (PROC / "self/oom_score_adj").write_text(_KILLED_FIRST)
    tuning.do_without_scipy()
    _fulfil(request)


if __name__ == "__main__":
    main()
