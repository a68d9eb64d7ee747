#include "core/transit/stream/entry_builder.h"

#include "base/check.h"
#include "core/log/settings.h"
#include "core/transit/stream/metrics.h"

namespace weir {

/// Events that have no time count as saved just now, so that no replay from an earlier time is thought to be complete.
EntryBuilder::EntryBuilder(Context& context, Replica& replica, PublisherChannels& channels)
    : context_(context), replica_(replica), channels_(channels) {
  if (!table_.ends_with_untimed_events()) return;
  previous_time_ = stamp();
  wire::write(notes_, PublisherTable::Stamp{previous_time_});
}

bool EntryBuilder::is_backed_up() const {
  const std::size_t waiting_bytes = append_queue_.waiting_bytes();
  return replica_.is_congested() || waiting_bytes > context_.settings[setting::unsaved_bytes] ||
         replica_.could_overrun_reserve(waiting_bytes);
}

/// It is the time at which the entry is due to be appended, so that its events can share one. Times do not fall when a
/// clock is a little behind, but one that was far ahead must not spoil all later ones. They then fall between entries,
/// where the log shows it.
wire::EventTime EntryBuilder::stamp() {
  constexpr Duration kMostAhead = 1min;
  const Duration now = context_.read_time_of_day(), wait = context_.clock.next_tick() - context_.clock.now;
  if (time_ * 1ns < now || (time_ * 1ns > now + kMostAhead && events_.empty()))
    time_ = std::chrono::ceil<std::chrono::microseconds>(now + wait) / 1ns;
  return time_;
}

void EntryBuilder::append(std::function<void()> saved) {
  // Events never go into the log without the note that says whose requests they were.
  WEIR_CHECK(!notes_.empty() || (events_.empty() && answers_.empty()));
  if (notes_.empty() && !saved) return append_queue_.work();
  if (!events_.empty())
    wire::write(notes_, PublisherTable::Stamp{time_, std::exchange(has_keys_, false),
                                              std::exchange(previous_time_, time_), entries_since_opening_});
  entries_since_opening_ = std::exchange(has_opening_, false) ? 0 : entries_since_opening_ + 1;
  entry_.clear();
  StreamEntry::write(entry_, notes_.view(), events_);
  const std::uint64_t events = events_.count();
  context_.telemetry.timings[metric::entry_wait].record(context_.clock.now - first_event_at_, events);
  notes_.clear();
  events_.clear();
  append_queue_.append(entry_.view(), [this, answers = std::exchange(answers_, {}), saved = std::move(saved),
                                       began = context_.clock.now, events] {
    context_.telemetry.timings[metric::publish].record(context_.clock.now - began, events);
    channels_.queue().admission().note_saved(context_.clock.now - began, context_.clock.now);
    for (const PendingAnswer& pending : answers) channels_.answer(pending, replica_.receipt());
    if (saved) saved();
    // The stream may no longer be congested.
    if (!channels_.queue().empty()) context_.clock.wake_at(context_.clock.now);
  });
  if (append_queue_.waiting_bytes() == 0) keys_.on_applied();
}

void EntryBuilder::drop_values_of_deleted_tenants() {
  if (!replica_.can_append() || replica_.is_disk_exhausted()) return;
  const auto note = keys_.next_to_drop();
  if (!note) return;
  wire::write(notes_, *note);
  append();
}

void EntryBuilder::work() {
  if (context_.clock.housekeeping && context_.tenants.is_secure()) drop_values_of_deleted_tenants();
  if (replica_.can_append() && (notes_.empty() || context_.clock.at_tick())) append();
}

}  // namespace weir
