#include "log/copy.h"

namespace weir {

Copy::Copy(Host& host, LogId id, std::unique_ptr<Chain> found, std::unique_ptr<Machine> machine)
    : host_(host),
      id_(id),
      chain_(found ? std::move(found) : std::make_unique<Chain>(host.journal, id)),
      machine_(std::move(machine)),
      flushed_(chain_->head()) {
  machine_->reset(chain_->stored_snapshot());
  for (auto entry = chain_->after(chain_->snapshot_position()); entry != chain_->end(); ++entry)
    machine_->apply(entry->position, chain_->body(*entry));
}

void Copy::append(Position position, Bytes body) {
  chain_->append(position, body);
  machine_->apply(position, body);
  if (draft_) draft_->bytes.append(body);
  unflushed_.emplace_back(position, host_.journal.written());
}

void Copy::install(Position position, Bytes snapshot) {
  chain_->write_snapshot(position, snapshot);
  machine_->reset(snapshot);
  chain_->abandon_draft();
  draft_.reset();
  complete_at_.reset();
  flushed_ = 0;
  unflushed_ = {{position, host_.journal.written()}};
}

void Copy::write_snapshot() {
  Buffer state;
  machine_->write_snapshot(state);
  chain_->write_snapshot(chain_->head(), state.view());
}

void Copy::discard() {
  chain_->discard();
  machine_->reset({});
  draft_.reset();
  complete_at_.reset();
  flushed_ = 0;
  unflushed_.clear();
}

void Copy::work() {
  const Context& context = host_.context;
  for (; !unflushed_.empty() && unflushed_.front().second <= host_.journal.flushed(); unflushed_.pop_front())
    flushed_ = unflushed_.front().first;
  if (!complete_at_ && chain_->is_complete()) {
    if (chain_->start() > chain_->trimmed_on_disk()) write_snapshot();  // Or a restart would see a hole.
    complete_at_ = host_.journal.written();
  }
  chain_->evict(context.roster.is_stream(id_) ? context.settings.cache_bytes : 0);
  if (context.chores && context.roster.is_stream(id_)) assess_shortage();
  // A draft's first part must be written in the turn that begins it, before any entry joins it.
  if (context.priority.events_first()) return;
  if (context.chores && !draft_ && chain_->wants_snapshot(context.settings.segment_bytes)) draft_ = Draft{};
  if (draft_) compact();
}

void Copy::assess_shortage() {
  const SpaceBudget::Assessment& space = host_.journal.space();
  if (std::exchange(assessed_, space) == space) return;
  shortage_ = {chain_->last_entry_within(space.remove_soon), chain_->last_entry_within(space.remove_now)};
  if (shortage_.trim_soon) shortage_.used_percent = space.used_percent;
}

void Copy::compact() {
  Context& context = host_.context;
  if (!context.due(draft_->next_part)) return;
  context.wake_at(draft_->next_part = context.now + 4ms);
  const bool is_whole = machine_->write_snapshot_part(draft_->bytes, draft_->cursor);
  const Bytes bytes = draft_->bytes.view();
  const std::size_t chunk = context.settings.chunk_bytes;
  for (std::size_t at = 0; at < bytes.size(); at += chunk) chain_->add_to_draft(bytes.substr(at, chunk));
  draft_->bytes.clear();
  if (!is_whole) return;
  chain_->end_draft();
  draft_.reset();
}

}  // namespace weir
