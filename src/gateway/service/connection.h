#pragma once

#include "gateway/service/shared_state.h"
#include "gateway/stomp/protocol_handler.h"
#include "runtime/tls/stream.h"

namespace weir::gateway {

/// One STOMP client's connection. It does the I/O for a ProtocolHandler, creates its native clients, and charges the
/// tenant for the time, memory and descriptors that they use. The gateway's loop owns it.
class Connection final : public client::Reactor::Actor,
                         private client::Reactor::Supervisor,
                         private stomp::Environment,
                         private ChargedConnection {
 public:
  struct Owner {
    /// Must arrange for on_auth_result() to be called, unless the connection has been destroyed by then.
    std::function<void(const std::string& credential)> authenticate;
    /// Must arrange for `done` to be called, on the same condition.
    std::function<void(const stomp::Environment::OnRank& done)> issue_rank;
    /// Must arrange for the connection to be destroyed.
    std::function<void()> on_over;
  };

  Connection(SharedState& shared, accept::BySource::Id id, accept::AcceptedConnection& accepted, Instant now,
             Owner owner);
  ~Connection() override;

  void on_auth_result(const Error& result);
  /// Ends the connection, because its credential is no longer valid.
  void on_revoked(const Error& why) { protocol_.refuse(why); }

 private:
  Instant turn(Instant now, int readable_fd) override;
  void read(Instant now);
  ssize_t receive(Buffer& into);
  ssize_t send(Buffer& from);
  bool write();
  bool has_to_write();
  Instant track_delivery(Instant now);
  void end_output_once_sent();
  bool linger(Instant now);
  void watch(std::uint32_t events);

  TimeShare& time_share() { return tenant_ ? tenant_->time : shared_.unauthenticated_time; }
  // These are for its native clients' turns as well as its own.
  bool may_run(Actor& actor) override { return time_share().may_run(actor); }
  void on_ran(Duration taken) override;
  Error join_tenant();
  Error check_room(std::size_t descriptors, std::size_t kept_bytes);
  void charge();

  void authenticate(const std::string& credential, std::function<void(const Error&)> done) override;
  void issue_rank(OnRank done) override { owner_.issue_rank(done); }
  Result<std::unique_ptr<stomp::NativeClient>> dial(ClientOptions options) override;
  std::string make_connection_id() override;
  bool reads_json_bodies() const override { return shared_.options.reads_json_bodies; }
  void wake() override { shared_.reactor->wake(*this); }
  bool has_unread_input() const override;
  Error check_room_to_keep(std::size_t bytes) override { return check_room(0, bytes); }
  bool are_buffers_full() const override { return tenant_ && tenant_->are_buffers_full(); }
  bool has_ample_buffers() const override {
    return tenant_ && shared_.tenants.has_buffers_to_spare(*tenant_, tenant_->usage.buffered_bytes);
  }
  void shed(const Error& why) override;
  std::string borrow_name() override;
  void return_name(std::string name) override { tenant_->spare_names.push_back(std::move(name)); }
  stomp::SendOrder& send_order() override { return tenant_->send_order; }
  stomp::AdoptedSends::Table& adopters() override { return tenant_->adopters; }
  void on_sends_given_up(std::size_t count) override;
  void count(stomp::Counter counter) override;

  SharedState& shared_;
  const accept::BySource::Id id_;
  const accept::Source source_;
  os::Descriptor socket_;
  std::unique_ptr<tls::Stream> tls_;
  const Owner owner_;

  TenantState* tenant_ = nullptr;  ///< Null until the client has authenticated.
  std::string claimed_tenant_;     ///< Empty without security.
  std::function<void(const Error&)> on_auth_result_;
  std::uint64_t unauthenticated_bytes_ = 0, native_clients_ = 0;

  std::uint32_t watched_ = 0;
  bool is_input_ended_ = false, is_output_ended_ = false, is_shed_ = false;
  Instant due_ = kNever, close_at_ = kNever, over_at_ = kNever;
  /// Bytes given to the socket, and those of them that the client's TCP has acknowledged.
  std::uint64_t socket_bytes_ = 0, acknowledged_bytes_ = 0;
  /// When the client last acknowledged some, or we began to wait for that. It is kNever while nobody asks.
  Instant acknowledged_at_ = kNever;
  Instant heard_at_;  ///< When the client last sent something.
  stomp::ProtocolHandler protocol_;
};

}  // namespace weir::gateway
