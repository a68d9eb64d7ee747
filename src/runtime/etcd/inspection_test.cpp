// States that a real etcd member cannot be put in at will. tests/end_to_end/status_test.py has the others.

#include "runtime/etcd/inspection.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "runtime/http/server.h"

namespace weir::etcd {
namespace {

/// Inspects one member that has a leader, and leaves its first `ignored` transactions unanswered.
std::string trouble_with_a_member_that_ignores(int ignored) {
  Result<os::Descriptor> listener = os::listen_on({"127.0.0.1", 0});
  if (!listener) return listener.error().message;
  const os::Address address = os::local_address(*listener);
  std::atomic<int> transactions = 0;
  http::Server member([&](http::Server::Request request, http::Server::Respond respond) {
    if (request.path == "/v3/maintenance/status") return respond({200, R"({"leader":"7"})"});
    if (++transactions > ignored) respond({200, "{}"});
  });
  std::vector<accept::Listener> listeners;
  listeners.push_back(member.listener(std::move(*listener), {}));
  accept::Metrics metrics;
  const accept::Acceptor acceptor(std::move(listeners), {.capacity = [] { return 100; }}, metrics);

  http::Client http;
  const Members members(http, {address}, {}, {});
  std::promise<std::string> trouble;
  std::future<std::string> outcome = trouble.get_future();
  http.run([&] {
    const auto done = [&](std::vector<DirectoryMember> found) { trouble.set_value(found.at(0).trouble); };
    std::make_shared<Inspection>(http, members, "/test/key", done)->start();
  });
  const std::string found = outcome.get();
  http.stop();
  return found;
}

TEST(Inspection, FaultsAMemberThatAnswersButCommitsNothing) {
  EXPECT_THAT(trouble_with_a_member_that_ignores(1000), testing::HasSubstr("commits nothing"));
}

TEST(Inspection, ForgivesATransactionThatWasLostInAnElection) { EXPECT_EQ(trouble_with_a_member_that_ignores(1), ""); }

TEST(Inspection, WarnsOfACertificateForAMonthAndThenFaultsTheMember) {
  const auto judged = [](std::chrono::seconds left) {
    DirectoryMember member;
    judge_certificate(member, left);
    return std::pair(!member.warning.empty(), !member.trouble.empty());
  };
  EXPECT_EQ(judged(std::chrono::days(31)), std::pair(false, false));
  EXPECT_EQ(judged(std::chrono::days(29)), std::pair(true, false));
  EXPECT_EQ(judged(-1s), std::pair(false, true));
}

}  // namespace
}  // namespace weir::etcd
