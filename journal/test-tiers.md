# Tests that left the gate

The cluster tests whose names no longer exist, by a comparison of the names before and after release 4's first
changes. [One release at a time](one-release-at-a-time-deletions.md) has the code that went with them.

## Moved to the soak tier, unchanged

| tests | reason |
|---|---|
| `test_random_faults.py`, and `test_random_faults` of `test_random_lasting_faults.py` | Random faults for a fixed time |
| `test_fault_matrix.py` | A matrix whose cases each hold a fault for 120 s |
| The `tsan` cases of `test_sanitizers.py` | They need one more build of the server |
| `test_pipe_is_retried_beyond_the_default_timeout_of_a_file`, `test_write_that_nginx_repeats_after_16_seconds_counts_as_inserted` | They only sleep past a timeout |
| Every expected failure | In the gate, it can fail only by chance |

Power loss, the comparison with SQLite, the faults at each step of an operation and during backups, and the upgrades
stay in the gate.

## Renamed, and pointed at release 3 or at committed data

| file | tests, without `test_` |
|---|---|
| `test_commit_order.py` | cursor_of_release_1_stays_valid |
| `test_etcd_supervision.py` | launchers_of_release_1_take_part_in_a_cold_start |
| `test_file_modes.py` | files_of_release_1_are_restricted |
| `test_full_disk.py` | recover_does_without_a_full_node_of_an_older_release |
| `test_health.py` | checks_pass_beside_release_1 |
| `test_known_issues_cursors.py` | restored_cluster_refuses_or_continues_a_cursor_of_version_1 |
| `test_known_issues_etcd_members.py` | two_etcd_members_resume_after_a_finalize_beside_release_2_launchers |
| `test_known_issues_tie_order.py` | release_2_backup_keeps_the_tie_order_after_a_rollback_of_a_loss |
| `test_operator_page_banner.py` | page_advises_a_reload_after_a_rollback_of_its_node |
| `test_release_1_data.py` | resending_what_an_old_release_stored_adds_nothing, restoring_a_format_2_backup_keeps_a_rollback_possible |

## Replaced or deleted with their mechanism

They asserted a stall, an option or a workaround that is gone.

| file | tests, without `test_` |
|---|---|
| `test_etcd_resume.py` | positions_alone_are_no_proof |
| `test_imported_order.py` | allow_reordering_restores_an_entry_beside_40_mb_of_ties, allow_reordering_restores_beside_40_mb_of_ties_and_an_absent_node, quarantine_restore_does_not_guess_the_ties_of_a_stopped_node, quarantine_restore_reorders_events_only_on_request, restore_reorders_events_only_on_request |
| `test_ingest_delivery.py` | csv_row_after_the_hole_of_a_truncated_file_is_rejected |
| `test_ingest_lookahead.py` | decimal_comma_fails_a_slow_pipe_after_grouped_digits_were_sent, withheld_events_of_an_open_pipe_are_sent |
| `test_load_balancers.py` | haproxy_recipe_repeats_a_query_that_a_stopping_node_drops, request_id_of_another_batch_does_not_change_the_counts |

## Deleted, although their subject remains

They needed release 2 to store the data. The first is a limit, and the second a known issue without a test.

| file | tests, without `test_` |
|---|---|
| `test_known_issues_input.py` | grouped_digits_that_release_2_stored_are_not_summed_as_a_fraction, local_time_of_an_older_version_is_stored_once_across_a_tzdata_update |

## Deleted, because they need a running release 1 or 2, or a cluster version below 3

The expected failures among them are not fixed: `docs/upgrades.md` lists them as hazards of those releases.

| file | tests, without `test_` |
|---|---|
| `test_api_keys.py` | narrow_roles_need_cluster_version_2 |
| `test_backup_across_upgrade.py` | inherited_backup_fails_if_the_cutoff_has_moved |
| `test_backup_safety.py` | backup_after_an_unthrottled_cancellation_is_intact_or_refused, backup_to_another_directory_does_not_hide_an_aborted_one, backup_waits_for_a_paused_release_1_copier, release_1_copier_of_a_cancelled_backup_does_not_damage_the_next, takeover_does_not_fail_a_backup_beside_a_dead_release_1_node, upgraded_node_keeps_the_staged_part_of_a_release_1_copier, upgraded_nodes_do_not_trust_release_1_coordinators |
| `test_duplicate_names.py` | running_coordinator_of_release_1_keeps_its_name, running_node_of_release_1_keeps_its_name |
| `test_finalize.py` | committed_finalize_succeeds_although_its_retry_reaches_an_old_node, finalize_names_an_old_node_that_answers_before_it_registers, finalize_names_the_address_of_an_old_node_that_never_registers, release_1_answers_an_unknown_message_with_an_error, release_1_does_not_call_a_format_2_part_corrupt |
| `test_known_issues_backup.py` | backup_by_release_1_nodes_does_not_reuse_a_damaged_part, backup_under_a_release_2_coordinator_has_expiring_events, restore_by_release_2_nodes_keeps_the_order_of_equal_times, retention_off_saves_events_under_a_release_2_coordinator |
| `test_known_issues_control.py` | recover_keeps_a_setting_after_a_node_has_stored_the_restored_one, release_2_node_does_not_acknowledge_an_unstored_operation, token_of_a_lost_write_is_refused_in_cluster_version_2 |
| `test_known_issues_copiers.py` | backup_waits_for_an_undetected_release_1_copier, refused_path_does_not_make_the_next_backup_wait_for_a_silent_node |
| `test_known_issues_disks.py` | release_2_coordinator_rebuilds_an_unreliable_disk, release_2_node_approves_no_stop_beside_an_unreliable_disk |
| `test_known_issues_fields.py` | number_is_found_among_many_strings_beside_a_release_1_node |
| `test_known_issues_input.py` | release_1_node_stores_no_altered_copy_from_marked_csv, release_2_node_counts_a_repeated_write_as_inserted |
| `test_known_issues_restore.py` | restore_by_release_1_nodes_continues_after_a_damaged_block |
| `test_known_issues_segments.py` | node_skips_a_damaged_segment_beside_release_2_replicas |
| `test_known_issues_tie_order.py` | backups_of_two_lost_histories_keep_the_tie_order_in_version_2, quarantine_restore_by_a_release_2_node_keeps_the_tie_order, restore_under_a_release_2_coordinator_keeps_the_tie_order |
| `test_known_issues_time_zones.py` | local_time_is_saved_while_one_of_two_upgraded_nodes_is_down, local_time_is_stored_once_after_a_failed_vote_call, local_time_is_stored_once_if_the_first_upgraded_node_is_paused |
| `test_known_issues_upgrades.py` | latest_ignores_a_fast_clock_while_the_cutoff_is_held, latest_ignores_a_slow_clock_that_release_2_coordinators_share, minority_of_release_2_clocks_expires_nothing, other_letter_case_is_refused_beside_release_1_replicas |
| `test_mixed_release_checks.py` | backup_fails_if_an_older_coordinator_has_expired_events, backup_fails_if_no_node_can_verify_what_release_1_has_reused, backup_fails_if_release_1_has_reused_a_file_of_an_aborted_backup, older_node_cannot_forget_a_node, purge_keeps_the_only_copy_on_an_older_node, upgraded_node_verifies_the_files_of_a_release_1_shard, upgraded_node_verifies_the_files_that_release_1_has_reused |
| `test_older_appender_clocks.py` | held_cutoff_is_no_conflict_between_right_clocks, latest_ignores_a_fast_clock_while_the_cutoff_is_held, latest_ignores_a_wrong_clock_under_release_2_coordinators, longer_retention_is_accepted_beside_absent_nodes, majority_of_upgraded_nodes_corrects_the_time_of_a_change, minority_of_clocks_does_not_speed_up_the_cutoff, minority_of_clocks_expires_nothing_under_release_2_coordinators, only_upgraded_node_refuses_latest_with_a_wrong_clock |
| `test_query_fields.py` | a_scan_keeps_its_matching_across_finalize, version_1_answers_as_release_1_or_refuses, version_1_compares_a_field_with_the_name_of_a_time_bucket, version_1_finds_a_number_among_more_strings_than_a_query_has_groups, version_1_refuses_to_skip_a_number_in_a_string, version_1_skips_no_number_among_more_strings_than_a_query_has_groups |
| `test_query_names.py` | any_other_letter_case_is_refused_in_cluster_version_1, extra_time_field_is_refused_in_cluster_version_2 |
| `test_recover_history.py` | lost_setting_of_cluster_version_1_freezes_the_log, older_coordinators_reuse_no_operation_id_after_a_recovery, one_replica_does_not_serve_a_restored_log_of_cluster_version_1, recover_keeps_a_lost_setting_of_cluster_version_2, recover_verifies_an_unmerged_part_of_a_release_1_node, recover_verifies_the_copy_of_a_release_1_node |
| `test_recover_release_1.py` | loss_is_reported_after_an_interrupted_recovery, recover_keeps_an_unmerged_part_that_only_release_1_has, recover_reports_a_part_without_a_quarantine_entry |
| `test_release_1_copiers.py` | backup_waits_for_an_unknown_copier_beyond_its_lease, later_operations_do_not_hide_an_aborted_backup, takeover_after_an_aborted_backup_does_not_fail_a_new_directory, takeover_during_the_check_waits_for_a_silent_release_1_node |
| `test_release_1_status.py` | status_is_not_healthy_after_takeovers_of_release_1_coordinators |
| `test_retention.py` | upgraded_node_refuses_the_cutoff_of_a_minority_of_clocks |
| `test_spreadsheet_input.py` | a_marked_file_is_refused_in_cluster_version_1 |
| `test_time_zones.py` | local_time_is_stored_once_after_a_failed_vote_call, local_times_are_saved_while_half_of_the_voting_nodes_are_down, nodes_vote_for_coordinators_of_release_1, release_1_replica_decides_no_dispute, restore_of_local_times_needs_a_cluster_that_records_offsets, vote_of_a_node_is_discarded_when_it_restarts_with_other_tzdata, voting_nodes_outlast_the_outage_of_one_shard |
