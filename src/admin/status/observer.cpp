#include "admin/status/observer.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <numeric>
#include <thread>

#include "admin/status/fields.h"
#include "base/time.h"
#include "protocol/order_lifetime.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

/// This is well inside the usual limit of 1,024 open files.
constexpr std::size_t kMaxConnections = 512;
constexpr Duration kRetryInterval = 100ms;

Error error_in(const json::value& error) {
  Error result{Code::unavailable, json::serialize(error)};
  const json::object* fields = error.if_object();
  if (!fields) return result;
  if (const json::value* message = fields->if_contains("message"); message && message->is_string()) {
    result.message = message->get_string();
  }
  const json::value* code = fields->if_contains("code");
  for (int number = 1; code && code->is_string() && name_of(Code(number)) != "unknown"; ++number) {
    if (code->get_string() == name_of(Code(number))) result.code = Code(number);
  }
  return result;
}

/// A broker that itself answers `unavailable` is waiting for etcd, which soon recovers from the loss of a member.
/// The wait for cut-off holders outlasts any order, so the caller must make a new one.
bool is_worth_repeating(const Result<std::string>& answer, Instant deadline) {
  if (!answer || Instant::clock::now() + kRetryInterval >= deadline) return false;
  const Reply reply = interpret(answer);
  return !reply && reply.error().code == Code::unavailable && reply.error().message != kHoldersMayBeCutOff;
}

}  // namespace

Reply interpret(const Result<std::string>& reply) {
  if (!reply) return reply.error();
  json::error_code status;
  json::value parsed = json::parse(*reply, status);
  if (status || !parsed.is_object()) return Error{Code::protocol_error, "the reply is not a JSON object"};
  if (const json::value* error = parsed.get_object().if_contains("error")) return error_in(*error);
  return parsed;
}

Reply ask(ClientOptions cluster, const json::value& question, Timeout timeout) {
  return Conversation(std::move(cluster)).ask(question, timeout);
}

Reply Conversation::ask(const json::value& question, Timeout timeout) {
  const Instant deadline = Instant::clock::now() + timeout;
  if (!client_) client_.emplace(loop_, cluster_);
  Result<std::string> answer = client_->ask(json::serialize(question), timeout);
  while (is_worth_repeating(answer, deadline)) {
    const auto left = std::chrono::ceil<Timeout>(deadline - Instant::clock::now() - kRetryInterval);
    std::this_thread::sleep_for(kRetryInterval);
    std::rotate(cluster_.servers.begin(), cluster_.servers.begin() + 1, cluster_.servers.end());
    Result<std::string> next = client_.emplace(loop_, cluster_).ask(json::serialize(question), left);
    // If no broker answers this time, the last answer still says best what is wrong.
    if (next || next.error().code != Code::unavailable) answer = std::move(next);
  }
  return interpret(answer);
}

Health check_cluster(const ClientOptions& cluster, Timeout timeout, std::string_view may_be_down) {
  Observer observer(cluster, timeout);
  if (const Error error = observer.refresh_membership(); error.code != Code::ok) return Health::from_membership(error);
  Health first = observer.poll(timeout / 7);

  const auto is_down = [&](const BrokerHealth& broker) {
    return !broker.retired && !broker.up && broker.name != may_be_down;
  };
  const auto needs_time = [](const BrokerHealth& broker) { return flag(broker.report, "check_unfinished"); };
  if (std::ranges::any_of(first.brokers, is_down)) return first;  // Waiting could not make it healthy.
  if (first.has_outdated_membership())
    return observer.refresh_membership().code == Code::ok ? observer.poll(timeout * 5 / 7) : first;
  return std::ranges::any_of(first.brokers, needs_time) ? observer.wait_longer(timeout * 5 / 7) : first;
}

void Observer::ask_for_membership() {
  if (awaits_membership_) return;
  awaits_membership_ = true;
  if (!any_) {
    ClientOptions options = cluster_;
    for (const BrokerHealth& broker : membership_.brokers) options.servers.push_back(broker.client);
    any_.emplace(loop_, std::move(options));
  }
  const bool is_fresh = std::exchange(wants_fresh_membership_, false);
  // A fresh one gets twice as long, because the broker must in turn ask etcd, which may be far away.
  any_->ask(json::serialize(json::object{{"op", "membership"}, {"cached", !is_fresh}}),
            is_fresh ? 2 * timeout_ : timeout_,
            [this](Result<std::string> reply) { new_membership_ = interpret(reply); });
}

Error Observer::take_membership() {
  awaits_membership_ = false;
  const Reply reply = *std::exchange(new_membership_, std::nullopt);
  Health fresh = Health::from_membership(reply);
  if (fresh.brokers.size() != membership_.brokers.size()) any_.reset();
  if (!reply) return reply.error();
  if (fresh.brokers.empty()) return {Code::protocol_error, "it names no brokers or no logs"};
  membership_ = std::move(fresh);
  return {};
}

Error Observer::refresh_membership() {
  ask_for_membership();
  while (!new_membership_) loop_.poll(timeout_);
  return take_membership();
}

Error Observer::read_membership_from_etcd(Timeout patience) {
  new_membership_ = admin::ask(cluster_, json::object{{"op", "membership"}}, patience);
  return take_membership();
}

Error Observer::read_brokers() {
  new_membership_ = admin::ask(cluster_, json::object{{"op", "brokers"}}, timeout_);
  return take_membership();
}

Health Observer::poll(Timeout check) {
  if (new_membership_) take_membership();
  if (has_polled_) ask_for_membership();
  has_polled_ = true;
  return gather_reports(check, /*same_check=*/false);
}

Health Observer::gather_reports(Timeout check, bool same_check) {
  Health health = membership_;
  const auto check_ms = std::chrono::ceil<std::chrono::milliseconds>(check).count();
  ask_all(json::object{{"op", "report"}, {"check_ms", check_ms}, {"same_check", same_check}},
          [&](std::size_t index, const Reply& reply) { health.brokers[index].take_report(reply); });
  health.judge();
  wants_fresh_membership_ = health.has_outdated_membership();
  return health;
}

/// Chooses brokers to proxy for this one: those that follow it in the membership, which are mostly in its site.
std::vector<std::string> Observer::proxies_for(const BrokerHealth& broker) const {
  constexpr std::size_t kMaxProxies = 4;
  const std::vector<BrokerHealth>& all = membership_.brokers;
  const std::size_t index = std::ranges::find(all, broker.client, &BrokerHealth::client) - all.begin();
  std::vector<std::string> addresses;
  for (std::size_t step = 1; step < all.size() && addresses.size() < kMaxProxies; ++step) {
    const BrokerHealth& other = all[(index + step) % all.size()];
    if (!other.retired) addresses.push_back(other.client);
  }
  return addresses;
}

Client& Observer::client_for(const BrokerHealth& broker) {
  if (const auto found = clients_.find(broker.client); found != clients_.end()) return found->second;
  ClientOptions options = cluster_;
  options.servers = {broker.client};
  if (paths_ == Paths::any) options.forwarders = proxies_for(broker);
  return clients_.try_emplace(broker.client, loop_, std::move(options)).first->second;
}

Reply Observer::ask(const BrokerHealth& broker, const json::value& question) {
  return interpret(client_for(broker).ask(json::serialize(question), timeout_));
}

Reply Observer::ask_patiently(const BrokerHealth& broker, const json::value& question) {
  for (const Instant deadline = Instant::clock::now() + timeout_;; std::this_thread::sleep_for(kRetryInterval)) {
    const Result<std::string> answer = client_for(broker).ask(json::serialize(question), timeout_);
    if (!is_worth_repeating(answer, deadline)) return interpret(answer);
  }
}

void Observer::ask_all(const json::value& question, const std::function<void(std::size_t, const Reply&)>& on_reply,
                       Timeout max_wait) {
  const std::string written = json::serialize(question);
  const bool keeps_connections = membership_.brokers.size() <= kMaxConnections;
  const Instant deadline = Instant::clock::now() + max_wait;
  std::vector<std::size_t> to_ask(membership_.brokers.size());
  std::iota(to_ask.begin(), to_ask.end(), 0);
  while (!to_ask.empty()) {
    std::size_t unanswered = 0;
    for (const std::size_t index : std::exchange(to_ask, {})) {
      const BrokerHealth& broker = membership_.brokers[index];
      if (broker.retired && (broker.stopped || !asks_retired_)) continue;
      while (unanswered == kMaxConnections) loop_.poll(timeout_);
      ++unanswered;
      client_for(broker).ask(written, timeout_, [&, index](Result<std::string> answer) {
        if (is_worth_repeating(answer, deadline))
          to_ask.push_back(index);
        else
          on_reply(index, interpret(answer));
        --unanswered;
        if (!keeps_connections) clients_.erase(broker.client);
      });
    }
    while (unanswered > 0) loop_.poll(timeout_);
    if (!to_ask.empty()) std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace weir::admin
