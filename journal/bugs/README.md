# The bugs

Each file says how a bug showed, who found it, its cause, its fix, its test and what the fix cost. [The known issues](../../docs/known-issues.md) page says what is left of those that are open.

## Open, wholly or in part

- [Failed logins, with no token, stopped the log (fixed, but for callers on the log node's own machine)](strangers_exhaust_the_log_servers.md).
- [The log kept the keys of replaced snapshots](replaced_snapshot_in_s3_keeps_its_key.md).
- [A log node that restarts while another is away stops writes (fixed for a planned restart; a limit after a crash)](node_restarts_while_another_is_away.md).
- [Trusting an empty disk does not resume writes (open)](trusted_empty_disk_does_not_resume_writes.md).
- [A burst of refused writes filled the log's disks for good](refused_writes_fill_the_logs_disks_for_good.md).
- [Trusting copies that lack batches does not resume writes (a limit)](trusting_short_copies_does_not_resume_writes.md).
- [On starved cores, a failed election can stop writes for more than 4 s (open, fixed in part)](failed_election_on_starved_cores.md).
- [When all log disks are slow, elections fail again and again](known_k24_slow_disks_stop_elections.md).
- [A sudden overload first stops all writes, for many seconds](an_overload_first_stops_all_writes.md).
- [Clients went round their relays to a worker that was only slow (fixed, but for stale rows outside a crowd)](clients_go_round_to_a_slow_worker.md).
- [Crowded hosts get writes refused that are not the cause (open)](crowded_hosts_get_writes_refused.md).
- [In an overload, one dear update marks reads (open)](dear_update_in_an_overload_marks_reads.md).
- [The feed's named vertices wait while windows leave no time to spare (open)](named_vertices_wait_for_spare_time.md).
- [A dump on a nearly full worker marks reads and gets writes refused (open)](dump_short_of_memory_marks_reads.md).
- [A nearly full worker with peers refuses most of a stream that takes no memory (open)](nearly_full_shard_refuses_a_cheap_stream.md).
- [Debezium's edges stopped though nothing was lost (a limit remains)](debezium_stops_though_nothing_is_lost.md).
- [The connector's publication made the application's UPDATEs fail (fixed, but for later migrations without the event trigger)](postgres_publication_blocks_the_applications_updates.md).
- [A harmless update without its old row stops the connector (open)](postgres_stops_at_a_harmless_update_without_its_old_row.md).
- [The lone tombstone of a real key with a 0 stops Debezium's connector (open)](debezium_lone_tombstone_of_a_real_key_0_stops_it.md).
- [After a failover, reads waited for a copy that was resting (fixed in part)](known_k36_losing_one_copy_fails_reads.md).
- [One overloaded worker gets reads of its relay's whole stretch refused (open)](busy_worker_gets_its_relays_stretch_refused.md).
- [One caller's `assuming` starved the other callers of its gateway](assuming_starves_other_callers_of_a_gateway.md).
- [With 1,200 writes in flight, less was saved, and refusals came late (open, fixed in part)](many_writes_in_flight_slow_the_log.md).
- [`assuming` refuses reads that must scan a giant (open)](assuming_refuses_reads_near_a_giant.md).
- [`edges` cannot list all the edges of a giant (open)](edges_cannot_list_all_of_a_giant.md).
- [A daily file with the same first edge is taken for a copy (open)](daily_file_with_the_same_first_edge_is_taken_for_a_copy.md).
- [A large number in an unused column of an integer `x` is refused](unused_integer_column_stops_the_model.md).
- [A restored cluster at first refuses an automatic pair from after its backup (open)](restored_cluster_refuses_sessions_begun_after_its_backup.md).
- [A removal that finds nothing is not always counted (open)](missed_removal_is_not_counted.md).

## Shown to have no fix

- [A restore accepted a token that the old cluster still had](known_k02_restore_takes_a_live_token.md).
- [An image of a disk acknowledged the original's writes](known_k04_disk_image_takes_the_originals_writes.md).
- [HTTP callers got old rows unmarked after a gateway was frozen with its worker](known_k13_frozen_gateway_and_worker.md).
- [A backup of 0.1.0 that had lost its list was restored in silence](known_k03_old_backup_without_its_list.md).
- [A path that a tensor's answer chose was frozen at export](known_k05_path_is_frozen_at_export.md).
- [With `latest`, a self loop that the example lists once is one arc](known_k14_a_loop_that_is_listed_once_is_one_arc.md).

## No bug

- [An empty type of edge is taken for undirected (no bug)](empty_type_of_edge_is_undirected.md).

## Fixed since `61a93650`

- [Stores delete the last copy of a snapshot if it is damaged](stores_delete_the_last_damaged_copy.md).
- [Additions were refused early while the only replica's worker was away (a limit remains)](known_k27_additions_refused_while_a_worker_is_away.md).
- [`ingest` of a file that `--graph` had loaded doubled its edges](known_k12_ingest_doubles_a_loaded_graph.md).
- [Half a line was undone by removing an older edge, in silence](half_a_line_is_undone_by_removing_an_older_edge.md).
- [A file of repeat purchases was refused](repeat_purchases_are_refused.md).
- [Two names in a comment passed for prose, and edges were reversed](two_names_in_a_comment_pass_for_prose.md).
- [A table that is sorted outside pandas gives features to other vertices](sorted_table_gives_features_to_other_vertices.md).
- [A delete was added, if its mark was in a long Parquet column](known_k11_delete_becomes_an_addition.md).
- [Comments and chance sums stopped ordinary files](comments_and_chance_sums_stop_ordinary_files.md).
- [Ordinary comments stopped edge lists](ordinary_comments_now_stop_files.md).
- [Ordinary columns were taken for times](ordinary_columns_are_taken_for_times.md).
- [A restored cluster applied a dead letter after all](restore_applies_a_dead_letter_after_all.md).
- [A plain topic missed an unused date in another language](kafka_plain_topic_misses_a_date_in_another_language.md).
- [A load cut off a file that was replaced](load_reads_a_replaced_file.md).
- [Three seconds of throttling ended a load from S3](load_gives_up_at_brief_throttling.md).
- [One failed fetch ended the Kafka connector](kafka_connector_exits_at_one_failed_fetch.md).
- [Feast found a relative `token_file` only from its repository](feast_token_file_is_not_found_from_another_folder.md).
- [An orphan that moved to another partition got its edge back](postgres_orphan_that_changes_partition_gets_its_edge_back.md).
- [A row that an earlier release set aside was taken for added](postgres_row_set_aside_before_the_upgrade_takes_anothers_edge.md).
- [A row that outlived its vertex was mistaken for another](postgres_orphan_is_mistaken_for_an_equal_row.md).
- [Roles with few rights stopped the PostgreSQL connector](postgres_roles_of_040_stop_it.md).
- [A clean failover of PostgreSQL lost the slot](postgres_slot_is_lost_in_a_failover.md).
- [New weights were served on a row of the old embedding table](known_k06_new_weights_meet_old_rows.md).
- [A rollout of old files undoes a category beside x](rollout_of_old_files_undoes_a_category_beside_x.md).
- [A rollout undoes a category if no two vertices share one](rollout_undoes_a_category_if_one_training_has_no_shared_row.md).
- [With old files, a rollout is refused once an id moves to a shared row](old_files_rollout_is_refused_once_an_id_moves_to_a_shared_row.md).
- [An empty type with a `rev_` partner was made undirected](empty_type_with_a_reverse_is_made_undirected.md).
- [Three refusals of `export` blamed the wrong thing](export_blames_the_wrong_thing.md).
- [One machine's wrong clock expired every edge](known_k1_one_clock_expires_edges.md).
- [A clock that was set right was ignored, and later edges were lost](corrected_clock_stays_wrong_and_drops_edges.md).
- [Without TLS, a row that was damaged on its way was believed](damaged_answer_to_a_read_is_believed.md).
- [An undirected graph from 0.4.0 still missed reversed removals](upgraded_undirected_graph_keeps_removed_edges.md).

## Fixed since `ec24e35a`

- [A rollout put a category back if x is not stored](rollout_puts_a_category_back_if_x_is_not_stored.md).
- [An update without its old row misled the row's delete](postgres_own_delete_is_refused_after_an_update_without_its_old_row.md).
- [Deleted vertices made a PostgreSQL connector lag](postgres_deleted_vertices_make_the_connector_lag.md).
- [A crowd of admins used up the proxy's descriptors](admins_overflow_exhausts_the_proxy.md).
- [A new sequencer forgot a crash loop](new_sequencer_forgets_a_crash_loop.md).
- [A backup to `s3://` was written to the local disk](backup_to_s3_is_written_to_the_local_disk.md).
- [A record that was damaged between log nodes was kept as a sound copy](batch_damaged_between_log_nodes_is_kept_as_a_copy.md).
- [A copy that begins with many vertices doubled its edges](copy_that_begins_with_vertices_doubles_its_edges.md).
- [A copy with blank lines was applied again](copy_with_blank_lines_is_applied_again.md).
- [A cut that was damaged on its way lost an acknowledged write](cut_damaged_on_its_way_is_acknowledged.md).
- [A daily file with the same vertices was taken for a copy](daily_file_with_the_same_vertices_is_taken_for_a_copy.md).
- [An earlier rollout undid a later one that went back](earlier_rollout_undoes_a_later_rollback.md).
- [A pattern of features followed each pipe's own order](feature_pattern_follows_each_pipes_order.md).
- [A partition that was forgotten while it was read lost its trace](forgotten_partition_loses_its_trace_and_is_read_again.md).
- [A forgotten partition went on without its checks](forgotten_partition_misses_a_second_snapshot.md).
- [`--graph` loaded a file and its compressed copy](graph_with_a_file_and_its_gzip_doubles_edges.md).
- [A dead letter that was sent again doubled its other edge](kafka_dead_letter_that_is_sent_again_doubles_its_other_edge.md).
- [A restored cluster applied half of a dead letter](kafka_restore_applies_half_of_a_listed_dead_letter.md).
- [A rollout was refused once two ids shared a row](nightly_rollout_is_refused_once_two_ids_share_a_row.md).
- [An old mark made a later rollout do nothing](old_mark_makes_a_later_rollout_do_nothing.md).
- [A pair that a cluster refused was applied again by its restore](pair_refused_by_a_cluster_is_applied_again_by_its_restore.md).
- [`--graph` loaded a recompressed Parquet copy that had a NaN](parquet_copy_with_a_nan_doubles_edges.md).
- [A log node with an accent in its host's name could not start](plaintext_log_node_with_an_accented_name_cannot_start.md).
- [A deleted vertex made the connector load all its rows whole](postgres_deleted_vertex_loads_all_its_rows_whole.md).
- [A new row was taken for a moved orphan, and got no edge](postgres_new_row_is_taken_for_a_moved_orphan.md).
- [An orphan's left-over listing swallowed a later row's delete](postgres_stale_listing_swallows_a_later_rows_delete.md).
- [A read token could fetch the hashes of the loaded files](read_token_sees_hashes_of_loaded_files.md).
- [A restored cluster applied half of a table's dead letter](restore_applies_half_of_a_tables_dead_letter.md).
- [A rollout that was repeated after `down` and `up` undid writes](rollout_repeated_after_down_and_up_undoes_writes.md).
- [`rotate-tokens` on Ray left a node running with the old tokens](rotate_tokens_on_ray_leaves_old_nodes_running.md).
- [A second comment let a reversed header pass](second_comment_lets_a_reversed_header_pass.md).
- [Small totals with an unknown label became an edge](small_totals_with_an_unknown_label_become_an_edge.md).
- [`status` did not say `degraded` while replicas disagreed](status_does_not_say_degraded_while_replicas_disagree.md).
- [`status --json` was healthy while no worker gave rows](status_is_healthy_while_all_rows_are_withheld.md).
- [Two pipes of one `ingest` doubled an undirected list](two_pipes_list_each_edge_both_ways.md).

## Fixed since `a28b2471`

- [A damaged leader passed its loss on, and the cluster was called healthy](damaged_leader_spreads_its_loss_and_status_is_healthy.md).
- [A shutdown record could outlive a start by `trust-this-disk`](record_outlives_a_trusted_start.md).
- [Debezium's times were misread after their column's precision changed](debezium_time_column_changes_its_unit.md).
- [A key that changed its unit passed in a topic of one partition](debezium_widened_key_passes_in_one_partition.md).
- [A shorter file was judged by its first 16 rows](shorter_file_that_begins_alike_is_refused.md).
- [Nearly full copies all stopped answering in the same window](known_k22_full_copies_all_stop_answering.md).
- [On full cores, reads were marked and writes refused after a recovery](trouble_after_recovery_on_full_cores.md).
- [With Ray's defaults, every node died a minute after Ray's head was lost (fixed)](known_k31_ray_kills_nodes_without_its_head.md).
- [IPv6 addresses kept log servers from starting (fixed)](ipv6_addresses_keep_log_servers_from_starting.md).
- [A commented header with the target first reversed edges](commented_header_with_the_target_first_reverses_edges.md).
- [`replay` still compiled after `graphtide compile`](compile_leaves_out_kernels_of_replay.md).
- [A connector checked its mapping against the `keep` from before a rollout](connector_checks_the_keep_from_before_a_rollout.md).
- [A connector's metrics refused the admin token (fixed)](connector_metrics_refuse_the_admin_token.md).
- [A `trust-this-disk` made during the 315 s wait was kept for a later start](deferred_trust_outlives_its_start.md).
- [An earlier rollout undid a later one](earlier_rollout_undoes_a_later_one.md).
- [A folder named for a job's settings stopped ingest](folder_of_a_jobs_settings_stops_ingest.md).
- [A child that a coroutine had forked got a `RuntimeError`](forked_coroutine_gets_runtime_error.md).
- [Going back to the training of a backup was refused](going_back_to_a_backup_is_refused.md).
- [Held room cut the backlog that an outage may have](held_room_cuts_the_backlog_of_an_outage.md).
- [Removals below a plain subfolder were added](ingest_adds_removals_below_a_plain_subfolder.md).
- [Blank text was taken for a time, so old edges counted as new](ingest_takes_blank_times_for_times.md).
- [A log node with no room to mark a loss did not wait for room](inventory_fails_on_a_full_disk.md).
- [A killed `up` left a serving cluster marked as stopped](killed_up_leaves_a_serving_cluster_marked_as_stopped.md).
- [A later rollout gave way to an earlier one](later_rollout_gives_way_to_an_earlier_one.md).
- [A rollout gave a vertex another's row, if more than x chose it](lookup_with_a_constant_takes_anothers_row.md).
- [The manual's way to remove listed edges was refused without `keep`](manual_passes_times_without_keep.md).
- [One caller's questions could take all of a worker's room for them](one_caller_holds_all_open_questions.md).
- [A connector that lagged removed a moved vertex too early](postgres_lagging_connector_removes_a_moved_vertex_early.md).
- [A later bad row undid a vertex's delete](postgres_later_bad_row_undoes_a_delete.md).
- [A row that outlived its vertex took another row's edge](postgres_orphan_of_a_removed_vertex_takes_anothers_edge.md).
- [Renaming the key of a table of edges stopped the connector](postgres_renamed_key_of_edges_stops_the_connector.md).
- [A repeated rollout undid the writes since its handover](repeated_rollout_undoes_writes_since_its_handover.md).
- [`replay` doubled an undirected list from a pipe](replay_doubles_an_undirected_list_from_a_pipe.md).
- [A restored cluster took rows of a replaced table](restored_cluster_takes_rows_of_the_replaced_table.md).
- [A rollout forgot the writes of its first seconds](rollout_behind_a_resize_overwrites_rows_written_meanwhile.md).
- [A rollout that was killed in its last step was repeated in full](rollout_killed_in_its_last_step_is_repeated_in_full.md).
- [On a shared disk, the third store held the room that writes needed](third_store_holds_the_room_that_writes_need.md).
- [A record from just before a failover stayed in an idle log](unannounced_records_are_never_trimmed.md).
- [An unnamed index of Unix times was taken for ids](unnamed_index_of_unix_times_is_taken_for_ids.md).

## Fixed since `161f4f5b`

- [Clients that went round slow relays kept nearly all reads failing](a_crowd_goes_round_its_relays.md).
- [Among a thousand writers on a slow log, some are starved](a_crowd_of_writers_starves_some.md).
- [A connector's metrics needed no token](connectors_metrics_need_no_token.md).
- [One flipped bit, a loss of power and a repeated `init` lost the whole graph](damaged_registry_lets_init_replace_the_cluster.md).
- [A column could be taken out of Debezium's `ignore`](debezium_ignore_may_be_taken_back.md).
- [A made-up key passed once compaction had taken its delete](debezium_made_up_key_passes_once_its_delete_is_compacted.md).
- [Debezium's state kept every deleted key](debezium_state_keeps_every_deleted_key.md).
- [A copy that was one row behind its growing file was applied again](earlier_copy_of_a_growing_file_is_applied_again.md).
- [Writes once stopped for 22 s after a log node's network had recovered](elections_fail_after_large_packets_return.md).
- [A harmless comment stopped an edge list](harmless_comment_stops_an_edge_list.md).
- [Headers and totals became rows, and a commented header was read backwards](headers_and_totals_are_taken_for_rows.md).
- [`ingest -` applied rows that the shell had skipped](ingest_rewinds_its_standard_input.md).
- [Ingest wrote nothing while a worker was away](ingest_waits_for_a_worker_that_is_away.md).
- [A plain topic's edges lost their times](kafka_plain_edges_drop_their_time.md).
- [An upgrade sent a whole plain topic to the dead letters](kafka_upgrade_sends_a_plain_topic_to_the_dead_letters.md).
- [A killed `resize` held the log](killed_resize_holds_the_log.md).
- [A row that says Total became an edge](labelled_totals_become_an_edge.md).
- [A removal on a last line without an end could remove nothing](last_lines_removal_is_lost.md).
- [A masked value was saved as what lay under its mask](masked_nulls_become_edges_to_vertex_0.md).
- [Masked features in a data frame were saved](masked_rows_in_a_frame_are_saved.md).
- [`up --moved` took a folder that was moved while its cluster ran](moving_a_running_cluster_loses_acknowledged_writes.md).
- [Checks that were new in 0.6.0 refused files that 0.4.0 read](new_checks_refuse_ordinary_files.md).
- [An outage kept a pace that was no limit](outage_keeps_a_pace_that_was_no_limit.md).
- [`plan` recommended a fleet that our own run shows to fall behind](plan_recommends_a_fleet_that_falls_behind.md).
- [The PostgreSQL connector dropped a user's table named `SLOT_held`](postgres_drops_a_users_table_named_held.md).
- [Three more kinds of marked PostgreSQL row were added](postgres_other_marked_rows_are_still_added.md).
- [A row of nulls is taken for another partition's key](postgres_row_of_nulls_is_taken_for_a_key.md).
- [A PostgreSQL row that was too far ahead was later taken for added](postgres_row_once_dated_ahead_takes_anothers_edge.md).
- [Updates without old rows made later rows' deletes bad records](postgres_valid_deletes_are_refused_after_updates_without_old_rows.md).
- [On Ray, a lost worker was waited for twice](ray_replacement_takes_over_20_s.md).
- [A repeated write of an Arrow stream was acknowledged without its rows](repeated_arrow_stream_is_acknowledged_and_lost.md).
- [A rollout of an older model file still put a category back](rollout_of_a_0_6_0_file_puts_a_category_back.md).
- [Going back to a backup gave a category a row of zeros](rollout_of_a_backup_copies_a_row_of_zeros.md).
- [A rollout gives a vertex the row of its old category](rollout_puts_a_written_category_back.md).
- [A rollout took a count for a category](rollout_takes_a_count_for_a_category.md).
- [A running cluster that was copied over a stopped copy passed for stopped](running_cluster_copied_over_a_stopped_copy_passes.md).
- [A sequencer whose stalls grew by degrees was never replaced](sequencer_that_slows_by_degrees_is_never_replaced.md).
- [After a lost log machine, the sequencers deposed each other for minutes](sequencers_depose_each_other.md).
- [`serve` ignored a read's `timeout=` while another thread read](serve_ignores_timeouts_during_a_read.md).
- [A slow copy keeps the sound one from its turn to rebuild](slow_copy_keeps_the_sound_one_from_its_turn.md).
- [A time under another name was dropped, so old edges counted as new](time_column_in_another_spelling_is_dropped.md).
- [A trim after a mended loss condemned a whole copy](trim_after_a_mended_loss_condemns_a_whole_copy.md).
- [The upgrade took a graph without saved edges for undirected](upgrade_misjudges_undirected_graphs.md).
- [An upgraded cluster takes rows of its first tables](upgraded_cluster_takes_rows_of_its_first_tables.md).
- [A write token could ingest no edges beside a connector](write_token_ingests_no_edges_beside_a_connector.md).
- [Eight waiting giants stopped a gateway's other large writes](writes_wait_behind_giants_at_a_gateway.md).

## Fixed since `cd57590f`

- [Thousands of processes that started together never got into the log](a_crowd_never_gets_into_the_log.md).
- [One slow machine among 467 failed the whole load](a_slow_loader_fails_the_load.md).
- [A snapshot in S3 went on counting when one of its parts could not be read](archived_or_rotten_part_in_s3_goes_unnoticed.md).
- [An Arrow write with other names for its columns was acknowledged, and dropped](arrow_write_is_acknowledged_and_dropped.md).
- [Reads with `assuming` were stale beside a fresh copy](assuming_is_stale_beside_a_fresh_copy.md).
- [Attention on several workers gave wrong rows that lasted](attention_on_several_workers_gives_wrong_rows.md).
- [A backup across a rollout had the rows that it replaced](backup_across_a_rollout_has_the_replaced_rows.md).
- [Earlier releases refused every backup](backup_cannot_go_back_a_release.md).
- [A backup held in memory all that had changed since the last snapshot](backup_holds_all_changes_in_memory.md).
- [A backup with a vertex type named `metadata` could not be restored](backup_of_a_type_named_metadata_cannot_be_restored.md).
- [A bucket that refused deletes failed `resize`, `rollout` and `up`](bucket_without_deletes_fails_resize_and_up.md).
- [`x.to(torch.bool)` was left out of an exported model](cast_of_counts_to_flags_is_dropped.md).
- [A clamped quotient by 0 was served as 0](clamped_quotient_is_zero_in_a_small_type.md).
- [A small batch of `clear_edges` took memory for every copy that it matched](clearing_repeated_edges_exhausts_memory.md).
- [`clear_edges` made a vertex for each unknown id](clearing_unknown_edges_exhausts_memory.md).
- [`client.schema.keep` was the first model's after a rollout](client_schema_has_the_old_keep.md).
- [The clock moved after "this attempt did nothing"](clock_moves_after_its_503.md).
- [A second `close` did not wait for the writes](close_does_not_wait_for_a_clock_or_a_second_caller.md).
- [Commands crashed if the home folder could not be entered](closed_home_folder_crashes_commands.md).
- [A header in a comment was lost, and edges were reversed](commented_header_is_lost_and_edges_reversed.md).
- [A lost copy's snapshot moved to a log node, which stopped writes](copy_on_a_log_node_stops_writes.md).
- [A copy with linked nodes changed the original](copy_with_linked_nodes_changes_the_original.md).
- [A backup with one flipped bit in its list was restored without edges](damaged_backup_list_is_restored_without_edges.md).
- [Edges in `ds=20200103/` counted as new](dated_folder_is_ignored.md).
- [A key of other columns sent a whole topic to the dead letters](debezium_changed_key_columns_do_not_stop_it.md).
- [A delete with a made-up key left its edge, and zeroed vertex 0](debezium_delete_under_an_index_identity_is_lost.md).
- [An expired tombstone left the features of a row that had no edge](debezium_expired_tombstone_leaves_features_of_a_row_without_an_edge.md).
- [MySQL's row had one key in a snapshot and another in the binlog](debezium_mysql_spells_one_key_in_two_ways.md).
- [Debezium's placeholder became a vertex's features](debezium_placeholder_becomes_features.md).
- [A row that was once too far ahead was never added](debezium_row_once_dated_ahead_is_never_added.md).
- [Interrupting a rollout cancelled its repeat](earlier_rollout_withdraws_the_later.md).
- [Times changed on their way in](earliest_nanosecond_time_becomes_2262.md).
- [Peers that called too early took the core of the worker that they waited for](early_callers_starve_a_worker.md).
- [`edges` and `features` were old, and nothing said so](edges_and_features_are_old_with_no_mark.md).
- [A pattern of features followed each file's own order](feature_pattern_follows_each_files_order.md).
- [Changes to vertices without features made a snapshot that could not be read](featureless_removals_make_an_unreadable_snapshot.md).
- [28,000 plain edges filled a worker of 1 GiB](few_plain_edges_fill_a_worker.md).
- [A model's file forgot the limit that it was exported for](file_forgets_the_limit_it_was_exported_for.md).
- [A first row was taken for a header, so each vertex got the next one's features](first_row_taken_for_a_header_shifts_all_ids.md).
- [A forked child could hang in its first call](forked_child_hangs_for_ever.md).
- [Two failures of a gateway were plain text](gateway_failures_that_are_not_json.md).
- [The rule on a gateway's order was off after its faults](gateway_rule_was_off_after_faults.md).
- [After a giant's window, reads of whole copies failed for a minute](giant_window_makes_reads_fail.md).
- [Half a line of a growing CSV became an edge](growing_csv_gives_an_edge_of_half_a_line.md).
- [`--header` shifted columns that were chosen by number](header_option_shifts_numbered_columns.md).
- [An idle client got stale rows beside a fresh copy](idle_client_gets_stale_rows_beside_a_fresh_copy.md).
- [`ingest` doubled a list of both directions after a rollout](ingest_doubles_a_mirrored_list_after_a_rollout.md).
- [On an old fleet, `init --graph` said "Serving." and loaded nothing](init_on_an_upgraded_fleet_ignores_the_backup.md).
- [The columns of an integer `x` changed places](integer_features_are_taken_in_the_order_of_their_casts.md).
- [`is_undirected` was frozen for a kind that the example lacked](is_undirected_is_frozen_for_a_kind_not_in_the_example.md).
- [`is_undirected(edge_index, num_nodes=x.size(0))` was refused](is_undirected_with_num_nodes_is_refused.md).
- [Accepting a truncation also accepted all that retention took](kafka_accepted_truncation_excuses_retention.md).
- [Arrow's nanoseconds needed pandas](kafka_arrow_nanoseconds_need_pandas.md).
- [An Arrow record with no known column was skipped](kafka_arrow_record_is_skipped_in_silence.md).
- [A record that was compacted after a look ahead was skipped](kafka_compaction_after_a_look_ahead_loses_a_record.md).
- [One dropped connection stopped a compacted topic for good](kafka_one_dropped_connection_stops_debezium_for_good.md).
- [A tombstone that was purged while the connector was away left its edge](kafka_purged_tombstone_leaves_its_edge.md).
- [Kernels were shared between processes with different settings of Numba](kernels_are_shared_across_numbas_settings.md).
- [Debezium's default settings gave a wrong graph](known_k07_null_arrives_as_the_default.md).
- [Three things about a topic were assumed](known_k08_kafka_cases_that_were_assumed_away.md).
- [A flattened update with a bare key added a second edge](known_k09_flattened_update_adds_a_second_edge.md).
- [A header of numbers, totals, stray quotes and a piped list gave wrong edges](known_k10_files_misread_in_silence.md).
- [One reader's `assuming` made others' calls time out](known_k16_assuming_starves_other_readers.md).
- [A full worker refused additions and kept its caches](known_k25_full_worker_keeps_its_caches.md).
- [Losing a connector's disk cost the whole graph](known_k30_lost_state_forces_a_rebuild.md).
- [A paused gateway closed connections without answering their requests](known_k31_paused_gateway_closes_connections.md).
- [A new client's first rows were marked in a healthy cluster](known_k39_new_clients_rows_are_marked.md).
- [A dead letter was applied after all](known_k42_dead_letter_is_applied_after_all.md).
- [A forked child's first reads were marked](known_k43_forked_childs_rows_are_marked.md).
- [A whole copy had no snapshot on its disk, long after room had returned](known_k45_cache_is_never_retried_once_room_returns.md).
- [While a copy was lost, the log kept batches for twice the promised time](lost_copy_holds_the_log_twice_as_long.md).
- [A named giant batch was refused because another write had been](named_giant_is_refused_long_before_its_timeout.md).
- [Ordinary files were refused, with messages that missed the cause](ordinary_files_are_refused.md).
- [A file's own column overrode its folder](own_type_column_overrides_the_folder.md).
- [A pipelined write was applied after its repeat had been refused](pipelined_write_is_applied_after_its_429.md).
- [PostgreSQL's rows that were marked as deleted were added](postgres_rows_marked_as_deleted_are_added.md).
- [Changes between a migration and its undoing left a wrong graph](postgres_undone_migration_leaves_a_wrong_graph.md).
- [A read gave the embedding of another vertex](read_gives_another_vertexs_embedding.md).
- [Reads with `assuming` were in no metric](reads_with_assuming_are_in_no_metric.md).
- [A renamed cluster ran on in its successor's folder](renamed_cluster_runs_on_in_its_successors_folder.md).
- [A file was applied twice after it had been compressed](renamed_file_is_applied_twice.md).
- [A batch on often repeated edges killed the worker at every replay](repeated_edges_crash_the_worker.md).
- [`replay` ignored `at` in a partition's folder, so late events leaked](replay_ignores_at_in_a_partitions_folder.md).
- [`replay --events a b --events c d` took the order a, c, b, d](replay_reorders_files_when_events_is_given_twice.md).
- [`replay` replaced a file that was not its output](replay_replaces_a_parquet_file_that_is_not_its_output.md).
- [A resize to four whole copies never got its first snapshot](resize_to_four_copies_never_gets_its_first_snapshot.md).
- [After a rollout of an undirected model, a removal missed its edge](rolled_out_undirected_model_keeps_removed_edges.md).
- [A rollout undid a row that was written while it ran](rollout_overwrites_a_row_written_while_it_runs.md).
- [A rollout put the example's integer features back over written ones](rollout_undoes_writes_of_integer_features.md).
- [A row was taken for the header, because a pattern matched its words](row_is_taken_for_the_header_by_a_pattern.md).
- [A text file's first rows were dropped as titles](rows_are_dropped_as_titles.md).
- [A save fell behind a growing graph, and writes stopped](save_falls_behind_a_growing_graph_and_writes_stop.md).
- [The scrub judges a new copy by the file that it replaced](scrub_judges_a_replaced_copy.md).
- [A child that was forked during a write to `serve` read wrong rows](serve_forked_during_a_write_gives_wrong_rows.md).
- [`serve` ignored `timeout=` while another thread wrote](serve_ignores_timeouts.md).
- [In a large window, a removal could take two copies, or miss an edge](slice_parted_twins_among_peers.md).
- [Spark's timestamps wrapped around outside the years 1677 to 2262](sparks_timestamps_wrap_around.md).
- [`up --graph` compiled kernels after `graphtide compile`](start_compiles_after_compile.md).
- [On a slow log, `status` did not refuse an older release's cluster](status_misses_an_older_format_on_a_slow_log.md).
- [A table's columns came before those of an integer `x`](tables_columns_come_before_an_integer_x.md).
- [Tests skipped in silence, also in CI](tests_skipped_in_silence.md).
- [`up` failed when its compiler was killed for memory](up_failed_when_its_compiler_was_killed.md).
- [An `x` with no columns, or an old PyG, failed the export obscurely](x_without_columns_fails_the_export.md).

## Fixed since `7adf3aaf`

- On real machines, [a proxy ended](proxy_ends_on_a_reset_within_tls.md) when a client hung up. In part: [sequencers deposed each other](sequencers_depose_each_other.md) after a lost log machine, and [a giant's window made reads fail](giant_window_makes_reads_fail.md).
- Near its memory limit, a worker [refused writes during a dump](dump_takes_all_spare_memory.md), and a whole copy [started over after it had given up its view](copy_without_a_view_starts_over.md).
- `export` took models that [compute something else beyond every trial](export_misses_what_no_trial_reaches.md) in their real dtype, or with an `adj_t`: by a branch, by a constant that rounding chooses, or in their own `message_and_aggregate`.
- [Each `advance_clock` waited for a cut of its own](advances_waited_for_a_cut_each.md).
- [Audits of the caches were not reserved for](audits_of_caches_were_not_reserved_for.md).
- [One of 950 workers would have refused all additions](one_of_950_would_refuse_all_writes.md).
- [`replay` changed or refused the other columns of its queries](replay_changes_the_queries_columns.md).
- [`replay` wrote its output over a file of events](replay_replaces_a_file_of_events.md).
- [`serve` began a manual clock before 1970](serve_began_its_clock_before_1970.md).
- [A new worker that was interrupted kept an old choice of the latest arcs](shortlist_made_before_the_first_choice.md).
- [A slice could end between the two records of an edge](slice_parted_an_edges_records.md).
- [Slow answers put the clock ahead of real time](slow_answers_put_the_clock_ahead.md).
- [Some ordinary times were misread, ignored or refused](times_as_people_give_them.md).
- [Questions that waited for a position skipped their turns](waiting_questions_skipped_their_turns.md).
- [A worker that stalled for 3 s in every 6 was never named or replaced](worker_that_stalls_again_and_again.md).
- [A gateway did not say why one of its processes had ended](gateway_did_not_say_why_a_process_ended.md).
- [A connector showed no lag before it had asked the cluster](lag_of_zero_while_opening.md).

## Fixed by `7adf3aaf`

Each line says what used to happen. Of those marked *in part*, the file says what became of the rest.

### Lost data

- A log node with [an old or damaged disk](old_disk_joins_after_30_s_and_loses_writes.md) could help to lose acknowledged writes. So could [late datagrams](late_presences_let_an_old_disk_vote.md),
  a misnamed node that [answered twice](mended_log_node_answers_twice.md) or [took back another's answer](misnamed_node_lowers_an_open_gate.md), [a damaged list of peers](damaged_peers_file_elects_itself.md), and [a `trust-this-disk` that was left over](unused_trust_stays_in_force.md).
- A log that [had been rolled back](log_is_rolled_back_unnoticed.md) was built on in silence. Now all writes stop, and `status` says why.
- [One flipped bit](commits_have_no_checksum.md) in a commit or its answer could lose a write, or give it a wrong position.
- NATS servers of your own [acknowledged writes that they did not sync](foreign_servers_may_not_sync.md).
- After [a second `init`](second_init_makes_workers_skip_batches.md) with another feature limit or model, workers skipped acknowledged batches.
- A restored cluster could be wrecked by [workers that had outlived their log](restore_beside_running_workers.md), [a log node that had hung](old_log_node_returns.md), or
  [a disk from before the restore](disk_of_an_earlier_cluster_takes_over.md). One [from before any `init`](disk_from_before_init_takes_over.md) could delete a log, and [another cluster's](full_foreign_disk_is_discarded.md) was deleted if its disk was full.
- Log nodes that a restore had replaced [went on acknowledging writes](two_old_log_nodes_go_on.md), and [captured clients](unreached_old_log_node_captures_clients.md) (*in part*), also [on someone else's servers](guests_of_foreign_servers_join_the_old_log.md).
- A snapshot's last copy could go with [the old machines of a rollout](rollout_leaves_snapshots_on_old_machines.md), [workers that Ray's placer gave up on](ray_placer_abandons_the_only_snapshots.md), or [a small cluster's workers](init_leaves_first_snapshots_on_workers.md).
- All copies could be on one machine: [in its containers](containers_put_all_copies_on_one_machine.md), [with two machines left](two_machines_get_all_copies_on_one.md), or [while a third was drained](save_accepts_two_copies_on_one_machine.md).
- In S3, a cluster [deleted the snapshots of another](resize_deletes_snapshots_under_nested_s3_prefix.md). So did a copy of its folder, [a twin](twins_delete_each_others_snapshots.md), and [an image of its disks](image_in_the_originals_slot.md).
  Our [advice on old objects](advice_deletes_the_current_snapshot.md) could have you delete the current one.
- `status`, `ready` and `log_has_copies` said go ahead while a snapshot [lacked its copies](log_has_copies_ignores_snapshots.md), [had been deleted](status_counts_copies_that_were_deleted.md) or [was gone from S3](status_is_healthy_without_any_snapshot_in_s3.md),
  and while a file of the log [had rotted](block_rots_in_a_running_server.md) or [was missing](empty_raft_snapshot_is_not_found.md).
- [A copy of a cluster's folder](copy_of_a_folder_takes_the_originals_writes.md) acknowledged writes that were meant for the original (*in part*). It now gets its own ports and tokens.
- [A paused `resize`](paused_resize_undoes_another_command.md) could delete the serving nodes' folders, or undo a rollout.
- A backup that was [only partly copied](partly_copied_backup_is_restored.md) was restored without a word (*in part*).
- Running the tests could leave [a wrong kernel](../a-poisoned-cache.md) in `~/.cache/graphtide`, with which a cluster dropped updates from large windows.
  That was fixed by `4293658`. If an earlier cluster ran after the tests under the same user, load its data again.

### Wrong answers, and writes that were doubled or dropped

- [Replicas that disagreed](replicas_that_disagree_go_on_serving.md) both went on serving, and a worker [could miss the disagreement](worker_misses_its_own_digest.md).
  The wrong one [spread its graph](outvoted_worker_saves_snapshots.md) in its snapshots. A worker now [checks its graph before it saves one](spoiled_snapshot_outlives_its_audit.md) (*in part*).
- A machine that was [frozen along with its clocks](frozen_clock_leaves_rows_unmarked.md) left old rows unmarked (*in part*).
- `up` and `rollout` took a model that [read the graph otherwise than it was saved](up_takes_a_graph_saved_for_another_model.md): [its direction, self loops, reverses or kinds](rollout_changes_direction_or_needs_kinds.md),
  or [its tables](rollout_takes_another_trainings_table.md). Loaders [did not record those](loaders_forget_the_graphs_conventions.md).
- A backup that [overlapped a rollout](backup_across_a_rollout_keeps_the_old_model.md) had the old model. [Loaders](restore_by_loaders_serves_the_stand_in.md), and [`up`](up_restores_a_backup_under_the_stand_in.md), could restore one under the untrained stand-in,
  or [without its connectors' sources](restore_by_loaders_forgets_the_backup.md).
- Edges were doubled by [loaders with a file in common](loaders_with_overlapping_files_double_edges.md), by [a backup that began again](retried_backup_keeps_old_files.md), and by [Ctrl-C during a write to `serve`](interrupted_serve_doubles_edges.md).
  `--graph` [loaded removals as edges](graph_folder_loads_removals_as_edges.md).
- A paused gateway or client could [apply a write after its repeat had got `Overloaded`](http_write_is_applied_after_overloaded.md).
- Over HTTP, a `writer` that was not UTF-8, or a `sequence` with a decimal point, could be [taken for another](http_query_merges_different_writes.md), and its write dropped.
- [Squared differences](squared_differences_lose_precision.md), [their sums at a hub](squared_differences_drift_at_a_hub.md), [some products](products_magnify_rounding.md) and [a few unlucky weights](coarse_rows_overdraw_the_tolerance.md) were outside the tolerance.
- GCN [averaged the weights of a vertex's self loops](gcn_averages_the_weights_of_self_loops.md), also [in files of earlier releases](earlier_gcn_files_average_self_loops.md).
- Two Feast stores in one process could each [go behind what the other had read](feast_stores_do_not_share_positions.md).
- Where `~/.cache/graphtide` could not be written, an upgraded node [could run the kernels of the release before](unwritable_cache_runs_stale_kernels.md).
- A reader of `4293658` that stayed connected could [be given the rows of a restored cluster](old_client_reads_a_restored_cluster.md).
- After an upgrade, an older release's `ingest` was let in, and could apply rows twice.

### `export` and `save_graph`

- `export` could serve a model [without its head, hooks or an argument](export_serves_another_computation.md), [without a GPU's rounding](export_misses_rounding_on_a_gpu.md), or [rightly only on ordinary graphs](export_translates_some_things_wrongly.md).
- It took models that depend on the graph's size: by [a branch](export_misses_what_python_decides.md), [one behind an `assert`](export_takes_a_later_assert_for_a_guard.md) or [on a GPU](export_probes_only_one_way.md),
  by [lengths that a small trial hides](export_misses_hidden_lengths.md), [a numbering that overflows](export_misses_a_numbering_that_overflows.md), [a lone edge](export_misses_a_lone_edge.md), [an error that they catch](export_misses_a_caught_error.md), and [other routes](export_misses_sizes_by_other_routes.md).
- It took models that [treat the pieces of a `split` differently](export_sees_only_one_piece.md), or are [seldom random in eval mode](export_misses_rare_draws.md) (both *in part*).
- It took [the length of a long slice](export_takes_a_long_slice_for_all_rows.md), such as `x[:200]`, for the number of vertices that get self loops.
- It took a model whose decoder [falls back on other embeddings](export_misses_a_decoders_fallback.md), such as zeros, after a caught error or a rare draw (*in part*).
- It [hung](export_hangs_in_a_fork.md) in a process that was forked during another export, or if the model called it. Both now raise `InvalidInput` (*in part*).
- It confused two types of [vertex](export_confuses_two_types_of_vertex.md) or [edge](export_confuses_two_numbers_of_edges.md) that were equally many, and `direction="both"` [merged `follows` with `rev_follows`](direction_both_merges_a_type_with_its_reverse.md).
- `save_graph` could keep [only 101 vertices](save_graph_keeps_only_101_vertices.md), or write [an integer `x` as it had been at the export](save_graph_writes_an_old_integer_x.md).
- `export` refused [a bare `HeteroConv`](bare_hetero_conv_is_refused.md), [sums of signed attributes](sum_of_signed_attributes_is_refused.md), [some models that it served rightly](own_output_refuses_right_models.md),
  [a decoder that unpacks `edge_index[:, mask]`](export_refuses_masked_edges.md), a sound model [while another thread exported one](exports_in_two_threads_are_refused.md),
  and [harmless uses of a size](export_refuses_harmless_sizes.md), also [outside torch](export_refuses_sizes_that_leave_torch.md) (*in part*).
- It [made an unused sparse `adj_t` dense](export_makes_a_sparse_matrix_dense.md), [hid the real `float` and `list` from other code](export_hides_builtin_classes.md), and gave [useless advice on dropout](dropout_under_to_hetero_gets_useless_advice.md).
- A cluster hung on [a model over 8 MiB](cluster_cannot_start_with_a_model_over_8_mb.md), and refused [one of 17 layers](model_of_17_layers_cannot_be_upgraded.md). The limits are now [1 GiB](model_over_1_gib_exports.md) and 256.
  [Unused attributes on self loops](wide_loop_attributes_crash_loading.md) raised `ValueError`.

### Files and `ingest`

- A file that had been [moved or copied](ingest_applies_a_moved_file_again.md) was applied again. So was one that [had grown from under 4 KB](small_file_that_grew_is_ingested_again.md), or [began like another](file_that_begins_alike_hides_a_moved_one.md),
  also [after](forgetting_a_file_hides_earlier_ones.md) or [during](forget_races_ingest.md) a `writers forget`, or [two at once](two_forgets_hide_a_file.md).
- [A damaged Parquet page](ingest_ignores_parquet_checksums.md), [several Parquet files in one pipe](joined_parquet_files_lose_rows.md), [the folder of a type that the model lacks](ingest_takes_other_type_folders_as_the_only_type.md),
  and [an edge's `features` without an `op`](json_drops_an_edges_features.md) were applied wrongly. They are now refused.
- `ingest` lost [the `op` or `kind` by which a dataset was partitioned](ingest_drops_hive_partition_columns.md), took [the wrong type from a path with `..`](ingest_type_folder_through_dotdot.md),
  and applied [a graph that was saved for another model](ingest_ignores_a_graphs_conventions.md). `--graph` passed over [Parquet files with other endings](graph_folder_passes_over_other_parquet_names.md).
- `ingest` stopped at [a killed run's late request](ingest_rerun_stops_after_a_late_request.md), [a batch without room](ingest_batch_without_room_is_stuck.md), [a second blank file](ingest_refuses_a_second_blank_file.md),
  [a large dictionary](large_dictionary_is_taken_for_a_huge_row.md), or [over 1,023 descriptors](many_descriptors_stop_a_connector.md).
- [A small file](small_file_fills_ingests_memory.md) could take all the memory of `ingest`, or of a loader.

### Kafka and Debezium

- Records were skipped in silence when a topic was [made again](kafka_remade_topic_is_skipped.md) (*in part*), a broker [lost applied records](kafka_broker_loses_applied_records.md), or [retention passed an empty partition](kafka_retention_unnoticed_on_quiet_partition.md).
- Records were also missed when compaction [passed a connector](kafka_compaction_passes_a_lagging_connector.md), [took a tombstone](kafka_expired_tombstone_hides_a_delete.md), ran [before](kafka_compaction_before_the_first_start.md) or
  [during](kafka_compaction_during_the_first_read.md) its first reading, or [had since been turned off](kafka_compaction_is_hidden_by_a_new_policy.md).
- Edges were doubled by [a new group or slot](connector_with_a_new_name_doubles_its_edges.md), [an old group that ran on](kafka_old_group_goes_on_after_a_takeover.md), and [a connector of a restored cluster](connector_resumes_against_a_restored_cluster.md).
  They were also doubled by [`start = "committed"` without an offset](kafka_committed_start_without_offsets.md), which now stops the connector.
  A new group could also [remove deleted vertices again](kafka_new_group_removes_vertices_again.md), or [skip records that the old one had not applied](kafka_new_group_skips_records.md).
- [Debezium's repeats](debezium_repeats_are_applied_twice.md) were applied twice (*in part*). [Some changes](debezium_changes_are_mistaken_for_repeats.md) were taken for repeats, as were [equal rows](debezium_equal_rows_look_like_repeats.md) (*in part*).
- [Its incremental and second snapshots](debezium_snapshot_doubles_edges.md) doubled edges, also [across partitions](debezium_snapshot_in_another_partition.md).
  A change that overtook one could lose [features](debezium_backfill_loses_features.md), or [an edge](debezium_change_overtakes_a_backfill.md) (*in part*), and so could [a paused connector](zombie_overtakes_a_backfills_turn.md).
- A delete whose old row had only a surrogate key [zeroed or removed vertex 0](debezium_placeholder_deletes_vertex_0.md) (*in part*). It is now a bad record.
  With `remove_vertex`, an update of another column of the primary key [removed the vertex's edges](debezium_deletes_a_vertex_that_has_a_row.md) (*in part*).
- A connector stopped or stuck at [an Arrow record](kafka_arrow_record_crash_loops.md), [a record that was dated ahead](kafka_record_dated_ahead_stops_connector.md), a broker's outage [during a login](kafka_outage_during_login_stops_connector.md) or
  [as it began](kafka_starts_at_no_offset.md), [a forgotten writer](kafka_forgotten_partition_never_resumes.md), [a large partition](large_partition_stalls_a_connector.md), [one without a leader](kafka_leaderless_partition_stalls_the_others.md), or [a batch whose room another writer took](connector_batch_without_room_is_stuck.md).
- Its lag [was 0 when it was not known](kafka_lag_is_zero_without_an_answer.md), and [a full disk tore a dead letter](dead_letter_torn_by_a_full_disk.md).

### PostgreSQL

- The graph could differ from the tables in silence after a partition was [added](postgres_new_partition_loses_deletes.md), [filled unseen](postgres_new_partition_is_trusted_too_early.md), [truncated](postgres_truncated_partition_is_silent.md) or [unlogged](postgres_unlogged_partition_is_not_followed.md),
  a table was [swapped](postgres_swapped_table_is_not_followed.md), [named in two ways](postgres_table_named_two_ways.md) or [truncated beside others](postgres_truncation_excuses_other_tables.md),
  [the mapping changed](postgres_changed_mapping_is_accepted.md), or [the database was restored](postgres_restored_database_is_skipped.md).
- The first copy missed rows if [a table was rewritten](postgres_rewrite_during_copy_drops_a_table.md) or [the slot was advanced](postgres_slot_advanced_during_copy.md) meanwhile.
- A vertex lost its edges or features if its row [moved to another partition](postgres_moving_a_row_removes_its_edges.md) or [was renumbered](postgres_renumbering_zeroes_features.md), also [while the connector lagged](postgres_lagging_connector_removes_a_living_vertex.md).
  So it did if its row [moved to another table, was replaced under a key, or was replaced while a key was being made](postgres_key_is_trusted_too_far.md).
- Changes of vertices were lost if [a unique index was made or dropped in the middle of a split transaction](postgres_key_changes_within_a_split_transaction.md).
- A new slot doubled edges after [a column was renamed, or through a partition](connector_claims_miss_other_names.md) (*in part*). So did a new slot or Kafka group that spelled an edge type in another way.
- The rows of [tables that inherit from a mapped one](postgres_inherited_rows_are_left_out.md) were left out in silence. Now a new slot stops until they are mapped or the mapping says `ONLY`, and an older one warns.
- A connector could [apply another cluster's copy](postgres_applies_another_clusters_copy.md), or [drop its slot](postgres_drops_another_clusters_slot.md).
- One large transaction could [stop it for good](postgres_large_transaction_wedges_connector.md), or [put a worker in a crash loop](connector_batch_outgrows_worker_memory.md).
- It stopped or stalled at [a widened column](postgres_widened_column_stops_connector.md), [an idle timeout](postgres_idle_connection_stops_connector.md), [a cancelled statement](postgres_cancelled_statement_stops_connector.md),
  [a standby's outage](postgres_commit_that_awaits_a_standby_stops_connector.md) or [a local commit during one](postgres_local_commit_hides_a_waiting_one.md), [many deletes](postgres_surveys_starve_the_connector.md), or [a row of nulls](postgres_row_of_nulls_is_taken_for_a_key.md) (*in part*).
  As the synchronous standby, it held up commits for good.
- A restored cluster [refused a slot for edges that it never had](backup_without_claims_refuses_new_slots.md), and [a dead letter could be empty](postgres_dead_letter_is_empty.md).

### Security

- The read token could [overwrite the registry](read_token_overwrites_the_registry.md), [make log nodes discard their disks](reader_makes_log_nodes_discard_their_disks.md), or [deafen nodes to advice](guest_deafens_nodes_to_advice.md).
  Holders of one token could hear each other's answers.
- The write token could [stop the log](one_header_from_a_writer_kills_the_log.md), [poison it](write_token_poisons_the_log_for_ever.md), [fill its disks](writer_that_ignores_refusals_fills_the_disks.md),
  [exhaust the workers](batch_that_only_the_client_refuses_exhausts_workers.md), or [leave the cluster degraded](writer_commits_a_batch_that_is_not_there.md).
  A local user could [read the exchange of a TLS cluster](local_user_taps_the_encrypted_exchange.md).
- Nodes started with [an empty token](empty_token_opens_the_cluster.md), ran kernels from [a cache that others could write](writable_kernel_cache_is_trusted.md), and an encrypted gateway [took TLS 1.2](gateway_accepts_tls_1_2.md).
- A caller could fill a gateway's memory with [a small Arrow body](small_arrow_body_fills_gateway_memory.md), [JSON](json_body_takes_twenty_times_its_size.md), reads that [waited](waiting_reads_fill_the_gateway.md) or [were abandoned](abandoned_reads_fill_the_gateway.md),
  and a relay's too with [answers that it never read](unread_answers_fill_gateways_and_relays.md).
- `--s3-option` took [an encryption key](s3_encryption_key_reaches_the_registry.md), which every reader could then see. If you gave one, replace it.
- A PostgreSQL connector could [print its password](postgres_password_in_error_message.md), apply a first copy that another role had forged, or [run another role's code](postgres_bounds_run_a_domains_check.md).

### Writes that stopped

- [One damaged file](one_damaged_term_file_kills_the_log.md) could stop the whole log, and so could [one damaged disk](damaged_leader_steps_out_for_ever.md) after [a power loss](damaged_disk_outranks_a_sound_one_after_a_power_loss.md).
- So could [a server's restart while another node was gone](restart_while_a_log_node_is_gone_stops_the_log.md) (*in part*), and a log node that [listed the hosts in another order](misnamed_log_node_stops_a_rightful_one.md), also if it [started first](misnamed_log_node_starts_first.md).
- Writes stopped for 35 s after [a crash during a refill](crash_during_a_refill_stops_writes_for_35_s.md), and for 5 s after [a failover among many writers](failover_with_many_waiting_writers_takes_5_s.md) or [a reset of connections](lost_handover_stops_writes.md).
- Writes stopped while one log node's network was [slow or lossy](../../docs/log.md#when-a-log-node-is-slow), [narrow](one_large_batch_on_a_slow_link_stops_all_writes.md), [closed to TCP](cut_of_tcp_alone_is_not_noticed.md), or
  [losing large packets](log_node_that_loses_large_packets_stops_writes.md). Such a node is now named, and routed around.
- A log node was never heard from after it came back at another address, or [stopped hearing the others](node_stops_hearing_other_servers.md) after a pause. It could be [blamed for another's fault](last_suspect_is_blamed_for_a_new_fault.md).
- A log node [kept a copy that had stalled](stalled_copy_is_never_replaced.md), and discarded sound ones after [late datagrams](late_presences_discard_a_sound_copy.md), [a return](returning_log_node_discards_a_sound_copy.md) or [changes of keys](changing_keys_discard_a_sound_copy.md).
- A log node's disk could fill [for good while the graph grew](growing_graph_wedges_the_logs_disks.md), or [while another store was slow](slow_store_fills_a_healthy_disk.md).
  A store that [had left](departed_store_counts_as_a_machine.md), or [had not come back after a reboot](earlier_boot_stops_snapshots.md), could stop all snapshots.
  On one machine at a high rate, acknowledgements [could take seconds](../why-acknowledgements-failed.md).

### Workers that were not replaced, or wrongly

- A worker was never replaced if it [hung](hung_disk_stalls_a_worker_that_is_never_replaced.md), also [while loading](worker_that_hangs_while_loading_is_never_replaced.md) with [many clients waiting](waiting_clients_hide_a_hung_worker.md) or none, [hardly ran](worker_that_hardly_runs_is_not_named.md),
  [lost large packets](worker_that_loses_large_packets_is_not_replaced.md), was [far from its peers](very_slow_worker_is_never_replaced.md) or [from the log](worker_far_from_the_log_is_never_replaced.md),
  or could not load its snapshot from [a store](worker_that_cannot_load_is_never_replaced.md) or [S3](worker_cut_off_from_s3_is_never_replaced.md). [A slow S3](slow_s3_holds_back_every_spare.md) held back every spare.
- A sound worker could be replaced [instead of a dead one](spare_evicts_a_living_worker.md), for [loss on the way to another](one_way_loss_evicts_the_wrong_worker.md) or [at the log](lossy_log_evicts_a_lone_worker.md),
  in [an overload](overload_on_crowded_cores_evicts_a_worker.md), after [two pauses](two_pauses_replace_a_lone_worker.md), or by [a spare that had just started](new_spare_evicts_a_lone_worker.md).
  [An evicted straggler](evicted_straggler_takes_a_dead_workers_place.md) could take a dead worker's place before a sound spare did.
- On busy cores, [a restarted worker was slow to load](restarted_worker_loads_kernels_niced.md). On Ray, [no worker started after the head had restarted](ray_places_nothing_after_its_head_returns.md).
- On Ray, [a straggler was never replaced](ray_never_replaces_a_straggler.md), and [a lost worker was waited for twice](ray_replacement_takes_over_20_s.md) (*in part*).
- A slow recovery never ended while anyone wrote: [the log was trimmed](slow_recovery_never_ends.md), or [its snapshot deleted from S3](s3_snapshot_is_deleted_under_its_reader.md).
  For 8 s after one, [writers were not held back](writers_run_ahead_of_workers_that_have_just_joined.md).
- A node kept dying if its kernels' cache was [full](full_cache_stops_a_worker.md) or [torn](torn_kernel_cache_stops_every_start.md), or its token [ended in a newline](token_with_a_newline_crash_loops_a_node.md).
  [A clock before 2000](clock_before_2000_shuts_a_machine_out_of_tls.md) shut it out of a TLS cluster, and a log node [needed to read `/sys`](unreadable_sys_stops_a_log_node.md).
- After a restore, workers and clients [hung on an old log node](old_log_node_captures_nodes.md) or [were ended by one](old_log_nodes_end_clients_of_the_new.md), a gateway [answered 500 for good](gateway_joins_two_clusters.md),
  and [a worker that had raised the alarm](alarmed_worker_never_joins_the_restored_cluster.md) never joined.

### Memory

- Acknowledged writes could take a worker past its limit: in a restart, a dump or a large window, and by [removals at one vertex](removals_at_one_vertex_exceed_the_memory_limit.md), [the largest batches](largest_batch_outgrows_a_small_reserve.md),
  [the hubs of an R-GCN](hubs_of_an_rgcn_exceed_the_memory_limit.md), [a restart after churn](restart_after_churn_exceeds_the_memory_limit.md), [a resize](resize_lists_every_copy_of_an_edge.md), or [many mirrors](two_cases_were_beyond_the_reserve.md).
- A worker refused writes too soon: after [vertices were removed](removed_vertices_fill_a_worker_and_writes_stay_refused.md), after [compiling](worker_that_compiled_holds_back_a_copy.md), for [memory that it counted twice](worker_counts_a_second_heap_twice.md),
  under [the smallest limits](smallest_memory_limits_leave_no_room.md), or in [a small replica](small_replicas_reserve_for_a_missing_stage.md). A refusal [far below 95%](refusal_far_below_the_limit_is_not_explained.md) did not say why.
- `up` could start a cluster with [no room for its first edge](up_starts_a_cluster_without_room.md), and a resize handed over to [workers that were too small](resize_hands_over_to_workers_that_are_too_small.md).
- A full cluster could not be [given another replica](full_cluster_refuses_another_replica.md), or [restored](backup_of_a_full_cluster_is_refused.md), also [by loaders](loaders_refuse_a_full_backup.md).
- `graphtide plan` [left no room for the reserve](plan_leaves_no_room_for_the_reserve.md), chose [too few machines for wide models](plan_is_too_small_for_wide_rows.md), and [failed for the smallest graphs](plan_fails_for_the_smallest_graphs.md).

### Clients, relays and the gateway

- A client that waits for few ids is [no longer refused for reads that it has given up](small_reader_is_refused_in_a_crowd.md).
- A client could hang for ever after [Ctrl-C](interrupt_hangs_the_blocking_client.md), [a `close` in a signal's handler](close_in_a_signal_handler_hangs.md), [a stall while it reconnected](client_never_reconnects_after_a_stall.md), or [a huge `at_least`](huge_at_least_hangs_reads_through_relays.md).
  `connect` [outlived its timeout](connect_outlives_its_timeout.md), and closing `serve` [left a read waiting](closing_serve_leaves_a_read_waiting.md).
- A client stopped [following the workers](client_stops_following_once_main_returns.md) or [connecting by name](async_client_with_host_names.md) once the main thread had returned, and after [a garbled record](garbled_registry_record_stops_a_client.md).
- The pair in an `OutcomeUnknown` could not be repeated if its client was [busy](busy_client_cannot_repeat_an_unknown_write.md) or [idle](unknown_write_expires_before_its_hour.md), or after [a burst of over 8,192 writes](burst_outruns_the_memory_of_sequences.md).
- Too many reads brought all reads down. A client now [refuses the excess at once](../../docs/client.md#when-there-are-too-many-reads), but not [at a relay that keeps up](relay_that_keeps_up_refuses_reads.md).
- Relays that were cut off [stopped all reads](cut_off_relays_stop_all_reads.md), or [gave stale rows beside a fresh replica](relay_gives_stale_rows_beside_a_fresh_replica.md), also [under writes](relay_beside_a_fresh_replica_under_writes.md).
- Reads that waited for one partition [blocked a gateway](waiting_reads_block_the_gateway.md), or [took all of its room](waiting_reads_take_all_the_room.md) (*in part*). A burst of large reads made it [hang up on new callers](burst_of_reads_deafens_the_gateway.md).
- Reads with TLS waited for the worker's event loop.
- Feast [ignored its timeout at first](feast_first_read_ignores_its_timeout.md), hung if it was forked [while connecting](feast_fork_while_connecting.md) or [during a read](feast_fork_inherits_a_lock.md), and could [exit with a traceback](feast_prints_a_traceback_at_exit.md).

### Commands

- `status` said `healthy` after a failed audit or checksum, exited with 0 during a crash loop, and did not name [a worker that caught up between its deaths](worker_that_catches_up_between_deaths_is_not_named.md).
- A worker that gave no rows was [called fresh and ready](withholding_worker_is_called_fresh.md), and [a resize handed over to it](resize_hands_over_to_withholding_workers.md). A sound one [withheld its rows after `verify` had passed](sound_replica_withholds_after_verify.md).
- A resize could [use machines that were about to go](resize_never_revises_its_plan.md), [wait out its timeout once withdrawn](withdrawn_resize_waits_out_its_timeout.md), [keep its ports for good](rollouts_use_up_all_ports.md), or
  [block other commands while paused](paused_resize_blocks_other_commands.md).
- A cluster that was stopped during a resize [never started again](up_cannot_withdraw_workers_that_do_not_fit.md) if its new workers did not fit.
- Under `up`, a resize or rollout could [delete a node that had taken over in the new replicas](resize_deletes_a_node_that_serves.md), which stopped reads for 5 s.
- `rotate-tokens` [stranded a resize](rotation_strands_a_resize.md), and [upgraded a cluster that an older release was serving](rotate_tokens_upgrades_a_running_cluster.md).
- `backup` [failed across a resize](backup_across_a_resize_fails.md), or [waited for ever](backup_waits_for_ever.md). A killed dump [left an empty folder](killed_dump_leaves_an_empty_folder.md).
- [`up`](up_is_refused_without_its_s3_options.md) and [`init`](init_is_refused_without_its_s3_options.md) could not be repeated without their `--s3-option`, nor `init` [after an upgrade](init_is_refused_after_an_upgrade.md).
  After an unfinished `up`, the next [dropped those options](unfinished_up_forgets_its_s3_options.md), or [waited for loaders](graph_is_ignored_after_loaders.md).
- `up` and `init` refused [a directed graph for the stand-in](stand_in_refuses_a_directed_graph.md), and `rollout` [integer features](rollout_refuses_integer_features.md). A loader could [miss that its load had failed](loader_misses_a_failed_load.md).
- A `graphtide node` that was refused, since another ran in its folder, had already [overwritten that one's settings](refused_node_rewrites_a_running_one.md).
- After a failed `init`, one with a typed model could make [a cluster that never served](failed_init_leaves_its_split_list.md).
- `writers forget --erase` [did nothing to a name that was forgotten before](erase_leaves_an_earlier_tombstone.md).
- A command that was [terminated at an awkward moment](terminated_command_misses_the_signal.md) ended with a traceback, or went on.
