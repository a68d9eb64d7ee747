#include "site.h"

#include <utility>

#include "matching/summary/remainder.h"
#include "matching/summary/unmerged.h"

namespace weir::summary_bench {

void apply(const Workload::Change& change, Summary& summary, std::optional<Summary::Member>& member) {
  std::optional<Summary::Member> added;
  if (change.filter) added = member ? summary.add_beside(*member, *change.filter) : summary.add(*change.filter);
  if (const auto old = std::exchange(member, added)) summary.remove(*old);
}

std::size_t Link::turn(Instant now) {
  narrowing.time([&] { summary_->work(now); });
  const std::uint64_t before = updates();
  summary_->take_changes([&](auto id, const SummaryEntry& term) { put(id, term); }, [&](auto id) { drop(id); });
  return updates() - before;
}

void Link::put(Summary::EntryId id, const SummaryEntry& term) {
  if (id >= received_.size()) received_.resize(id + 1);
  Received& entry = received_[id];
  const bool known = std::exchange(entry.present, true);
  const Filter filter = summary::filter_of(term).value();
  if (known)
    index_.replace(entry.handle, filter);
  else
    entry.handle = index_.add(filter, id);
  if (!parent_) return;
  Summary& above = parent_->summary();
  parent_->changing.time([&] {
    const Summary::Member added = term.alternatives.empty() ? above.add(term) : above.add(filter);
    if (known) above.remove(entry.member);
    entry.member = added;
  });
}

void Link::drop(Summary::EntryId id) {
  const Received entry = std::exchange(received_[id], {});
  index_.remove(entry.handle);
  if (parent_) parent_->changing.time([&] { parent_->summary().remove(entry.member); });
}

bool Link::pulls(Bytes event) {
  tags_.clear();
  index_.match(event, tags_);
  return !tags_.empty();
}

/// A relay never sends its members unmerged.
static MakeSummary for_relay(const MakeSummary& make) {
  if (!dynamic_cast<summary::UnmergedSummary*>(make().get())) return make;
  return [] { return make_summary("merged"); };
}

Site::Site(const Workload& workload, const MakeSummary& make, std::size_t edge_count)
    : relay(for_relay(make), nullptr), workload_(workload), members_(workload.subscriptions) {
  for (std::size_t i = 0; i < edge_count; ++i) edges.emplace_back(make, &relay);
}

void Site::turn() {
  elapsed_ += kTurn;
  for (; next_change_ < workload_.changes.size() && workload_.changes[next_change_].at < elapsed_; ++next_change_) {
    const Workload::Change& change = workload_.changes[next_change_];
    Link& edge = edges[change.subscriber % edges.size()];
    edge.changing.time([&] { apply(change, edge.summary(), members_[change.subscription]); });
  }
  for (Link& edge : edges) edge_burst = std::max(edge_burst, edge.turn(Instant(elapsed_)));
  relay_burst = std::max(relay_burst, relay.turn(Instant(elapsed_)));
}

}  // namespace weir::summary_bench
