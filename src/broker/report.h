#pragma once

#include <boost/json/object.hpp>

#include "broker/roles.h"

namespace weir {

/// What this broker holds, and how it is doing.
boost::json::object report_of(Roles& roles);

}  // namespace weir
