#include "core/tenant/claim_generators.h"

#include "core/tenant/credential.h"

namespace weir {

std::mt19937_64& ClaimGenerators::of(const Account* account) {
  const std::string& tenant = tenant_of(account);
  if (const auto found = by_tenant_.find(tenant); found != by_tenant_.end()) return found->second;
  const std::string hash = hash_of(std::to_string(secret_) + ' ' + tenant);
  std::seed_seq seed(hash.begin(), hash.end());
  return by_tenant_.try_emplace(tenant, seed).first->second;
}

}  // namespace weir
