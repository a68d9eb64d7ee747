#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "core/edge/sessions/session.h"

namespace weir {

/// Adds up one turn's work of searching strings that are longer than quotas assume. Publishers choose those lengths, so
/// no tenant is charged for this work, or shed for it. It is only rationed: a tenant that has had its share of the
/// turn goes on in a replay, at its own pace, and the other tenants go on without it. The Dispatcher owns it.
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
  void clear() {
    work_.clear();
    total_ = 0;
  }

 private:
  boost::unordered_flat_map<const Account*, Work> work_;
  Work total_ = 0;
};

/// Remembers the results of the long searches in one event of a replayed batch, so that an event that is too much for
/// one turn gets further in the next. Each replay group owns one, and clears it for each batch. The filters of the
/// group's sessions do not change within a batch, so the results stay true.
class LongSearchResults {
 public:
  std::optional<bool> find(std::size_t event, Version version) const {
    const auto found = results_.find(version);
    if (event != event_ || found == results_.end()) return std::nullopt;
    return found->second;
  }

  /// Also forgets the results for any other event.
  void add(std::size_t event, Version version, bool accepts) {
    if (event != event_) clear();
    event_ = event;
    results_[version] = accepts;
  }

  void clear() { results_.clear(); }

 private:
  std::size_t event_ = 0;
  boost::unordered_flat_map<Version, bool> results_;
};

}  // namespace weir
