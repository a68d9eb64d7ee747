#include "core/log/storage/entry_chain.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace weir {

const EntryIndex* EntryChain::run_with(Offset offset) const {
  if (run_.contains(offset)) return &run_;
  const auto branch = std::ranges::find_if(other_branches_, [offset](const Run& run) { return run.contains(offset); });
  return branch == other_branches_.end() ? nullptr : &*branch;
}

Offset EntryChain::newest_below(Offset offset) const {
  const auto newest_in = [offset](const Run& run) -> Offset {
    if (run.empty() || run.front().offset >= offset) return 0;
    return (run.after(offset - 1) - 1)->offset;
  };
  Offset newest = newest_in(run_);
  for (const Run& run : other_branches_) newest = std::max(newest, newest_in(run));
  return newest;
}

bool EntryChain::has_set_aside(Offset oldest, Offset newest) const {
  while (newest > oldest) {
    const Run* run = run_with(newest);
    if (!run) return false;
    newest = run->start();
  }
  return true;
}

void EntryChain::append(const Entry& entry) {
  run_.push_back(entry);
  head_ = entry.offset;
}

void EntryChain::prepend(const Entry& entry) {
  out_of_order_to_ = std::max(out_of_order_to_, start());
  run_.push_front(entry);
}

void EntryChain::set_aside(const Entry& entry) {
  // Rewriting leaves many short runs, and an entry nearly always belongs to one of the latest.
  for (Run& run : boost::adaptors::reverse(other_branches_)) {
    if (run.back().offset == entry.previous) return run.push_back(entry);
    if (run.front().previous == entry.offset) return run.push_front(entry);
  }
  other_branches_.emplace_back().push_back(entry);
}

void EntryChain::rejoin(Offset down_to) {
  for (auto run = other_branches_.begin(); run != other_branches_.end() && start() > down_to;) {
    if (!run->contains(start())) {
      ++run;
      continue;
    }
    out_of_order_to_ = std::max(out_of_order_to_, start());
    Run other_branch;
    for (; run->back().offset != start(); run->pop_back()) other_branch.push_front(run->back());
    run_.join(std::exchange(*run, std::move(other_branch)));
    if (run->empty()) other_branches_.erase(run);
    run = other_branches_.begin();
  }
}

void EntryChain::move_head(Offset offset) {
  if (offset == head_) return;
  if (!run_.empty()) other_branches_.push_back(std::exchange(run_, {}));
  head_ = offset;
}

void EntryChain::advance_to(Offset target) {
  const Offset old_head = std::exchange(head_, target);
  Run applied = std::exchange(run_, {});
  rejoin(old_head);
  Run duplicates;
  for (; run_.start() < old_head; run_.pop_front()) duplicates.push_back(run_.front());
  WEIR_CHECK(run_.start() == old_head);
  run_.join(std::move(applied));
  if (!duplicates.empty()) other_branches_.push_back(std::move(duplicates));
}

void EntryChain::drop_head() {
  if (!run_.empty()) other_branches_.push_back(std::exchange(run_, {}));
  head_ = out_of_order_to_ = 0;
}

void EntryChain::relocate(const Entry& entry, Location location) {
  run_.relocate(entry.offset, location);
  out_of_order_to_ = std::max(out_of_order_to_, entry.offset);
  journal_.note_gap(entry.location.segment, entry.location.length);
  records_.release(entry);
}

void EntryChain::cut_out(const Entry& entry) {
  const auto has_record = [&](const Run& run) {
    return run.contains(entry.offset) &&
           Journal::end_of(run.after(entry.offset - 1)->location) == Journal::end_of(entry.location);
  };
  const auto branch = std::ranges::find_if(other_branches_, has_record);
  if (branch == other_branches_.end() && !has_record(run_)) return;
  Run& run = branch == other_branches_.end() ? run_ : *branch;
  Run older;
  for (; run.front().offset < entry.offset; run.pop_front()) older.push_back(run.front());
  run.pop_front();
  records_.release(entry);
  other_branches_.push_back(std::move(older));
  std::erase_if(other_branches_, [](const Run& other) { return other.empty(); });
}

void EntryChain::trim_run(Offset trimmed) {
  if (run_.empty() || run_.front().offset > trimmed) return;
  const std::optional<std::uint64_t> first_needed = run_.first_segment_after(trimmed);
  for (; !run_.empty() && run_.front().offset <= trimmed; run_.pop_front()) {
    const Entry entry = run_.front();
    if (first_needed && entry.location.segment > *first_needed)
      journal_.note_gap(entry.location.segment, entry.location.length);
    records_.release(entry);
  }
}

void EntryChain::trim_other_branches(Offset trimmed) {
  for (Run& run : other_branches_) {
    if (run.last() <= trimmed) records_.release(run);
    for (; !run.empty() && run.front().offset <= trimmed; run.pop_front()) records_.release(run.front());
  }
  std::erase_if(other_branches_, [](const Run& run) { return run.empty(); });
}

void EntryChain::drop_other_branches(Offset trimmed) {
  // After a restart these include the trimmed history that is still on disk, and the spare one of each rewritten pair.
  const std::optional<std::uint64_t> first_needed = run_.first_segment_after(trimmed);
  for (Run& run : other_branches_) {
    run.for_each_segment([&](std::uint64_t segment, std::uint64_t, std::uint64_t bytes) {
      if (first_needed && segment > *first_needed) journal_.note_gap(segment, bytes);
    });
    records_.release(run);
  }
  other_branches_.clear();
}

void EntryChain::discard() {
  drop_head();
  records_.discard(std::exchange(other_branches_, {}));
}

}  // namespace weir
