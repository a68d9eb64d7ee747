#pragma once

#include <random>

#include "core/tenant/account.h"

namespace weir {

/// Clients see the random bits of claims, so each tenant's come from a generator of its own. Its seed is a hash, which
/// reveals neither the others' seeds nor the broker's. Tenancy owns this.
class ClaimGenerators {
 public:
  explicit ClaimGenerators(std::uint64_t secret) : secret_(secret) {}

  std::mt19937_64& of(const Account* account);

 private:
  std::uint64_t secret_;
  std::map<std::string, std::mt19937_64> by_tenant_;
};

}  // namespace weir
