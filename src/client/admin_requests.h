#pragma once

#include <list>

#include "client/links.h"

namespace weir::client {

/// How a link was lost. A broker that has `refused` one has said why.
enum class Loss { failed, timed_out, refused };

/// The admin requests (wire::AdminRequest) that are waiting for replies. The Core owns it.
///
/// Some requests are about the broker that receives them, so they go only to the servers that the application gave,
/// never to learned ones. Some are commands that must not be carried out twice, so while several servers are being
/// dialled, a request goes only to the first that sends Welcome.
class AdminRequests {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  AdminRequests(Links& links, const AddressBook& book) : links_(links), book_(book) {}

  /// The `timeout` grows by a few round trips once a server has turned out to be far away.
  void add(std::string json, Duration timeout, Callback on_reply);
  void on_reply(const Link& link, const wire::Reply& reply);
  /// An error other than `unavailable` fails the link's requests.
  void on_link_lost(const Link& link, const Error& error, Loss how);

  /// Sends new requests, and fails those that have timed out or have no server left to try.
  void run(Instant now);
  Instant due(Instant now) const;

 private:
  struct Request {
    std::uint64_t id;
    std::string json;
    Duration timeout;
    Callback on_reply;
    std::optional<Instant> deadline;
    std::vector<Link*> links;  ///< Those that are being dialled for it, or the one on which it has been sent.
    bool is_sent = false;
    Duration round_trip{};  ///< The longest that its deadline allows for.
    std::size_t tries = 0, failed_servers = 0;
    Error failure;  ///< What the callback is given if no reply comes.
    bool was_refused = false;
  };

  void extend_deadline_for_round_trip(Request& request) const;
  void dial(Request& request, Instant now);
  void send(Request& request);
  bool has_failed(const Request& request, Instant now) const;
  void finish(std::list<Request>::iterator request, Result<std::string> outcome);

  Links& links_;
  const AddressBook& book_;
  std::list<Request> requests_;
  std::uint64_t last_id_ = 0;
};

}  // namespace weir::client
