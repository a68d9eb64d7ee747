#include "server/certificate_expiry.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

namespace weir::server {
namespace {

using std::chrono::days;
using testing::HasSubstr;

std::string report_with(std::chrono::seconds left) {
  boost::json::object report{{"warnings", boost::json::array()}};
  add_certificate_expiry(left, report);
  return boost::json::serialize(report);
}

TEST(CertificateExpiry, IsAWarningForTheLastThirtyDays) {
  EXPECT_EQ(report_with(days(31)), R"({"warnings":[],"certificates":{"seconds_left":2678400}})");
  EXPECT_THAT(report_with(days(29)), HasSubstr("expires in 29 days"));
  EXPECT_THAT(report_with(std::chrono::seconds(10)), HasSubstr("expires in less than 24 hours"));
  EXPECT_THAT(report_with(std::chrono::seconds(-10)), HasSubstr("has expired"));
}

}  // namespace
}  // namespace weir::server
