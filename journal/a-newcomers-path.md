# A newcomer's path

The README's examples run in the suite, but only as their authors meant them. So we followed it in a fresh
clone, with an empty home folder and no kernel cache, and then made about fifty mistakes on purpose.

| on a shared Xeon, with a package mirror close by | commit | |
|---|---|---|
| `make demo`, installing included | 9eade82 | 93 s |
| `pip install .` elsewhere, and the first `up` | 9eade82 | 25 s and 38 s |
| from `git clone` to fresh embeddings of the README's own model and graph | f8f9e90 | **119 s**: 76 to install torch, 21 to export, 20 for `up` |

Bad files were already refused with their name, row and reason. What went wrong was elsewhere.

| what we did | what happened | now |
|---|---|---|
| restored a backup, and forgot `--model` | at width 16, it would serve the untrained stand-in without a word | refused; and a first `up --graph` with no model says what it will serve |
| `resize` on a stopped cluster | waited, for up to 30 minutes | an error after 10 s |
| `status` on a stopped cluster | "waiting for a leader of the stream shard0" | "stopped", and how to start it |
| passed `open("tokens/read").read()` | refused, for its newline | accepted |
| `up` with another size or model | "use a new folder" | names `resize` or `rollout` |
| exported a `state_dict`, or without torch | a bare Python error | says what is needed |
| gave a `.pt` file, a CSV file, a folder, no `kind`, no token | true, but no help | says what to give |

**Two copies of the model.** A cluster's folder kept the model beside the log's copy, and `rollout` replaced it
last. Killed just before, it left the old one, against which `up --model` was checked. Writing the file
earlier only moves the gap, and a rollout by `--log` never sees the folder. So the file is now deleted once
the graph is loaded, and `up` asks the log. The price is that a wrong `--model` is refused only once the log is up.

**Relays on Ray** were refused, because Ray does not know where the clients are. The placer now puts them where
most CPUs are free, unless told. Our first version placed them before the workers, which then landed on the
same machines; the test on a real Ray cluster caught it.

**CI's packages** had never been installed by CI's own script. We purged Chromium in an overlay of the root file
system, and ran `.ci/packages` and the browser's tests there.
