#include "tools/etcd_launcher/etcd_api.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

#include <thread>

namespace weir::launcher {
namespace {

/// Answers one request, and then closes the connection without having said that it would.
void answer_once(const os::Descriptor& listener) {
  constexpr int kPatienceMs = 30'000;
  pollfd awaited{*listener, POLLIN, 0};
  if (poll(&awaited, 1, kPatienceMs) <= 0) return;
  const os::Descriptor connection(::accept(*listener, nullptr, nullptr));
  for (char byte = 0; byte != '}' && recv(*connection, &byte, 1, 0) == 1;) continue;
  constexpr std::string_view kResponse = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
  send(*connection, kResponse.data(), kResponse.size(), MSG_NOSIGNAL);
}

TEST(EtcdApi, AMemberThatClosedAnIdleConnectionStillAnswers) {
  const auto listener = os::listen_on({"127.0.0.1", 0});
  ASSERT_TRUE(listener);
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  ASSERT_EQ(getsockname(**listener, reinterpret_cast<sockaddr*>(&bound), &length), 0);
  const Member member{"etcd-1", {"127.0.0.1", static_cast<std::uint16_t>(ntohs(bound.sin_port) - 1)}};
  const Config config;
  EtcdApi api(config, {});
  for (int request = 0; request < 2; ++request) {
    const std::jthread server([&] { answer_once(*listener); });
    EXPECT_TRUE(api.hash_at(member, 1)) << request;
  }
}

}  // namespace
}  // namespace weir::launcher
