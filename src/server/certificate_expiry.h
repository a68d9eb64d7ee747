#pragma once

#include <boost/json/object.hpp>
#include <chrono>

namespace weir::server {

/// Adds to a broker's report how long its certificates have left, and a warning in their last 30 days. It is not a
/// problem, since renewing them means waiting for `weir status` to exit 0 after each host.
void add_certificate_expiry(std::chrono::seconds left, boost::json::object& report);

}  // namespace weir::server
