#include "client/proxy_policy.h"

#include <gtest/gtest.h>

#include "tests/support/known_issue.h"

namespace weir::client {
namespace {

/// `weir status` knows of a gateway's stall only from these reports.
TEST(ProxyPolicy, DoesNotYetReportABrokerAsSoonAsEveryPathHasFailed) {
  int reports = 0;
  ProxyPolicy policy([&](std::string_view, std::string_view) { ++reports; });
  Instant now{1h};
  const auto go_on_needing = [&](Duration length) {
    for (const Instant end = now + length; now < end; now += 100ms)
      if (policy.need("b1", /*is_connected=*/false, now)) policy.note_failure("b1", "a2", "refused");
  };
  go_on_needing(4s);
  EXPECTED_TO_FAIL(EXPECT_GT(reports, 0));
  go_on_needing(3s);
  EXPECT_GT(reports, 0);
}

}  // namespace
}  // namespace weir::client
