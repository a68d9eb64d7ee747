#include "core/transit/stream/surviving_publishers.h"

#include "core/transit/stream/stream_entry.h"

namespace weir {

SurvivingPublishers::SurvivingPublishers(const PublisherTable& table, Offset head)
    : placeholder_(table.placeholder()), last_intact_(head) {
  for (const auto& [name, publisher] : table.publishers())
    // A hole may have skipped IDs for values that expired, without showing it.
    if (!publisher.is_lost && publisher.key_ttl_ms == 0 && !publisher.is_deleted)
      survivors_[name] = {publisher.id_base, publisher.outcomes.taken, publisher.is_sequence_lost};
}

void SurvivingPublishers::follow(Offset offset, Bytes entry) {
  if (entry == placeholder_) {
    ++holes_;
    unexplained_after_ = unexplained_after_.value_or(last_intact_);
    return;
  }
  last_intact_ = offset;
  const StreamEntry parts = StreamEntry::read(entry);
  parts.for_each_event([this](const wire::Publication& event) {
    const auto found = survivors_.find(wire::Source(event.publisher).name());
    if (found != survivors_.end() && event.number == found->second.id_base + found->second.taken + 1)
      found->second.holes_passed = holes_;
  });
  PublisherTable::EntryNotes::read(parts.notes, "a stream's log", [&](const auto& read) { note(offset, read); });
}

void SurvivingPublishers::note(Offset offset, const PublisherTable::Stamp& stamp) {
  const std::optional<Offset> before = std::exchange(unexplained_after_, std::nullopt);
  if (before && (epoch_of(*before) != epoch_of(offset) || offset - *before - 1 > stamp.entries_since_opening))
    survivors_.clear();
}

void SurvivingPublishers::note(Offset, const PublisherTable::RequestsTaken& requests) {
  const auto found = survivors_.find(requests.name);
  if (found == survivors_.end()) return;
  if (found->second.holes_passed == holes_)
    found->second.taken = requests.through;
  else if (requests.through == found->second.taken)
    found->second.holes_passed = holes_;
  else
    survivors_.erase(found);
}

std::string SurvivingPublishers::snapshot_of(const StateMachine& machine) const {
  Buffer states;
  for (const auto& [name, survivor] : survivors_) {
    const PublisherTable::Publisher* const found = static_cast<const PublisherTable&>(machine).find(name);
    if (!found || unexplained_after_ || survivor.holes_passed != holes_) continue;
    PublisherTable::Publisher publisher = *found;
    publisher.is_lost = false;
    publisher.is_sequence_lost = survivor.is_sequence_lost;
    wire::write(states, PublisherTable::PublisherState{name, std::move(publisher)});
  }
  return machine.snapshot_after_loss().append(states.view());
}

}  // namespace weir
