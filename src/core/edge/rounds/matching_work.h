#pragma once

#include <span>
#include <vector>

#include "core/tenant/account.h"
#include "matching/filter/cost.h"

namespace weir {

/// Adds up the estimated work of some matching, and which tenants' filters caused it. The total is exact. The tenants'
/// parts come from samples. It writes to no Account, so any thread may have one.
class MatchingWork {
 public:
  /// A tenant's filters at one edge count as cheap if they take no more than this for one event. It is enough for over
  /// 300 matches, or about 80 ordinary checks.
  static constexpr Work kMostOrdinaryWork = 10'000;
  /// A smaller part than this may come from a few samples, which are too little evidence against a tenant.
  static constexpr Work kLeastEvidence = 160'000;

  enum class Kind { walk, check, match };
  struct Part {
    Account* account;
    Work work = 0;
    Work of_checks = 0, of_matches = 0;  ///< Both are in `work` too.
  };

  Work total() const { return total_; }
  std::span<const Part> parts() const { return parts_; }
  Work part_of(const Account* account) const;
  /// The tenant that has caused over half of the total, or null.
  const Account* main_cause() const {
    const auto found = std::ranges::find_if(parts_, [this](const Part& part) { return 2 * part.work > total_; });
    return found == parts_.end() ? nullptr : found->account;
  }

  void add(Work work) { total_ += work; }
  void take_off(Work work) { total_ -= std::min(total_, work); }
  /// Says whose filters caused some work that has been added already. Returns that tenant's part so far.
  Work attribute(Account* account, Work work, Kind kind);
  void add(const MatchingWork& other);
  void clear() {
    parts_.clear();
    total_ = 0;
  }

 private:
  Part& part_for(Account* account);

  Work total_ = 0;
  std::vector<Part> parts_;
};

}  // namespace weir
