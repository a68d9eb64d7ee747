#include "core/log/storage/epoch_ends.h"

namespace weir {

void EpochEnds::keep(Epoch placed) {
  // Between two looks, the epochs that have no record cannot outgrow the placement's list.
  constexpr std::size_t kEpochsBetweenLooks = kMostEpochEnds / 4, kFewestWorthARecord = kMostEpochEnds / 2;
  const Offset saved = marks_.saved(), trimmed = marks_.trimmed();
  // The record follows each snapshot, so that it never keeps an old segment in use.
  const bool is_behind = record_.segment && !snapshot_.records().empty() &&
                         Journal::end_of(record_) < Journal::end_of(snapshot_.records().back());
  const bool is_due = epoch_of(saved) >= epoch_of(as_of_) + kEpochsBetweenLooks && epoch_of(saved) <= placed &&
                      chain_.start() <= trimmed && chain_.passes_through(saved);
  if (!is_behind && !is_due) return;
  if (is_due) {
    as_of_ = saved;
    offsets_.clear();
    const EntryIndex& run = chain_.run();
    for (auto entry = run.after(trimmed); entry != run.end() && entry->offset <= saved;
         entry = run.after(offset_at(epoch_of(entry->offset) + 1, 0) - 1))
      offsets_.push_back(entry->previous);
  }
  std::erase_if(offsets_, [trimmed](Offset offset) { return offset <= trimmed; });
  if (offsets_.size() < kFewestWorthARecord) offsets_.clear();
  Buffer body;
  for (const Offset offset : offsets_) body.append_varint(offset);
  const Record next{Record::Kind::trimmed, log_, marks_.trimmed_on_disk(), as_of_, saved, body.view()};
  journal_.release(std::exchange(record_, offsets_.empty() ? Location{} : journal_.write(next)));
}

std::vector<Offset> EpochEnds::kept(Epoch placed) const {
  return epoch_of(as_of_) + kEpochsSkippedByForce > placed ? offsets_ : std::vector<Offset>();
}

void EpochEnds::restore(const Record& record, Location location) {
  journal_.release(std::exchange(record_, location));
  as_of_ = record.offset;
  offsets_.clear();
  for (Reader in(record.body); in.ok() && !in.empty();) offsets_.push_back(in.varint());
}

void EpochEnds::discard() {
  if (record_.segment) journal_.discard(record_.segment, 1);
  record_ = {};
  as_of_ = 0;
  offsets_.clear();
}

}  // namespace weir
