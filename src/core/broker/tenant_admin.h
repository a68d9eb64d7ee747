#pragma once

#include <boost/json/object.hpp>

#include "core/broker/order_condition.h"
#include "core/cluster/tenancy.h"
#include "core/tenant/tenant_registry.h"

namespace weir {

/// Whether the request may entitle a tenant to further events, and so needs the streams' present offsets.
bool needs_offsets(const boost::json::object& request, const Accounts& accounts);

/// Answers {"op": "tenant", "action": ...}, which protocol/schema/README.md describes. Requests carry hashes and never
/// secrets. `now` reads this broker's clock. The offsets are from OffsetQueries, if the request needs them.
void administer_tenants(const boost::json::object& request, TenantRegistry& tenants, const Tenancy& tenancy,
                        const std::function<Moment()>& now, Duration time_of_day, const std::vector<Offset>& offsets,
                        const std::vector<Offset>& trimmed, std::function<void(Result<boost::json::object>)> reply);

}  // namespace weir
