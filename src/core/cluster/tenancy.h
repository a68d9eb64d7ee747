#pragma once

#include <functional>
#include <string>

#include "core/tenant/account.h"
#include "core/tenant/claim_generators.h"
#include "core/tenant/load_shedder.h"

namespace weir {

/// For how long a broker serves tenants after it last had proof that it has not been replaced. See TenantLease.
inline constexpr Duration kTenantLease = 40s;

/// The tenants that this broker knows, what each is using here, and which of them it has stopped serving. The Broker
/// owns it. The front end, the streams and the edge all charge its accounts.
struct Tenancy {
  std::string operator_hash;  ///< Empty in a cluster without security.
  Accounts accounts;
  Duration failback_delay{};  ///< The setting of that name.
  double least_share_to_shed = LoadShedder::kLeastShare;
  /// Without security there is no other tenant to blame, so no least share applies.
  LoadShedder shedder{failback_delay, operator_hash.empty() ? 0 : least_share_to_shed};
  std::function<std::uint64_t()> read_memory;  ///< See BrokerOptions.
  /// Memory that the indexes of relays and primaries have freed but still keep. No tenant is blamed for it.
  std::uint64_t downstream_spare_bytes = 0;
  ClaimGenerators claim_generators{0};
  Instant lease_ends = kNever;
  std::uint64_t timeline = 0;  ///< Restores::timeline(), as the FrontEnd last read it.
  /// This broker's folder is a copy or has no logs, and nothing has yet shown whether the cluster was restored.
  bool may_be_restored = false;

  bool is_secure() const { return !operator_hash.empty(); }
  /// A restore takes back revocations and changes of terms, and only the operator can know of those.
  bool awaits_confirmation(const Account& account) const {
    return account.name != kOperator && account.tenant.confirmed_timeline < timeline;
  }
  /// Returns why this broker cannot rely on its record of that tenant, if it cannot. The operator is always served,
  /// since somebody must be able to mend the cause.
  Error check_record(const Account& account, Instant now) const {
    if (account.name == kOperator) return {};
    if (awaits_confirmation(account))
      return {Code::unavailable, "the cluster has been restored, and its operator has not confirmed this tenant yet"};
    if (may_be_restored)
      return {Code::unavailable, "this broker has started from a copy or an empty folder, and awaits its logs"};
    if (now < lease_ends) return {};
    return {Code::unavailable, "this broker has reached neither etcd nor another broker for too long to serve tenants"};
  }
};

}  // namespace weir
