#include "runtime/net/connection.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <unistd.h>

#include <thread>

#include "runtime/os/reset.h"

namespace weir::net {
namespace {

/// A connection over loopback, with the test at its other end.
struct HangUp : testing::Test {
  void SetUp() override {
    const os::Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{};
    address.sin_family = AF_INET;
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    ASSERT_EQ(::bind(*listener, generic, size), 0);
    ASSERT_EQ(::listen(*listener, 1), 0);
    ASSERT_EQ(::getsockname(*listener, generic, &size), 0);
    ASSERT_EQ(::connect(*client, generic, size), 0);
    connection.socket = os::Descriptor(::accept(*listener, nullptr, nullptr));
  }

  void reset() {
    const linger at_once{1, 0};
    ASSERT_EQ(::setsockopt(*client, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once), 0);
    client = {};
  }
  /// The socket blocks, so this waits for the end.
  bool ends_with_a_hang_up() {
    Buffer input;
    EXPECT_FALSE(connection.receive(input, 100));
    return connection.was_hung_up();
  }

  os::Descriptor client{::socket(AF_INET, SOCK_STREAM, 0)};
  Connection connection;
};

TEST_F(HangUp, IsAClose) {
  client = {};
  EXPECT_TRUE(ends_with_a_hang_up());
}

TEST_F(HangUp, IsAReset) {
  reset();
  EXPECT_TRUE(ends_with_a_hang_up());
}

TEST_F(HangUp, IsNotAResetThatFollowsASilence) {
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_all};
  if (::setsockopt(*client, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) != 0)
    GTEST_SKIP() << "this kernel cannot make a socket drop its packets";
  ASSERT_EQ(::write(*connection.socket, "x", 1), 1);
  for (int wait = 0; wait < 3000 && !os::was_resending(*connection.socket); ++wait) std::this_thread::sleep_for(10ms);
  reset();
  EXPECT_FALSE(ends_with_a_hang_up());
}

}  // namespace
}  // namespace weir::net
