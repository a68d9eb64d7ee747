#include "server/crash_reporter.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>

#include <utility>

namespace {
std::atomic<int> look_ups = 0;
}

/// Stands in for the C library's. The name server says once that "backup.test" is this machine, and then fails.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (!host || std::string_view(host) != "backup.test" || (hints->ai_flags & AI_NUMERICHOST))
    return real(host, port, hints, found);
  const int outcome = look_ups == 0 ? real("127.0.0.1", port, hints, found) : EAI_AGAIN;
  ++look_ups;
  return outcome;
}

namespace weir::server {
namespace {

TEST(CrashReporter, UsesAnEarlierAnswerIfTheNameServerFails) {
  look_ups = 0;
  auto listener = os::listen_on({"127.0.0.1", 0});
  ASSERT_TRUE(listener);
  sockaddr_in bound{};
  socklen_t length = sizeof bound;
  ASSERT_EQ(getsockname(**listener, reinterpret_cast<sockaddr*>(&bound), &length), 0);
  const std::string backup = "backup.test:" + std::to_string(ntohs(bound.sin_port));

  std::atomic<bool> is_in_a_filter = false;
  std::atomic<std::uint64_t> progress = 0;
  CrashReporter::Options options;
  options.suspect = [&](std::size_t) -> std::optional<Suspect> {
    if (!is_in_a_filter) return std::nullopt;
    Suspect suspect;
    suspect.failover_target_address = backup;
    return suspect;
  };
  options.progress = [&](std::size_t) { return progress.load(); };
  options.hang = 1h;
  options.likely_targets = {backup};
  const CrashReporter reporter(options);

  const Instant deadline = Instant::clock::now() + 60s;
  while (look_ups == 0 && Instant::clock::now() < deadline) std::this_thread::sleep_for(1ms);
  look_ups = 1;
  // This thread now spins, as in a filter that has stalled.
  is_in_a_filter = true;
  pollfd awaited{**listener, POLLIN, 0};
  while (poll(&awaited, 1, 0) <= 0 && Instant::clock::now() < deadline) continue;
  EXPECT_TRUE(awaited.revents & POLLIN);
  is_in_a_filter = false;
  *listener = os::Descriptor();
  ++progress;
}

}  // namespace
}  // namespace weir::server
