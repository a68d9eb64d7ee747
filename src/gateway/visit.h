#pragma once

#include "gateway/commons.h"
#include "stomp/conversation.h"
#include "tls/stream.h"

namespace weir::gateway {

/// Joins one conversation to its socket and to real native clients.
class Visit final : public client::Reactor::Actor, private stomp::Host {
 public:
  /// `on_over` must see to it that the visit is destroyed.
  Visit(Commons& commons, os::Descriptor socket, Instant now, std::function<void(Visit&)> on_over);
  ~Visit() override;

 private:
  Instant turn(Instant now, int readable_fd) override;
  void read(Instant now);
  ssize_t receive(Buffer& into);
  ssize_t send(Buffer& from);
  bool write();
  bool has_to_write();
  bool linger(Instant now);
  void watch(std::uint32_t events);

  std::unique_ptr<stomp::Native> dial(ClientOptions options) override;
  void wake() override { commons_.reactor->wake(*this); }
  std::string borrow_name() override;
  void return_name(std::string name) override { commons_.names[firm_].spare.push_back(std::move(name)); }
  void count(stomp::Happening happening) override;

  Commons& commons_;
  os::Descriptor socket_;
  std::optional<tls::Stream> tls_;
  std::function<void(Visit&)> on_over_;
  std::string firm_;  ///< Empty without security. It has been proved by the time that names are borrowed.
  std::uint32_t watched_ = 0;
  bool is_drained_ = false, is_shut_ = false;
  Instant due_ = kNever, leave_at_ = kNever;
  stomp::Conversation conversation_;
};

}  // namespace weir::gateway
