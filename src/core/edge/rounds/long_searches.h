#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/sessions/session.h"
#include "matching/filter/long_check.h"

namespace weir {

/// Adds up one turn's work of searching strings that are longer than quotas assume. Publishers choose those lengths, so
/// no tenant is charged for this work, or shed for it. It is only rationed: a tenant that has had its share of the
/// turn goes on in a replay, at its own pace, and the other tenants go on without it. MatchingCharges owns it.
class LongSearchShares {
 public:
  /// A turn has room for this many shares.
  static constexpr Work kShares = 4;

  bool is_used_up(const Account* tenant, Work share) const {
    if (total_ >= kShares * share) return true;
    const auto found = work_.find(tenant);
    return found != work_.end() && found->second >= share;
  }
  void add(const Account* tenant, Work work) {
    work_[tenant] += work;
    total_ += work;
  }
  /// Takes in what another thread has done meanwhile, starting from a copy of this. The time was the same time.
  void raise_to(const LongSearchShares& other) {
    for (const auto& [tenant, work] : other.work_) work_[tenant] = std::max(work_[tenant], work);
    total_ = std::max(total_, other.total_);
  }
  void clear() {
    work_.clear();
    total_ = 0;
  }

 private:
  boost::unordered_flat_map<const Account*, Work> work_;
  Work total_ = 0;
};

/// Remembers how far the long checks of one event of a replayed batch have got, so that an event that is too much for
/// one turn gets further in the next. Each replay group owns one, and clears it for each batch. The filters of the
/// group's sessions do not change within a batch, so the results stay true.
class LongSearchResults {
 public:
  /// Also forgets the results for any other event. The reference is good until the next call.
  LongCheck::Progress& of(std::size_t event, FilterVersion version) {
    if (event != event_) clear();
    event_ = event;
    return results_[version];
  }

  /// A check of the present event that there was no time to finish. The index need not read the event again, which
  /// takes long too, until all of these have finished.
  struct Deferred {
    FilterVersion version;
    LongCheck check;
  };
  std::vector<Deferred>& deferred(std::size_t event) {
    if (event != event_) clear();
    event_ = event;
    return deferred_;
  }

  void clear() {
    results_.clear();
    deferred_.clear();
  }

 private:
  std::size_t event_ = 0;
  boost::unordered_flat_map<FilterVersion, LongCheck::Progress> results_;
  std::vector<Deferred> deferred_;
};

}  // namespace weir
