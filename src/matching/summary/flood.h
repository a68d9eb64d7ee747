#pragma once

#include <optional>

#include "matching/summary/ledger.h"

namespace weir::summary {

/// The yardstick that never updates: one entry that admits everything, for as long as there is a member.
class FloodSummary final : public Summary {
 public:
  Member add(const Filter&) override { return add(Term{}); }
  Member add(const Term&) override {
    if (!entry_) entry_ = ledger_.open(0);
    ++members_;
    return 0;
  }
  void replace(Member, const Term&) override {}
  void remove(Member) override { --members_; }

  void take_changes(const Put& put, const Drop& drop) override { ledger_.take_changes(renderer(), put, drop); }
  void for_each_entry(const Put& put) const override { ledger_.for_each_entry(renderer(), put); }
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return ledger_.inspect(first, end, renderer(), put);
  }

  Instant work(Instant) override {
    if (members_ == 0 && entry_) {
      ledger_.close(*entry_);
      entry_.reset();
    }
    return kNever;
  }

  std::size_t entries() const override { return ledger_.entries(); }
  std::size_t members() const override { return members_; }
  Counters counters() const override { return ledger_.counters(); }

 private:
  Ledger::Render renderer() const {
    return [this](Ledger::Owner, EntryId) -> const Term& { return everything_; };
  }

  Ledger ledger_;
  std::optional<EntryId> entry_;
  std::size_t members_ = 0;
  Term everything_;
};

}  // namespace weir::summary
