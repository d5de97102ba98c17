# A restart of one server stopped the log while another node was gone

**How it showed.** One log node was lost, and the server of a second was killed once. It did not
start again until an operator stepped in, and `status` did not say so.

**Found by.** The review of `4293658`.

**Cause.** Each start waited for both peers, though the server's parent had been running all along.

**Fix.** The parent needs nobody's word if the folder is the one that it has held open, each Raft
log still reaches what it last saw there, and the server has not called one damaged. A node that
does wait says so in `status`, even while no server runs.

**Test.** `test_a_server_restarts_without_a_node_that_is_gone_but_only_on_the_same_disk` and
`test_status_says_what_a_node_waits_for_while_no_server_runs` in
`tests/log/nats/test_wrong_disks.py`.
