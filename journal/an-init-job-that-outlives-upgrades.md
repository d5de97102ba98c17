# The chart's init job outlives an upgrade

The job was rendered only on a first install. So any `helm upgrade` deleted an unfinished one, and made no other. With `helm template`, a new image failed on the immutable job.

It cannot simply run each time. By the source, a repeated `init` never changes a loaded cluster, but it fails after a rollout, during a resize, and if its files have changed or gone.

| option | verdict |
|---|---|
| Helm's `lookup` | It is empty under `helm template` |
| A hook | `--wait` runs it only once the pods are ready, and they wait for it |
| Ignore `init`'s exit code | That hides a failed load |
| **Name the job by a hash of its settings, and ask `status` first** | Chosen |

If the log is silent when the job asks, it runs `init`, which may refuse, and is then tried again. The job after a resize or a rollout was tested only with a stand-in command, and no API server ran.
