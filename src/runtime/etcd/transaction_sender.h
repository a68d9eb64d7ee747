#pragma once

#include "runtime/etcd/members.h"

namespace weir::etcd {

/// Gets one transaction to etcd, whichever member is dead, frozen or cut off, yet sends it again only on evidence that
/// it was lost: sending again on a timer makes a busy etcd collapse (journal/etcd.md).
///
/// The evidence is a linearizable read, sent to every member once the transaction is late. Such a read waits for all
/// writes accepted before it, so a member that answers one while the transaction is still unanswered has most likely
/// never heard of it, and has also shown that it works.
class TransactionSender : public std::enable_shared_from_this<TransactionSender> {
 public:
  /// Returns whether the response was good, which ends the delivery.
  using HandleResponse = std::function<bool(std::size_t member, std::string_view response)>;

  TransactionSender(http::Client& http, Members& members, std::string request, HandleResponse handle_response)
      : http_(http), members_(members), request_(std::move(request)), handle_response_(std::move(handle_response)) {}

  void send(std::size_t member);
  void stop();

 private:
  void probe_all();
  void probe(std::size_t member);
  /// Runs `step` after a delay, unless the delivery has ended or has been sent again by then.
  void later(Duration delay, std::function<void()> step);
  void cancel_probes();

  http::Client& http_;
  Members& members_;
  const std::string request_;
  const HandleResponse handle_response_;
  std::vector<http::Client::Cancel> attempts_, probes_;
  bool stopped_ = false;
};

}  // namespace weir::etcd
