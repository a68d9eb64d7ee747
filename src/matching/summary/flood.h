#pragma once

#include <optional>

#include "matching/summary/change_tracker.h"

namespace weir::summary {

/// The policy that needs no updates: it has one entry that admits everything, for as long as there is a member.
class FloodSummary final : public Summary {
 public:
  Member add(const Filter&) override { return add(Term{}); }
  Member add(const Term&) override {
    if (!entry_) entry_ = tracker_.open(0);
    ++members_;
    return 0;
  }
  void replace(Member, const Term&) override {}
  void remove(Member) override { --members_; }

  void take_changes(const Put& put, const Drop& drop) override { tracker_.take_changes(renderer(), put, drop); }
  void for_each_entry(const Put& put) const override { tracker_.for_each_entry(renderer(), put); }
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return tracker_.inspect(first, end, renderer(), put);
  }

  Instant work(Instant) override {
    if (members_ == 0 && entry_) {
      tracker_.close(*entry_);
      entry_.reset();
    }
    return kNever;
  }

  std::size_t entries() const override { return tracker_.entries(); }
  std::size_t members() const override { return members_; }
  Counters counters() const override { return tracker_.counters(); }

 private:
  ChangeTracker::Render renderer() const {
    return [this](ChangeTracker::Owner, EntryId) -> const SummaryEntry& { return everything_; };
  }

  ChangeTracker tracker_;
  std::optional<EntryId> entry_;
  std::size_t members_ = 0;
  SummaryEntry everything_;
};

}  // namespace weir::summary
