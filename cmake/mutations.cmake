# Deliberately broken copies of production source files, which prove that a test can fail.

# Defines the object library mutation_<name>: source with its one occurrence of pattern replaced.
# An executable that links it gets its definitions instead of those in the static library of layer.
# The build fails unless pattern occurs exactly once.
function(waybill_add_mutation name layer source pattern replacement)
  set(directory ${PROJECT_BINARY_DIR}/mutations/${name})
  set(source_path ${PROJECT_SOURCE_DIR}/src/${layer}/${source})
  set(script ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/apply_mutation.cmake)
  # Files keep semicolons and quotes away from the command line.
  file(CONFIGURE OUTPUT ${directory}/pattern.txt CONTENT "@pattern@" @ONLY)
  file(CONFIGURE OUTPUT ${directory}/replacement.txt CONTENT "@replacement@" @ONLY)
  add_custom_command(
    OUTPUT ${directory}/${source}
    COMMAND ${CMAKE_COMMAND} -DSOURCE_PATH=${source_path} -DOUTPUT_PATH=${directory}/${source}
            -DMUTATION_DIRECTORY=${directory} -P ${script}
    DEPENDS ${source_path} ${script} ${directory}/pattern.txt ${directory}/replacement.txt
    VERBATIM)
  add_library(mutation_${name} OBJECT ${directory}/${source})
  target_link_libraries(mutation_${name} PUBLIC waybill_${layer})
  target_compile_options(mutation_${name} PRIVATE -Wno-unused -Wno-unused-parameter)
  set_target_properties(mutation_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

waybill_add_mutation(no_segment_sync storage segment_file.cpp
  "RETURN_IF_ERROR(MarkSyncResult(segment_file.SyncData()));" "")
waybill_add_mutation(no_uring_sync runtime uring_writer.cpp "entry->rw_flags = RWF_DSYNC;" "")
waybill_add_mutation(no_merge_output_sync part part_merger.cpp
  "RETURN_IF_ERROR(file_->SyncData());" "")
waybill_add_mutation(no_fetched_part_sync storage staged_download.cpp
  "RETURN_IF_ERROR(file_->SyncData());" "")
waybill_add_mutation(unverified_index index index_probe.cpp
  "if (status.ok()) continue;" "continue;")
waybill_add_mutation(no_directory_reset replica state/directory_coverage.cpp
  "reset_count_ != directory.GetResetCount()" "false")
waybill_add_mutation(no_head_check manifest record_builder_commits.cpp
  "FromProto(request.expected_head()) != FindHead(shard.id(), manifest)" "false")
waybill_add_mutation(single_holder manifest quorum.cpp
  "holder_count >= 2" "holder_count >= 1")
waybill_add_mutation(always_current coordinator request_handler.cpp
  "response.set_is_current(is_current);" "response.set_is_current(true);")
waybill_add_mutation(no_quarantine replica state/shard_state_parts.cpp
  "context_.store.QuarantinePart(id, {shard_id_, reason, std::move(detail)});"
  "context_.store.DeletePart(id);")
waybill_add_mutation(no_recovery_restore recovery shard_restore.cpp
  "if (entries_.empty()) co_return co_await order_.CommitChanges();" "co_return OkStatus();")
waybill_add_mutation(no_part_reinsertion recovery part_reinsertion.cpp
  "if (found == copies.end()) continue;" "reinserted[part.id] = part; continue;")
waybill_add_mutation(no_part_census recovery part_census.cpp
  "if (journals.empty()) return;" "return;")
# The driver and the record builder both test this evidence, so it removes the condition from both.
waybill_add_mutation(early_release replica state/shard_state.cpp
  "report->set_complete_version(ComputeCompleteVersion());"
  "report->set_complete_version(UINT64_MAX);")
waybill_add_mutation(no_read_cutoff replica replica.cpp
  "return {state_.GetCutoff(), kLastEventTime};" "return {kNoCutoff, kLastEventTime};")
waybill_add_mutation(no_drift_margin replica replica.cpp
  "kMaxStaleness = 990ms" "kMaxStaleness = 1s")
waybill_add_mutation(long_staleness replica replica.cpp
  "kMaxStaleness = 990ms" "kMaxStaleness = 60s")
waybill_add_mutation(undated_reply replica peers/coordinator_session.cpp
  "GetClusterClock().ApplyResponse(*response, send_time)"
  "GetClusterClock().ApplyResponse(*response, context_.GetTime())")
waybill_add_mutation(undated_heartbeat coordinator node_tracker.cpp
  "request.heartbeat_sequence() == 0" "true")
waybill_add_mutation(gateway_time_only router router.cpp
  "set_horizon_us(kHorizonUs)" "set_horizon_us(0)")
waybill_add_mutation(unconfirmed_time replica replica.cpp
  "!session_.GetClusterClock().IsConfirmed()" "false")
waybill_add_mutation(undetected_stopped_clock coordinator node_tracker.cpp
  "DetectStoppedClock(request);" "")
waybill_add_mutation(no_segment_path_check storage segment_file.cpp
  "return CheckPath();" "return OkStatus();")
waybill_add_mutation(no_write_cutoff replica write/writer.cpp
  "CheckNotExpired(batch.GetMinTime(), cutoff_us)" "OkStatus()")
# With both, a paused node renames a file of zeros over a part of a backup that has finished.
waybill_add_mutation(recreated_download backup directory_storage.cpp
  "OpenMode::kUpdate" "OpenMode::kWrite")
waybill_add_mutation(no_publish_lock backup part_upload.cpp
  "PublishStagedFile(directory_, backup_name_, *file_)" "file_->PublishFile()")
waybill_add_mutation(early_log_format manifest cluster_state_pages.cpp
  "GetFormatNumbers(topology_->GetMessage().cluster_version())" "kMaxReadableFormats")
waybill_add_mutation(early_part_format manifest topology.cpp
  "PartFormat(numbers.part)" "PartFormat(kMaxReadableFormats.part)")
waybill_add_mutation(early_metadata_format manifest topology.cpp
  "MetadataFormat(numbers.metadata)" "MetadataFormat(kMaxReadableFormats.metadata)")
waybill_add_mutation(unchecked_finalize manifest upgrade_rules.cpp
  "if (!names.empty())" "if (names.size() > 1)")
waybill_add_mutation(no_chain_duplicate_check replica write/group_committer.cpp
  "chain_.ContainsAnyRow(batch)" "false")
waybill_add_mutation(no_pending_head manifest record_builder_commits.cpp
  "edit->second->has_head()" "false")
waybill_add_mutation(no_sent_mark replica write/group_committer.cpp
  "submission->batch->MarkSent();" "")
waybill_add_mutation(no_rising_version replica write/commit_chain.cpp
  "previous.commit_version + 1" "previous.commit_version")
waybill_add_mutation(no_undecided_part_wait coordinator log/log_confirmation.cpp
  "cursor.has_decided_parts() &&" "")
waybill_add_mutation(no_log_suspicion coordinator log/log_confirmation.cpp
  "rounds_[shard.id()] = {.first_index = record_index};" "")
waybill_add_mutation(no_rising_order replica write/commit_chain.cpp "previous_version + 1" "uint64_t{0}")
waybill_add_mutation(no_order_lowering repair order_restorer.cpp
  "co_await InsertRows(context_.runtime.clock, rows, write_rows_);" "OkStatus();")
waybill_add_mutation(uncommitted_order repair quarantine_restore.cpp
  "id.GetOrigin() == PartOrigin::kMerge" "true")
waybill_add_mutation(no_pending_check manifest pending_parts.cpp
  "entry.visible_range.Overlaps(hash_range) &&" "false &&")
waybill_add_mutation(first_segment_counts router write/write_relay.cpp "counts[index]" "counts[0]")
waybill_add_mutation(no_further_receipts replica write/writer.cpp
  "response.further_inserted_counts(index)" "0")
waybill_add_mutation(no_unknown_relay_outcome router write_router.cpp
  ".has_unknown_outcome = was_received" ".has_unknown_outcome = false")
waybill_add_mutation(last_segment_wins replica write/row_batch.cpp
  "GetArrivalPosition(left) < GetArrivalPosition(right)"
  "GetArrivalPosition(left) > GetArrivalPosition(right)")
waybill_add_mutation(assumed_group_outcome coordinator request_handler.cpp
  "result.set_outcome(outcomes[index]);" "result.set_outcome(proto::COMMIT_OUTCOME_COMMITTED);")
waybill_add_mutation(kept_recent_rows replica state/recent_rows.cpp "if (!chunk.is_removed) {" "{")
waybill_add_mutation(no_attach_overlap_check manifest record_builder_commits.cpp
  "entry.insert_versions.last > request.attach().checked_version()" "false")
waybill_add_mutation(no_attach_head manifest record_builder_commits.cpp
  "if (commit.is_attach) SetAttachHead(request, manifest);" "")
waybill_add_mutation(no_occupied_ranges replica merge/occupied_ranges.cpp
  "AddBox({entry.visible_range, entry.part.time_range});" "")
waybill_add_mutation(attach_as_merge replica state/shard_state.cpp
  "!IsMergeOutput(output.entry, edit)" "output.entry.level == 0")
waybill_add_mutation(no_attach_sync replica state/shard_state.cpp
  "return synced_version_ >= std::min(version, manifest_.GetFeedStartVersion());" "return true;")
waybill_add_mutation(no_read_erasures replica replica.cpp "part->Pin(erasures)" "part->Pin()")
waybill_add_mutation(no_read_reorders part erasure_set.cpp
  "order_version = std::min(order_version, entry.order_version);" "")
waybill_add_mutation(no_segment_discard repair erasure_purge.cpp "store.DiscardUsedSegments();" "")
waybill_add_mutation(skipped_feed_version replica change_service.cpp
  "position.version().commit_version() + 1" "position.version().commit_version() + 2")
waybill_add_mutation(no_loss_check replica write/writer.cpp "manifest.GetLosses().empty()" "true")
waybill_add_mutation(unconditional_erasures replica write/conditional_erasures.cpp
  "version >= state.GetManifest().GetHeadVersion()" "true")
waybill_add_mutation(no_erasure_order replica write/conditional_erasures.cpp
  "batch_in_flight.CoversRowOf(batch)" "false")
waybill_add_mutation(no_erasure_conflict replica write/conditional_erasures.cpp
  "left.CoversRowOf(right) || right.CoversRowOf(left)" "false")
