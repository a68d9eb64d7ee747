#pragma once

#include "core/edge/sessions/settings.h"
#include "core/tenant/account.h"

namespace weir {

/// The time limit that the operator has set for all the sessions of that tenant, which is null without security. A
/// temporary session has another limit as well.
inline Duration time_limit_for(const Account* account, const Settings& settings) {
  const Duration limit = settings[setting::session_limit];
  if (!account || account->tenant.quotas.lag_seconds == 0) return limit;
  constexpr std::uint64_t kLongest = kNoTimeLimit / 1s;
  return std::min<Duration>(limit,
                            1s * Duration::rep(std::min<std::uint64_t>(account->tenant.quotas.lag_seconds, kLongest)));
}

}  // namespace weir
