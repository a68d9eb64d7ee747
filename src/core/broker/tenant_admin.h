#pragma once

#include <boost/json/object.hpp>

#include "core/tenant/tenant_registry.h"

namespace weir {

/// Answers {"op": "tenant", "action": ...}, which docs/security.md describes. Requests carry hashes and never secrets.
void administer_tenants(const boost::json::object& request, TenantRegistry& tenants, const Accounts& accounts,
                        std::function<void(Result<boost::json::object>)> reply);

}  // namespace weir
