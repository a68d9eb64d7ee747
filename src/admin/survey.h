#pragma once

#include <map>
#include <optional>

#include "admin/health.h"
#include "weir/client.h"

namespace weir::admin {

inline constexpr Timeout kSurveyTimeout = std::chrono::seconds(2);

using Reply = Result<boost::json::value>;

/// Puts one question to the first of the servers that can be reached. A reply that holds an "error" becomes an Error.
Reply ask(const ClientOptions& cluster, const boost::json::value& question, Timeout timeout);

/// Gets the roster, fresh from etcd, through one of the servers, and then asks all its brokers at once for their
/// reports. Each question has `timeout`. Nothing is remembered between calls.
Health survey(const ClientOptions& cluster, Timeout timeout = kSurveyTimeout);

/// For asking a cluster again and again. It keeps its connections and the last roster, so that it goes on working
/// while etcd or the servers that it was given are down. Calls wait for their answers.
class Observer {
 public:
  Observer(ClientOptions cluster, Timeout timeout) : cluster_(std::move(cluster)), timeout_(timeout) {}

  /// Asks for the roster again. If there is no answer the last one stays, and this says why.
  Error refresh_roster();
  /// Its brokers have no reports.
  const Health& roster() const { return roster_; }

  /// Every broker's report, judged. Needs a roster. From the second call on, the roster is refreshed on the side,
  /// without waiting for it.
  Health look();

  Reply ask(const BrokerHealth& broker, const boost::json::value& question);
  /// Asks all brokers that are not retired, at once. `heard` is told where each is in the roster.
  void ask_all(const boost::json::value& question, const std::function<void(std::size_t, const Reply&)>& heard);

 private:
  Client& client_for(const BrokerHealth& broker);
  void ask_for_roster();
  Error take_roster();

  const ClientOptions cluster_;
  const Timeout timeout_;
  Health roster_;
  bool has_looked_ = false, awaits_roster_ = false;
  std::optional<Reply> new_roster_;
  Loop loop_;
  std::optional<Client> any_;
  std::map<std::string, Client> clients_;  ///< By address.
};

}  // namespace weir::admin
