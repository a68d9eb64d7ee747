#pragma once

#include <boost/json/object.hpp>

#include "core/tenant/register.h"

namespace weir {

/// Answers {"op": "firm", "action": ...}, which docs/security.md describes. Requests carry hashes and never secrets.
void administer_firms(const boost::json::object& request, Register& firms, const Accounts& accounts,
                      std::function<void(Result<boost::json::object>)> reply);

}  // namespace weir
