#pragma once

#include "admin/health.h"
#include "weir/client.h"

namespace weir::admin {

inline constexpr Timeout kSurveyTimeout = std::chrono::seconds(2);

/// Puts one question to the first of the servers that can be reached. A reply that holds an "error" becomes an Error.
Result<boost::json::value> ask(const ClientOptions& cluster, const boost::json::value& question, Timeout timeout);

/// Gets the roster, fresh from etcd, through one of the servers, and then asks all its brokers at once for their
/// reports. Each question has `timeout`. Nothing is remembered between calls.
Health survey(const ClientOptions& cluster, Timeout timeout = kSurveyTimeout);

}  // namespace weir::admin
