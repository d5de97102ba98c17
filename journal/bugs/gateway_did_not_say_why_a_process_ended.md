# A gateway did not say why one of its processes had ended

**How it showed.** When one of a gateway's forks was killed, the first process logged a crash of its own, and the supervisor reported status 70. Nothing told a kill from a segmentation fault. It did restart. No release had this.

**Found by.** The black-box checker's rule `nothing_crashes`, after `kill_program gateway` with `--gateway-cores 3`.

**Cause.** The supervisor sees only the first process, and that saw only a closed socket.

**Fix.** The first process collects the fork's status, and logs it as the supervisor would. So the rule still fails if a fork really crashes.
