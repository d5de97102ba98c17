# Prometheus rules. docs/operations.md has the scrape that they need, and what to do about each.
groups:
  - name: graphtide
    rules:
      - alert: GraphtideRowsStale
        expr: graphtide_lag_seconds > 2
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Readers get stale rows, or none."}
      - alert: GraphtideSequencerDown
        expr: graphtide_sequencer_up == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No sequencer answers, so nothing can be written."}
      - alert: GraphtideSourceStopped
        expr: graphtide_source_stopped == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No connector follows {{ $labels.source }}."}
      - alert: GraphtideSourceBehind
        expr: graphtide_source_lag_seconds > 30
        labels: {severity: page}
        annotations: {summary: "The graph may lack over 30 s of {{ $labels.source }}."}
      - alert: GraphtideSequencerMoving
        expr: count(max by (node) (count_over_time(graphtide_sequencer_active[10m]))) > 2
        labels: {severity: warning}
        annotations: {summary: "The sequencer has run on all three log nodes within 10 minutes."}
      - alert: GraphtideAuditFailed
        expr: graphtide_audit_failures > 0
        labels: {severity: page}
        annotations: {summary: "A worker found its state wrong, or two replicas differ."}
      - alert: GraphtideChecksumMismatch
        expr: increase(graphtide_checksum_mismatches_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "A worker refused a window whose updates were not those in the log."}
      - alert: GraphtideRemovalsMissed
        expr: increase(graphtide_missed_removals_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Removals found no such edge."}
      - alert: GraphtideClockHeld
        expr: graphtide_clock_held == 1
        labels: {severity: page}
        annotations: {summary: "The machine's clock has leapt, so writes are refused."}
      - alert: GraphtideClockWrong
        expr: graphtide_wrong_clocks > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A log node's clock is wrong."}
      - alert: GraphtideEdgesTooOld
        expr: increase(graphtide_too_old_edges_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Edges were too old when written, and were dropped."}
      - alert: GraphtideLogCopyMissing
        expr: min(graphtide_log_copies) < 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The log lacks a copy, so another fault would stop writes."}
      - alert: GraphtideLogDiskFilling
        expr: graphtide_log_disk_free_bytes < graphtide_log_disk_needed_bytes + 5e9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A log node's disk is filling."}
      - alert: GraphtideWritesRefused
        expr: graphtide_accepting_writes == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Workers are behind or the log is full, so writes are refused."}
      - alert: GraphtideWorkerNotFresh
        expr: sum(graphtide_workers{phase="serving",state!="fresh"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A replica has a worker that is missing or stale."}
      - alert: GraphtideCandidateNotFresh
        expr: graphtide_model_fresh == 0 unless graphtide_model_fresh{default="1"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A candidate's readers get stale rows, or none."}
      - alert: GraphtideStraggler
        expr: graphtide_stragglers > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A slow worker holds up its replica, and has not been replaced."}
      - alert: GraphtideMachineShared
        expr: graphtide_shared_machines > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Losing one machine would stop two replicas."}
      - alert: GraphtideRelaySilent
        expr: graphtide_relays{state="silent"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A relay is down."}
      - alert: GraphtideRelaysSlow
        expr: graphtide_relay_pause_seconds > 0.025
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Relays are slowing their clients down."}
      - alert: GraphtideReadsOverloaded
        expr: rate(graphtide_overloaded_ids_total[1m]) > 0 or graphtide_overloaded_relays > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Reads queue for a worker or a relay."}
      - alert: GraphtideTooManyWriterNames
        expr: graphtide_writer_names > 80000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "New names of writers will soon be refused."}
      - alert: GraphtideClientsRefused
        expr: delta(graphtide_refused_clients[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A port is full, and turns away callers."}
      - alert: GraphtideNoSpares
        expr: graphtide_spares == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No spare worker is left. Delete this rule if you keep none."}
      - alert: GraphtideSnapshotsFailing
        expr: graphtide_workers_failing_to_save > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Snapshots cannot be saved, so the log grows."}
      - alert: GraphtideLogNotTrimmed
        expr: changes(graphtide_trimmed_position[30m]) == 0 and changes(graphtide_position[30m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The log is written to, but not trimmed."}
      - alert: GraphtideWorkerNearlyFull
        expr: graphtide_fullness_ratio{limit="memory"} > 0.85 or graphtide_fullness_ratio{limit!="memory"} > 0.7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A worker is near one of its limits."}
      - alert: GraphtideNoRoomForAdditions
        expr: graphtide_room_for_additions < 20000 and graphtide_accepting_writes == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Writes that grow the graph are refused."}
      - alert: GraphtideWorkerCrashLooping
        expr: graphtide_crash_looping_workers > 0
        labels: {severity: page}
        annotations: {summary: "A worker keeps dying before it has caught up."}
      - alert: GraphtideGatewayDown
        expr: up{job="graphtide"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Prometheus cannot scrape a gateway."}
