#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace weir::admin {

/// One broker's report in Prometheus's text format. It names no session, publisher or filter.
std::string metrics_of(const boost::json::value& report);

}  // namespace weir::admin
