#pragma once

#include "runtime/etcd/members.h"

namespace weir::etcd {

/// Sends one transaction to etcd, even if some member is dead, frozen or partitioned. It resends only on evidence that
/// the transaction was lost, because resending on a timer makes a busy etcd collapse (journal/etcd.md).
///
/// The evidence comes from a probe: a linearizable read, sent to every member once the transaction is late. Such a read
/// waits for all writes accepted before it. So a member that answers a probe while the transaction is still unanswered
/// has most likely never received it, and has also shown that it works.
///
/// It runs on the HTTP client's thread, and its own requests and timers keep it alive.
class TransactionSender : public std::enable_shared_from_this<TransactionSender> {
 public:
  /// Returns whether the response settles the transaction, in which case sending stops.
  using HandleResponse = std::function<bool(std::size_t member, int status, std::string_view response)>;
  /// Returns the body of the first request, or of a later one.
  using MakeRequest = std::function<std::string(bool is_resent)>;

  TransactionSender(http::Client& http, Members& members, MakeRequest make_request, HandleResponse handle_response)
      : http_(http),
        members_(members),
        make_request_(std::move(make_request)),
        handle_response_(std::move(handle_response)) {}

  void send(std::size_t member);
  void stop();

 private:
  void probe_all();
  void probe(std::size_t member);
  /// Runs `step` after a delay, unless sending has stopped or another attempt has been made by then.
  void later(Duration delay, std::function<void()> step);
  void cancel_probes();

  http::Client& http_;
  Members& members_;
  const MakeRequest make_request_;
  const HandleResponse handle_response_;
  std::vector<http::Client::Cancel> attempts_, probes_;
  bool stopped_ = false;
};

}  // namespace weir::etcd
