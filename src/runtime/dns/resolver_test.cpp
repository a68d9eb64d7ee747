#include "runtime/dns/resolver.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

namespace {
bool name_server_answers = true;
}

/// Stands in for the C library's. The host "both.test" has this machine's two loopback addresses.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(host) != "both.test" || (hints->ai_flags & AI_NUMERICHOST))
    return real(host, port, hints, found);
  return name_server_answers ? real(nullptr, "1", hints, found) : EAI_AGAIN;
}

namespace weir::dns {
namespace {

using testing::ElementsAre;

/// The test runs each look-up itself.
class Resolving : public testing::Test {
 protected:
  Resolving() { name_server_answers = true; }

  void ask() {
    resolver->resolve("both.test", [this](const std::string& address) { answers.push_back(address); });
  }
  void run_look_ups() {
    for (const auto& run : std::exchange(look_ups, {})) run();
  }

  std::vector<std::function<void()>> look_ups;
  std::vector<std::string> answers;
  std::optional<Resolver> resolver{
      Resolver::Options{.refresh = 0s, .start_thread = [this](auto run) { look_ups.push_back(std::move(run)); }}};
};

TEST_F(Resolving, OneLookUpAnswersAllWhoWaitWithIPv4First) {
  EXPECT_EQ(resolver->known("::1"), "::1");
  EXPECT_EQ(resolver->known("both.test"), "");
  ask();
  ask();
  EXPECT_EQ(look_ups.size(), 1u);
  run_look_ups();
  EXPECT_THAT(answers, ElementsAre("127.0.0.1", "127.0.0.1"));
}

TEST_F(Resolving, AnAddressOutlastsTheNameServer) {
  ask();
  run_look_ups();
  name_server_answers = false;
  EXPECT_EQ(resolver->known("both.test"), "127.0.0.1");
  EXPECT_EQ(look_ups.size(), 1u);
  run_look_ups();
  EXPECT_EQ(resolver->known("both.test"), "127.0.0.1");
}

TEST_F(Resolving, OnlyTheFirstFailureAtAnAddressMovesTheNameOn) {
  ask();
  run_look_ups();
  resolver->pass_over("both.test", "127.0.0.1");
  resolver->pass_over("both.test", "127.0.0.1");
  EXPECT_EQ(resolver->known("both.test"), "::1");
  run_look_ups();
  EXPECT_EQ(resolver->known("both.test"), "::1");
}

TEST_F(Resolving, NobodyIsAnsweredOnceItIsGone) {
  ask();
  resolver.reset();
  run_look_ups();
  EXPECT_THAT(answers, ElementsAre());
}

}  // namespace
}  // namespace weir::dns
