#pragma once

// What can be told of an Open from itself and its sender's account. The account is null in a cluster without security.

#include "core/tenant/account.h"
#include "protocol/client/opening.h"

namespace weir {

bool has_valid_name(const Account* account, const wire::Open& open);
Error check_options(const wire::Open& open, Duration time_limit);
/// Checks the tenant's rights, and returns the name under which the cluster keeps its publisher or session.
Result<std::string> cluster_name(const Account& account, const wire::Open& open);

}  // namespace weir
