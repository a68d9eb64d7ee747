#include "server/certificate_expiry.h"

#include <fmt/core.h>

#include <boost/json.hpp>

namespace weir::server {

void add_certificate_expiry(std::chrono::seconds left, boost::json::object& report) {
  constexpr std::chrono::days kNotice{30};
  report["certificates"] = boost::json::object{{"seconds_left", std::max<std::int64_t>(left.count(), 0)}};
  boost::json::value* warnings = report.if_contains("warnings");
  if (!warnings || left > kNotice) return;
  const auto days = std::chrono::floor<std::chrono::days>(left).count();
  const std::string when = days < 0 ? "has expired" : fmt::format("expires in less than {} hours", 24 * (days + 1));
  warnings->as_array().emplace_back(fmt::format(
      "its certificate, or the authority's, {}, and nobody can connect after that; weir plan renews its own, but the "
      "authority's must first be signed again in the plan's private/ca.pem. That of [client_tls], if there is one, "
      "counts too",
      days < 2 ? when : fmt::format("expires in {} days", days)));
}

}  // namespace weir::server
