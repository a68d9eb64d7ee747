#pragma once

#include <functional>
#include <string>

#include "core/tenant/account.h"
#include "core/tenant/claim_generators.h"
#include "core/tenant/load_shedder.h"

namespace weir {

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

  bool is_secure() const { return !operator_hash.empty(); }
};

}  // namespace weir
