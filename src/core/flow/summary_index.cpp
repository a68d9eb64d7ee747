#include "core/flow/summary_index.h"

#include "base/prefetch.h"
#include "matching/summary/remainder.h"

namespace weir {

bool SummaryIndex::apply(ChildSummary& child, std::uint32_t tag, Bytes changes) {
  const auto look_ahead = [&](const flow::UpcomingEntries& upcoming) { prefetch(child, upcoming); };
  return flow::read_entries(changes, scratch_, look_ahead, [&](Summary::EntryId id, const SummaryEntry* term) {
    if (id >= child.entries_.size()) child.entries_.resize(id + 1);
    if (term)
      put(child, child.entries_[id], tag, *term);
    else
      drop(child, child.entries_[id]);
  });
}

void SummaryIndex::prefetch(const ChildSummary& child, const flow::UpcomingEntries& upcoming) {
  for (const auto* ids : {&upcoming.changed, &upcoming.similar})
    for (const Summary::EntryId id : *ids)
      if (id < child.entries_.size()) prefetch_line(&child.entries_[id]);
  boost::container::static_vector<Index::Handle, 2 * flow::UpcomingEntries::kMost> handles;
  boost::container::static_vector<Summary::Member, flow::UpcomingEntries::kMost> members;
  for (const Summary::EntryId id : upcoming.changed) {
    if (child.handle_of(id) == ChildSummary::kNone) continue;
    handles.push_back(child.entries_[id].handle);
    members.push_back(child.entries_[id].member);
  }
  for (const Summary::EntryId id : upcoming.similar)
    if (child.handle_of(id) != ChildSummary::kNone) handles.push_back(child.handle_of(id));
  if (summary_) summary_->prefetch({members.data(), members.size()});
  index_.prefetch({handles.data(), handles.size()});
}

void SummaryIndex::put(ChildSummary& child, ChildSummary::Entry& entry, std::uint32_t tag, const SummaryEntry& term) {
  // The bare term is only wider, so malformed alternatives or a malformed remainder do no harm.
  std::optional<Filter> filter = summary::filter_of(term);
  if (!filter) filter = Filter::of(term);
  const Index::Handle old = entry.handle, similar = child.handle_of(term.similar),
                      beside = similar != ChildSummary::kNone ? similar : old;
  entry.handle = beside != ChildSummary::kNone ? index_.add_beside(beside, *filter, tag) : index_.add(*filter, tag);
  const bool exists = old != ChildSummary::kNone, has_one_term = term.alternatives.empty();
  if (exists) index_.remove(old);
  child.counts_.entries += !exists;
  if (summary_ && exists && has_one_term && entry.has_one_term) {
    summary_->replace(entry.member, term, std::move(*filter));
  } else if (summary_) {
    const Summary::Member added = has_one_term ? summary_->add(term, std::move(*filter)) : summary_->add(*filter);
    if (exists) summary_->remove(entry.member);
    entry.member = added;
  }
  entry.has_one_term = has_one_term;
  child.counts_.true_entries -=
      std::exchange(entry.is_true, has_one_term && term.constraints.empty() && term.remainder.empty());
  child.counts_.true_entries += entry.is_true;
}

void SummaryIndex::drop(ChildSummary& child, ChildSummary::Entry& entry) {
  if (entry.handle == ChildSummary::kNone) return;
  --child.counts_.entries;
  child.counts_.true_entries -= std::exchange(entry.is_true, false);
  index_.remove(std::exchange(entry.handle, ChildSummary::kNone));
  if (summary_) summary_->remove(entry.member);
}

bool SummaryIndex::clear(ChildSummary& child, int& budget) {
  for (; !child.entries_.empty(); child.entries_.pop_back()) {
    if (--budget < 0) return false;
    drop(child, child.entries_.back());
  }
  return true;
}

}  // namespace weir
