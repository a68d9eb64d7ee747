#pragma once

#include <boost/json/object.hpp>

#include "core/broker/roles.h"

namespace weir {

/// What this broker holds, and how it is doing. `check` is the health check that the asker has waited for, if any.
boost::json::object report_of(Roles& roles, HealthCheck::Number check = 0);
/// The report of a broker that has not reached etcd yet.
boost::json::object empty_report();
/// One of a report's "timings".
boost::json::object histogram_of(const DurationHistogram& durations);

/// Names the session's state for operators, such as "live". For null it returns "away".
std::string_view state_of(const Session* session);

}  // namespace weir
