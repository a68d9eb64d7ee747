#include "runtime/os/socket.h"

#include <gtest/gtest.h>

namespace weir::os {
namespace {

TEST(Address, ReadsNamesAndBothKindsOfNumber) {
  EXPECT_EQ(Address::parse("example.org:7400"), (Address{"example.org", 7400}));
  EXPECT_EQ(Address::parse("127.0.0.1:1"), (Address{"127.0.0.1", 1}));
  EXPECT_EQ(Address::parse("[::1]:7400"), (Address{"::1", 7400}));
  EXPECT_EQ((Address{"::1", 7400}).text(), "[::1]:7400");
}

TEST(Address, RefusesAnythingElse) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:80x", "::1:80", "http://a:80"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

TEST(Listening, SaysWhichPortIsInUse) {
  const auto first = listen_on({"127.0.0.1", 0});
  ASSERT_TRUE(first);
  const Address taken = local_address(*first);
  const auto second = listen_on(taken);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().code, Code::address_in_use);
  EXPECT_NE(second.error().message.find(taken.text()), std::string::npos);
}

}  // namespace
}  // namespace weir::os
