#include "bench/generator/verify/session_check.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace weir::bench {
namespace {

bool has_repeats(std::span<const std::int64_t> ids) {
  if (std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end()) return false;
  boost::container::small_vector<std::int64_t, 32> sorted(ids.begin(), ids.end());
  std::ranges::sort(sorted);
  return std::ranges::adjacent_find(sorted) != sorted.end();
}

}  // namespace

void SessionCheck::answered(bool accepted, Micros now) {
  Pending change = std::move(pending_.front());
  pending_.pop_front();
  if (!accepted) return;
  ++acks_;
  if (history_) history_->record({change.id, change.filter, change.sent, now});
  in_force_.set(change.id, std::move(change.filter));
}

void SessionCheck::delivered(const Stamp& stamp, Row event, std::span<const std::int64_t> subscriptions,
                             Findings& findings) {
  const std::uint16_t publisher = stamp.publisher;
  std::uint32_t& latest = latest_[publisher];
  if (stamp.sequence <= latest) {
    // Without a history, the repeat of any but the latest event cannot be told from one that was overtaken.
    const bool seen = stamp.sequence == latest || (history_ && history_->holds(stamp.due(), publisher, stamp.sequence));
    findings.note(seen ? Wrong::duplicate : Wrong::out_of_order,
                  "{} got event {} of publisher {}, due at {} us, after {}", name_, stamp.sequence, publisher,
                  stamp.due(), latest);
    if (seen) return;
  }
  latest = std::max(latest, stamp.sequence);
  if (!all_accept(subscriptions, event))
    findings.note(Wrong::unwanted,
                  "{} got event {} of publisher {}, due at {} us, for subscriptions [{}] after {} acks", name_,
                  stamp.sequence, publisher, stamp.due(), fmt::join(subscriptions, ", "), acks_);
  if (!history_) return;
  const auto listed = static_cast<std::uint16_t>(std::min<std::size_t>(subscriptions.size(), UINT16_MAX));
  history_->record(stamp.due(), {publisher, listed, stamp.sequence, acks_});
}

inline bool SessionCheck::all_accept(std::span<const std::int64_t> subscriptions, Row event) const {
  for (const std::int64_t id : subscriptions) {
    const Predicate& filter = in_force_[id];
    if (!filter || !filter.accepts(event)) return false;
  }
  return subscriptions.size() == 1 || (!subscriptions.empty() && !has_repeats(subscriptions));
}

}  // namespace weir::bench
