"""Promises that need no load, each tried once through the public client and commands.

Each module is a group, whose trials run in order on one cluster. Where a trial could pass for
the wrong reason, it also plants an error that it must find.
"""

GROUPS = {
    "interface": "sequences, sizes, invalid input, HTTP's limits and roles, backups and tokens",
    "limits": "strangers, floods, secrets, and a resize that is killed",
    "upkeep": "bad records, rot that `verify` must find, and what must not pile up",
    "operations": "timeouts, long histories, loaders, full workers, and connectors that must stop",
    "ports": "strangers and junk at every port, and what crosses the wire",
    "altered": "numbers that change on their way between workers",
    "families": "16 kinds of convolution against PyG, sums at the limit, columns and directions",
    "models": "link predictors, the most types, and rollouts that must be refused",
    "giant": "one vertex grows to 80M edges, in three minutes and 20 GiB",
    "idle": "a named writer is idle for a real hour",
}
IN_SANDBOX = ("upkeep", "operations", "ports", "altered")
