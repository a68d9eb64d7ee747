#include "core/log/copy.h"

#include "base/check.h"

namespace weir {

Copy::Copy(LogServices& host, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> machine)
    : host_(host),
      id_(id),
      local_log_(found ? std::move(found) : std::make_unique<LocalLog>(host.journal, id)),
      machine_(std::move(machine)),
      flushed_(local_log_->head()) {
  machine_->read_snapshot(local_log_->stored_snapshot());
  for (auto entry = local_log_->after(local_log_->snapshot_offset()); entry != local_log_->end(); ++entry)
    machine_->apply(entry->offset, local_log_->body(*entry));
}

void Copy::append(Offset offset, Bytes body) {
  WEIR_CHECK(!incoming_);
  local_log_->append(offset, body);
  machine_->apply(offset, body);
  if (draft_) machine_->write_snapshot_entry(draft_->bytes, offset, body);
  unflushed_.emplace_back(offset, host_.journal.written());
}

void Copy::receive_snapshot(Bytes parts) {
  if (!incoming_) {
    draft_.reset();
    local_log_->abandon_draft();
    incoming_ = machine_->make_empty();
  }
  incoming_->read_snapshot(parts);
  add_to_draft(parts);
}

void Copy::install_snapshot(Offset offset) {
  if (incoming_) {
    local_log_->end_draft(offset);
    machine_ = std::move(incoming_);
  } else {
    draft_.reset();
    local_log_->abandon_draft();
    local_log_->write_snapshot(offset, {});
    machine_ = machine_->make_empty();
  }
  complete_at_.reset();
  flushed_ = 0;
  unflushed_ = {{offset, host_.journal.written()}};
}

void Copy::abandon_incoming_snapshot() {
  if (!incoming_) return;
  incoming_.reset();
  local_log_->abandon_draft();
}

void Copy::discard() {
  WEIR_CHECK(!incoming_);
  local_log_->discard();
  machine_ = machine_->make_empty();
  draft_.reset();
  complete_at_.reset();
  flushed_ = 0;
  unflushed_.clear();
}

void Copy::work() {
  const Context& context = host_.context;
  for (; !unflushed_.empty() && unflushed_.front().second <= host_.journal.flushed(); unflushed_.pop_front())
    flushed_ = unflushed_.front().first;
  WEIR_CHECK(flushed_ <= local_log_->head());
  WEIR_CHECK(!complete_at_ || local_log_->is_complete());
  if (!complete_at_ && local_log_->is_complete()) {
    if (local_log_->start() > local_log_->trimmed_on_disk())
      local_log_->write_trimmed();  // Or a restart would see a hole.
    complete_at_ = host_.journal.written();
  }
  // A partner that reconnects is sent the unsaved entries at once, and that must not have to wait for the disk.
  local_log_->evict(context.cluster.membership.is_stream(id_) ? context.settings.cache_bytes : 0,
                    2 * context.settings.unsaved_bytes);
  if (context.cluster.membership.is_stream(id_)) assess_shortage();
  // A draft's first part must be written in the turn that begins it, before any entry joins it.
  if (context.clock.priority.events_first() || incoming_) return;
  if (context.clock.housekeeping && !draft_ && wants_snapshot()) draft_ = Draft{};
  if (draft_) compact();
  cleaner_.work();
}

bool Copy::wants_snapshot() {
  const Context& context = host_.context;
  if (local_log_->wants_snapshot(context.settings.segment_bytes)) return true;
  // Measuring takes time, so it is done only for a snapshot that is large beside the room that is left.
  constexpr std::uint64_t kShareOfRoom = 16;
  const std::size_t stored = local_log_->snapshot_bytes();
  return stored > context.settings.segment_bytes && stored > host_.journal.spare_bytes() / kShareOfRoom &&
         shrink_detector_.has_shrunk(context.clock.now, *machine_, local_log_->head(), stored);
}

/// It is done before this log releases anything more, or bytes that it had freed since would be asked for again.
void Copy::assess_shortage() {
  if (std::exchange(assessed_, host_.journal.assessments()) == host_.journal.assessments()) return;
  const SpaceBudget::Assessment& space = host_.journal.space();
  shortage_ = {local_log_->trim_to_free(space.remove_soon), local_log_->trim_to_free(space.remove_now)};
  if (shortage_.trim_soon) shortage_.used_percent = space.used_percent;
}

void Copy::compact() {
  Context& context = host_.context;
  if (!context.clock.due(draft_->next_part)) return;
  context.clock.wake_at(draft_->next_part = context.clock.now + 4ms);
  if (!draft_->is_whole) draft_->is_whole = machine_->write_snapshot_part(draft_->bytes, draft_->cursor);
  add_to_draft(draft_->bytes.view());
  draft_->bytes.clear();
  if (!draft_->is_whole) return;
  // A snapshot that outlived an entry below it would leave a hole in a copy that we have called complete.
  if (!unflushed_.empty() && host_.journal.could_overtake(unflushed_.front().second)) return;
  local_log_->end_draft(local_log_->head());
  draft_.reset();
}

void Copy::add_to_draft(Bytes parts) {
  const std::size_t chunk = host_.context.settings.chunk_bytes;
  for (std::size_t at = 0; at < parts.size(); at += chunk) local_log_->add_to_draft(parts.substr(at, chunk));
}

}  // namespace weir
