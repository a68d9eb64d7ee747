#pragma once

#include <map>
#include <optional>

#include "admin/status/health.h"
#include "weir/client.h"

namespace weir::admin {

/// This leaves time for a fence to reach a site that is a second away and to return, behind an earlier fence.
inline constexpr Timeout kCheckTimeout = std::chrono::seconds(7);

using Reply = Result<boost::json::value>;

/// A broker's answer as a JSON object, or the error that it holds.
Reply interpret(const Result<std::string>& reply);

/// Sends one request to the first server that can be reached. A reply that holds an "error" becomes an Error. While
/// that error is `unavailable`, the request is sent again, to each server in turn, until the time is up. A request must
/// therefore be idempotent.
Reply ask(ClientOptions cluster, const boost::json::value& question, Timeout timeout);

/// Sends requests as ask() does, but keeps its connection between them. They then reach one broker for as long as that
/// one answers, even behind a load balancer.
class Conversation {
 public:
  explicit Conversation(ClientOptions cluster) : cluster_(std::move(cluster)) {}
  Reply ask(const boost::json::value& question, Timeout timeout);

 private:
  ClientOptions cluster_;
  Loop loop_;
  std::optional<Client> client_;
};

/// Gets the membership from one of the servers, and then asks all its brokers at once to check their progress and
/// report. Each question has `timeout`. The checks are given a seventh of that. If some need longer, they are given
/// five sevenths more, unless a broker other than `may_be_down` is down, which settles the matter. Nothing is
/// remembered between calls. The checks read the membership afresh from etcd, so one that is out of date is noticed.
Health check_cluster(const ClientOptions& cluster, Timeout timeout = kCheckTimeout, std::string_view may_be_down = {});

/// A client for commands that ask a cluster repeatedly. It keeps its connections and the last membership, so it goes on
/// working while etcd or the servers that it was given are down. It belongs to one thread, and every call blocks.
class Observer {
 public:
  /// Whether a broker that keeps failing to answer is also tried through a few others.
  enum class Paths { direct, any };

  Observer(ClientOptions cluster, Timeout timeout, Paths paths = Paths::direct)
      : cluster_(std::move(cluster)), timeout_(timeout), paths_(paths) {}

  /// Asks for the membership again. If there is no answer the last one stays, and this says why.
  Error refresh_membership();
  /// The same, but the membership is read from etcd, for which it waits up to `patience`.
  Error read_membership_from_etcd(Timeout patience);
  /// Reads only the brokers' names and addresses, which needs no right.
  Error read_brokers();
  /// The last membership. Its brokers carry no reports.
  const Health& membership() const { return membership_; }

  /// Collects and judges every broker's report. The membership must have been fetched. From the second call on, it is
  /// refreshed in the background. Brokers wait up to `check` for their health checks before they report. If that is
  /// zero, they report only what earlier checks have found.
  Health poll(Timeout check = {});
  /// Asks for the reports again, and gives the checks that the last poll() began this much longer.
  Health wait_longer(Timeout check) { return gather_reports(check, /*same_check=*/true); }

  Reply ask(const BrokerHealth& broker, const boost::json::value& question);
  /// Asks again while the broker answers `unavailable`, as it does to a tenant that asks too often.
  Reply ask_patiently(const BrokerHealth& broker, const boost::json::value& question);
  /// From now on ask_all() also asks the retired brokers that have not been recorded as stopped.
  void include_retired() { asks_retired_ = true; }
  /// Asks all brokers that are not retired, at once. `on_reply` is told where each is in the membership.
  /// Those that answer `unavailable` are asked again, until `max_wait` is up.
  void ask_all(const boost::json::value& question, const std::function<void(std::size_t, const Reply&)>& on_reply,
               Timeout max_wait = {});

 private:
  Client& client_for(const BrokerHealth& broker);
  std::vector<std::string> proxies_for(const BrokerHealth& broker) const;
  Health gather_reports(Timeout check, bool same_check);
  void ask_for_membership();
  Error take_membership();

  const ClientOptions cluster_;
  const Timeout timeout_;
  const Paths paths_;
  Health membership_;
  bool wants_fresh_membership_ = false;  ///< Read it from etcd, and not from the server's cache.
  bool has_polled_ = false, awaits_membership_ = false;
  std::optional<Reply> new_membership_;
  Loop loop_;
  std::optional<Client> any_;
  std::map<std::string, Client> clients_;  ///< By address.
  bool asks_retired_ = false;
};

}  // namespace weir::admin
