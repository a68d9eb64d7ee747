#include "core/log/storage/replica_storage.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "protocol/stored_records.h"

namespace weir {

/// A longer wait would delay the snapshot that frees the last segments, once the streams have been trimmed.
constexpr int kMostIntervalsOfBackoff = 8;

ReplicaStorage::ReplicaStorage(LogServices& services, LogId id, std::unique_ptr<LocalLog> found,
                               std::unique_ptr<StateMachine> state_machine)
    : services_(services),
      id_(id),
      local_log_(found ? std::move(found)
                       : std::make_unique<LocalLog>(services.journal, id, state_machine->placeholder())),
      state_machine_(std::move(state_machine)),
      flushed_(local_log_->head()) {
  state_machine_->read_snapshot(local_log_->stored_snapshot());
  apply_after(local_log_->snapshot_offset());
}

void ReplicaStorage::apply_after(Offset offset) {
  for (auto entry = local_log_->after(offset); entry != local_log_->end(); ++entry)
    state_machine_->apply(entry->offset, local_log_->body(*entry));
}

void ReplicaStorage::advance() {
  WEIR_CHECK(!incoming_);
  const Offset applied = local_log_->head();
  if (!local_log_->advance()) return;
  apply_after(applied);
  draft_.reset();
  local_log_->abandon_draft();
  complete_at_.reset();
  unflushed_.emplace_back(local_log_->head(), services_.journal.written());
}

void ReplicaStorage::append(Offset offset, Bytes body) {
  WEIR_CHECK(!incoming_);
  local_log_->append(offset, body);
  state_machine_->apply(offset, body);
  if (draft_) {
    state_machine_->write_snapshot_entry(draft_->bytes, offset, body);
    draft_->entry_bytes += body.size();
  }
  unflushed_.emplace_back(offset, services_.journal.written());
}

bool ReplicaStorage::receive_snapshot(Bytes parts) {
  if (!incoming_) {
    draft_.reset();
    local_log_->abandon_draft();
    incoming_ = state_machine_->make_empty();
  }
  try {
    incoming_->read_snapshot(parts);
  } catch (const UnreadableRecord&) {
    abandon_incoming_snapshot();
    return false;
  }
  add_to_draft(parts);
  return true;
}

void ReplicaStorage::install_snapshot(Offset offset) {
  if (incoming_) {
    local_log_->end_draft(offset);
    state_machine_ = std::move(incoming_);
  } else {
    draft_.reset();
    local_log_->abandon_draft();
    local_log_->write_snapshot(offset, {});
    state_machine_ = state_machine_->make_empty();
  }
  size_meter_ = {};
  complete_at_.reset();
  flushed_ = 0;
  unflushed_ = {{offset, services_.journal.written()}};
}

void ReplicaStorage::replace_state(Offset offset, Bytes snapshot) {
  const bool is_readable = snapshot.empty() || receive_snapshot(snapshot);
  WEIR_CHECK(is_readable);
  install_snapshot(offset);
}

void ReplicaStorage::abandon_incoming_snapshot() {
  if (!incoming_) return;
  incoming_.reset();
  local_log_->abandon_draft();
}

void ReplicaStorage::discard() {
  local_log_->discard();
  clear_state();
}

void ReplicaStorage::withdraw_recovery(Offset end) {
  // A restart from nothing has no entry to keep, and has marked all the old log as trimmed.
  if (local_log_->is_bare_restart()) return discard();
  local_log_->withdraw_recovery(end);
  clear_state();
}

void ReplicaStorage::clear_state() {
  WEIR_CHECK(!incoming_);
  state_machine_ = state_machine_->make_empty();
  draft_.reset();
  size_meter_ = {};
  complete_at_.reset();
  flushed_ = 0;
  unflushed_.clear();
}

void ReplicaStorage::work() {
  const Context& context = services_.context;
  for (; !unflushed_.empty() && unflushed_.front().second <= services_.journal.flushed(); unflushed_.pop_front())
    flushed_ = unflushed_.front().first;
  WEIR_CHECK(flushed_ <= local_log_->head());
  WEIR_CHECK(!complete_at_ || local_log_->is_complete());
  if (!complete_at_ && local_log_->is_complete()) {
    if (local_log_->start() > local_log_->trimmed_on_disk())
      local_log_->write_trimmed();  // Otherwise a restart would take the trimmed entries for a hole.
    complete_at_ = services_.journal.written();
  }
  if (context.clock.housekeeping) {
    const bool is_idle = std::exchange(head_at_housekeeping_, local_log_->head()) == local_log_->head();
    if (is_idle && !services_.journal.is_exhausted()) local_log_->write_saved();
  }
  // A partner that reconnects is sent the unsaved entries at once, and that must not have to wait for the disk.
  local_log_->evict(cache_bytes(), 2 * context.settings[setting::unsaved_bytes]);
  if (context.cluster.membership.is_stream(id_)) assess_shortage();
  const std::uint64_t bulk = state_machine_->bulk_bytes();
  growth_.set(bulk - std::min<std::uint64_t>(bulk, local_log_->snapshot_bytes() + (draft_ ? draft_->part_bytes : 0)));
  if (context.clock.housekeeping && services_.journal.is_session_group(id_))
    growth_.set_possible(local_log_->bytes_since_snapshot());
  if (incoming_) return;
  // A draft's first part must be written in the turn that begins it, before any entry joins it.
  // A snapshot at the head would make a restart ignore the entries beyond it.
  if (local_log_->furthest() == local_log_->head()) {
    if (context.clock.housekeeping && !draft_ && wants_snapshot()) begin_draft_if_it_fits();
    if (draft_) compact();
  }
  repairer_.work();
  cleaner_.work();
  state_machine_->work(context.workers);
}

std::size_t ReplicaStorage::cache_bytes() const {
  constexpr std::uint64_t kShareForAGroup = 16;
  const std::uint64_t of_a_stream = services_.context.settings[setting::cache_bytes];
  return services_.context.cluster.membership.is_stream(id_) ? of_a_stream : of_a_stream / kShareForAGroup;
}

bool ReplicaStorage::wants_snapshot() {
  const Context& context = services_.context;
  if (local_log_->needs_snapshot_for_repair() || has_many_entries_for_its_room()) return true;
  if (!is_backing_off() && local_log_->wants_snapshot(context.settings[setting::segment_bytes])) return true;
  // Measuring takes time, so it is done only for a snapshot that is large beside the room that is left.
  constexpr std::uint64_t kShareOfRoom = 16;
  const std::size_t stored = local_log_->snapshot_bytes();
  has_shrunk_ =
      stored > context.settings[setting::segment_bytes] && stored > services_.journal.spare_bytes() / kShareOfRoom &&
      (has_shrunk_ || shrink_detector_.has_shrunk(context.clock.now, *state_machine_, local_log_->head(), stored));
  return has_shrunk_;
}

/// On a full broker, each group's snapshot makes those of the others look old, so they would all write theirs for ever,
/// and as fast as they can. So a group that has little new to say waits between them, for longer each time. By the
/// longest wait all have freed what they could, and only a new entry of some log, such as a trim, can change that.
bool ReplicaStorage::is_backing_off() {
  const Context& context = services_.context;
  const Duration waited = context.clock.now - snapshot_ended_at_;
  const bool is_full = services_.journal.is_nearly_full();
  // A broker that is just full has room for a moment after some snapshots, and that must not begin the waits afresh.
  if (!is_full && waited > 2 * kMostIntervalsOfBackoff * context.settings[setting::watermark_interval]) backoff_ = {};
  const bool has_no_news =
      entries_at_retries_ == services_.journal.entries_written() && context.clock.now >= retries_end_;
  return is_full && (waited < backoff_ || has_no_news) &&
         local_log_->bytes_since_snapshot() < local_log_->snapshot_bytes() / 8;
}

/// The retries end with the longest wait, or else when they have had the time for that. They may pause because they
/// have freed a few bytes, and must not resume when the disk's test records have taken those.
void ReplicaStorage::back_off() {
  const Context& context = services_.context;
  const Duration shortest = context.settings[setting::heartbeat];
  const Duration longest = kMostIntervalsOfBackoff * context.settings[setting::watermark_interval] + shortest;
  const std::uint64_t entries = services_.journal.entries_written();
  if (backoff_ == longest || (services_.journal.is_nearly_full() && entries != entries_at_retries_)) {
    entries_at_retries_ = entries;
    retries_end_ = context.clock.now + (backoff_ == longest ? Duration{} : 3 * longest);
  }
  backoff_ = std::clamp<Duration>(2 * backoff_, shortest, longest);
}

/// Room is kept for a snapshot as large as the last, but every entry of a session group may have added to its state. So
/// the next is written while it is still sure to fit. Entries that joined the last one count too, since it may hold
/// what they say twice.
bool ReplicaStorage::has_many_entries_for_its_room() const {
  const Settings& settings = services_.context.settings;
  const Journal& journal = services_.journal;
  // The reserve lies beyond `retention_bytes` too, and may be far larger than that.
  const std::uint64_t margin = std::min(settings[setting::disk_reserve_bytes], settings[setting::retention_bytes] / 4);
  const std::uint64_t most = std::max(journal.spare_bytes(), margin) / 4;
  const std::uint64_t entry_bytes = entry_bytes_in_snapshot_ + local_log_->bytes_since_snapshot();
  return journal.is_session_group(id_) && entry_bytes > std::max(most, settings[setting::segment_bytes]);
}

/// The old snapshot is freed only once the new one is whole. So one that does not fit would take the disk's last byte,
/// after which nothing could be saved or trimmed again. Room is kept for it, but that may still be taken by the one
/// before last, whose segments also hold events.
void ReplicaStorage::begin_draft_if_it_fits() {
  Journal& journal = services_.journal;
  // The entries that join it are written twice. A full broker has only what is left of the reserve for those, and would
  // stay full for ever if it asked for more.
  const std::uint64_t most_margin = services_.context.settings[setting::disk_reserve_bytes] / 4;
  const auto with_margin = [&](std::uint64_t bytes) { return bytes + std::min(bytes / 8, most_margin); };
  std::uint64_t bytes = 0;  // A stream's snapshot is usually small, and its history is not freed without it.
  const std::uint64_t bulk = state_machine_->bulk_bytes();
  if (journal.is_session_group(id_) || bulk >= StateMachine::kSmallBulkBytes) {
    bytes = bulk > 0 ? bulk : local_log_->snapshot_bytes() + local_log_->bytes_since_snapshot();
    if (with_margin(bytes) > journal.unclaimed_bytes()) {
      const std::optional<std::uint64_t> measured = size_meter_.measure(*state_machine_, local_log_->head());
      if (!measured || with_margin(*measured) > journal.unclaimed_bytes()) return;
      bytes = *measured;
    }
  }
  size_meter_ = {};
  has_shrunk_ = false;
  draft_.emplace(journal, with_margin(bytes));
}

/// This runs before the log releases any more entries. Otherwise it would ask again for bytes that it has freed since
/// the assessment.
void ReplicaStorage::assess_shortage() {
  if (assessed_ == services_.journal.assessments()) return;
  assessed_ = services_.journal.assessments();
  const SpaceBudget::Assessment& space = services_.journal.space();
  shortage_ = {local_log_->trim_to_free(space.remove_soon)};
  if (shortage_.trim_soon) shortage_.used_percent = space.used_percent;
  shortage_.trim_unowed = local_log_->trim_to_free(services_.journal.remove_unowed());
}

/// Each entry that joins a draft is written twice, so on a full disk a draft that took its time would outgrow its room.
bool ReplicaStorage::is_draft_urgent() const { return draft_ && services_.journal.is_nearly_full(); }

/// However fast entries join a draft, its parts are written faster, so that it ends little larger than the state.
bool ReplicaStorage::is_draft_outrun() const {
  constexpr std::uint64_t kPartsForAnEntry = 4;
  const std::uint64_t all = draft_->bytes_written + draft_->bytes.size();
  return draft_->part_bytes < kPartsForAnEntry * (all - draft_->part_bytes);
}

void ReplicaStorage::compact() {
  constexpr std::size_t kUrgentBytesInAStep = 32 << 10;
  Context& context = services_.context;
  if (!context.clock.due(draft_->next_part) && !is_draft_outrun()) return;
  draft_->next_part = context.clock.now + 4ms;
  context.clock.wake_at(draft_->next_part);
  // On a slow disk the whole snapshot would otherwise pile up in memory, and a tenant could be shed for it. Entries
  // wait for the disk too, so the parts that keep up with them have a limit.
  if (!draft_->is_whole && local_log_->is_draft_backed_up() && !is_draft_outrun()) return;
  while (!draft_->is_whole) {
    const std::size_t before = draft_->bytes.size();
    draft_->is_whole = state_machine_->write_snapshot_part(draft_->bytes, draft_->cursor);
    draft_->part_bytes += draft_->bytes.size() - before;
    if (!is_draft_outrun() && (!is_draft_urgent() || draft_->bytes.size() >= kUrgentBytesInAStep)) break;
  }
  write_out_draft();
  if (!draft_->is_whole) return;
  // Wait if a power cut could keep the snapshot but lose an entry below it. That would leave a hole in a copy that we
  // have reported as complete.
  if (!unflushed_.empty() && services_.journal.could_overtake(unflushed_.front().second)) return;
  local_log_->end_draft(local_log_->head());
  entry_bytes_in_snapshot_ = draft_->entry_bytes;
  snapshot_ended_at_ = context.clock.now;
  if (services_.journal.is_session_group(id_)) back_off();
  draft_.reset();
}

void ReplicaStorage::write_out_draft() {
  Journal& journal = services_.journal;
  const SpaceBudget::Spare spare = journal.spare_by_limit();
  const std::uint64_t unflushed = journal.unflushed_bytes();
  add_to_draft(draft_->bytes.view());
  draft_->bytes_written += draft_->bytes.size();
  draft_->bytes.clear();
  const std::uint64_t written = journal.unflushed_bytes() - unflushed;
  draft_->bytes_in_journal += written;
  draft_->claim.use(written);
  journal.note_rewrite(id_, {draft_->bytes_in_journal, written, local_log_->snapshot_bytes()}, spare);
}

void ReplicaStorage::add_to_draft(Bytes parts) {
  const std::size_t chunk = services_.context.settings[setting::chunk_bytes];
  for (std::size_t at = 0; at < parts.size(); at += chunk) local_log_->add_to_draft(parts.substr(at, chunk));
}

}  // namespace weir
