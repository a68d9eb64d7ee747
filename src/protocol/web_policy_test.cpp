#include "protocol/web_policy.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(WebPolicy, AdmitsProgramsLocalPagesAndTheBrokersOwnPages) {
  const WebPolicy policy("Broker.example");
  for (const char* host : {"", "127.1.0.1:7402", "10.0.0.1", "[::1]:7402", "localhost:7402", "broker.EXAMPLE:7402"})
    for (const char* origin : {"", "http://localhost:3000", "http://127.0.0.1", "http://broker.example:7402"})
      EXPECT_TRUE(policy.admits(host, origin)) << host << ' ' << origin;
  EXPECT_TRUE(policy.admits("10.0.0.1:7402", "http://10.0.0.1:7402"));
}

TEST(WebPolicy, RefusesForeignPagesAndNamesThatOnlyLeadHere) {
  const WebPolicy policy("broker.example");
  for (const char* origin : {"https://evil.example", "null", "http://192.0.2.1", "http://127.0.0.1.evil.example",
                             "http://localhost.evil.example"})
    EXPECT_FALSE(policy.admits("127.1.0.1:7401", origin)) << origin;
  EXPECT_FALSE(policy.admits("evil.example:7402", ""));
  EXPECT_FALSE(policy.admits("evil.example:7402", "http://evil.example:7402"));
}

}  // namespace
}  // namespace weir
