#include "runtime/etcd/transactions.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <future>

#include "runtime/http/base64.h"
#include "runtime/http/server.h"

namespace weir::etcd {
namespace {

struct Response {
  int status;
  std::string body;
};

const Response kNoSpace{429, R"({"message": "etcdserver: mvcc: database space exceeded"})"};
const Response kNoLeader{503, ""};
/// The writer's own key shows that another copy of the transaction has been applied.
const Response kAppliedAlready{
    200, R"({"header": {"revision": "5"}, "responses": [{"response_range": {"kvs": [{"mod_revision": "5"}]}}]})"};

Response to_one_swap(bool succeeds) {
  return {200, fmt::format(R"({{"header": {{"revision": "6"}}, "succeeded": true, "responses": [
      {{"response_txn": {{"succeeded": {}, "responses": [
        {{"response_range": {{"kvs": [{{"mod_revision": "5", "value": "{}"}}]}}}}]}}}},
      {{}}, {{}}, {{"response_range": {{}}}}]}})",
                           succeeds, http::to_base64("written"))};
}

/// Sends so many swaps in one batch to a member that gives these responses in turn, and then repeats the last.
std::vector<Store::Answer> answers_to_swaps(std::size_t swaps, const std::vector<Response>& responses) {
  std::atomic<std::size_t> next = 0;
  http::Server member([&](const http::Server::Request& request, const http::Server::Respond& respond) {
    if (request.path != "/v3/kv/txn") return respond({200, R"({"header": {"revision": "1"}, "leader": "7"})"});
    const Response& response = responses[std::min(next++, responses.size() - 1)];
    respond({response.status, response.body});
  });
  auto socket = os::listen_on({"127.0.0.1", 0});
  const std::vector addresses{os::local_address(*socket)};
  std::vector<accept::Listener> listeners;
  listeners.push_back(member.listener(std::move(*socket), {}));
  accept::Metrics metrics;
  const accept::Acceptor acceptor(std::move(listeners), {.capacity = [] { return std::size_t{128}; }}, metrics);

  http::Client client;
  Members members(
      client, addresses, [](auto, auto) {}, [] {});
  members.pace = 10s;  // Nothing is sent again merely because it is late.
  Writer writer{"/test/", 1};
  std::vector<Store::Answer> answers;
  std::promise<void> has_all;
  Transactions transactions(client, members, writer, [&](const auto&, const std::vector<Store::Answer>& some) {
    answers.insert(answers.end(), some.begin(), some.end());
    if (answers.size() == swaps) has_all.set_value();
  });
  client.run([&] {
    for (std::size_t n = 0; n < swaps; ++n)
      transactions.add({.key = std::to_string(n), .is_swap = true, .bytes = "written"});
  });
  has_all.get_future().wait();
  client.stop();
  return answers;
}

TEST(Transactions, SayThatASwapFailedIfItWasSentOnce) {
  const Store::Answer answer = answers_to_swaps(1, {to_one_swap(false)}).at(0);
  EXPECT_TRUE(answer.reached);
  EXPECT_FALSE(answer.swapped);
}

TEST(Transactions, DoNotSayThatASwapFailedWhichEtcdMayHaveAppliedThoughItHadNoSpace) {
  for (const Store::Answer& answer : answers_to_swaps(2, {kNoSpace, to_one_swap(false)})) EXPECT_FALSE(answer.reached);
}

TEST(Transactions, DoNotSayThatASwapFailedWhoseFirstCopyWasApplied) {
  EXPECT_FALSE(answers_to_swaps(1, {kNoLeader, kAppliedAlready, to_one_swap(false)}).at(0).reached);
}

TEST(Transactions, ReportASwapThatSucceedsAfterItsBatchWasRefused) {
  for (const Store::Answer& answer : answers_to_swaps(2, {kNoSpace, to_one_swap(true)})) EXPECT_TRUE(answer.swapped);
}

}  // namespace
}  // namespace weir::etcd
