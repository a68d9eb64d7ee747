#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/tenant/account.h"

namespace weir {

/// Shares out the memory for sessions' records among the tenants of one edge. The QuotaKeeper owns it.
///
/// A record stays in memory at both holders of its group until its session is deleted, so shedding cannot free it. The
/// records therefore have a pool of their own, and a tenant may add to its records only while they take less than is
/// left of the pool. So one tenant gets half of the pool at most, and always leaves as much as it has to the others.
class StoredBytes {
 public:
  /// An operator who lifts a tenant's quota on the bytes of filters lifts its share of the pool too.
  static bool has_share(const Account* account) { return account && account->tenant.quotas.most.filter_bytes != 0; }
  static std::uint64_t pool(std::uint64_t memory_limit) { return memory_limit / 4; }

  void clear() {
    tenants_.clear();
    total_ = largest_ = 0;
  }

  void add(const Account* account, std::uint64_t bytes) {
    if (!has_share(account)) return;
    largest_ = std::max(largest_, tenants_[account] += bytes);
    total_ += bytes;
  }

  /// A limit of zero is no limit. A tenant that has very little may always add to it, whatever the others have taken.
  bool has_room(const Account* account, std::uint64_t memory_limit) const {
    constexpr std::uint64_t kLeastShares = 256;
    const auto found = tenants_.find(account);
    if (memory_limit == 0 || !has_share(account) || found == tenants_.end()) return true;
    // A failover can bring a tenant's share from another broker too, and that must not take the room of the others.
    const std::uint64_t taken = total_ - (largest_ - std::min(largest_, pool(memory_limit) / 2));
    return found->second + taken < pool(memory_limit) || found->second < pool(memory_limit) / kLeastShares;
  }

 private:
  boost::unordered_flat_map<const Account*, std::uint64_t> tenants_;
  std::uint64_t total_ = 0, largest_ = 0;
};

}  // namespace weir
