#pragma once

#include "core/broker/client_proxy.h"
#include "core/broker/logs.h"
#include "core/broker/name_bindings.h"
#include "core/tenant/directory_limiter.h"
#include "core/tenant/tenant_registry.h"

namespace weir {

/// Where clients come in. It checks what they send, finds the log that each name is tied to, and either hands the
/// channel to the role that leads that log here, or says where to go.
class FrontEnd {
 public:
  using Ask = std::function<void(std::string_view json, std::function<void(std::string)> reply)>;

  FrontEnd(Host& host, Network& network, Directory& directory, Logs& logs, Edge& edge, Ask ask);

  void on_accepted(ConnectionId connection) { visitors_[connection] = {}; }
  void on_frame(ConnectionId connection, Bytes frame);
  void on_closed(ConnectionId connection);
  void work();
  std::size_t connections() const { return visitors_.size(); }
  std::size_t lookups_waiting() const { return limiter_.waiting(); }
  const ClientProxy& proxy() const { return proxy_; }
  /// Null in a cluster without security.
  TenantRegistry* tenants() { return tenants_ ? &*tenants_ : nullptr; }

  /// Cuts the binding of a session that has been deleted, unless the name has been claimed again since.
  void unbind(const std::string& name, std::uint64_t revision);

 private:
  struct Visitor {
    bool has_greeted = false;
    bool skips_heartbeat = false;  ///< At the next housekeeping.
    wire::Channel last_channel = 0;
    LogId group = kNoLog;  ///< Its new sessions all go to one group, so that they also fail over together.
    std::set<wire::Channel> resolving;
    std::uint32_t questions = 0;
    Account* account = nullptr;  ///< Null in a cluster without security.
    std::string credential_hash;
    wire::VersionRange versions;  ///< Those that the client speaks. This broker speaks at least one of them.
    /// Set if it began with Forward. Then it has no channels here, and this broker says nothing of its own to it.
    /// It is this broker itself, which is refused, if the address was that of no other.
    BrokerId forward_to = kNoBroker;

    bool is_forwarded() const { return forward_to != kNoBroker; }
  };
  /// An Open that has outlived its frame.
  struct Request {
    ChannelKey channel_key;
    wire::Open open;
    std::string name, advertisement;
    Error no_room;  ///< Why no binding was offered for it, if none was.
    wire::Open get() const;
    std::size_t bytes() const;
  };
  /// How far a tenant has got in spreading its new names over this broker's logs. A client is told which log it has, so
  /// counters that tenants shared would tell each of them how many names the others were opening.
  struct RoundRobin {
    std::uint32_t streams = 0, groups = 0;
  };

  void on(ConnectionId connection, Visitor& visitor, const wire::Hello& hello);
  void on(ConnectionId connection, Visitor& visitor, const wire::Forward& forward);
  void on(ConnectionId connection, Visitor& visitor, const wire::Open& open);
  void on(ConnectionId connection, Visitor& visitor, const wire::Publish& publish);
  void on(ConnectionId connection, Visitor& visitor, const wire::Change& change);
  void on(ConnectionId connection, Visitor& visitor, const wire::Confirm& confirm);
  void on(ConnectionId connection, Visitor& visitor, const wire::Close& close);
  void on(ConnectionId connection, Visitor& visitor, const wire::Ask& ask);

  void welcome(ConnectionId connection, Visitor& visitor);
  void pass_on(ConnectionId connection, Visitor& visitor, Bytes credential);
  void name_new_neighbours();
  /// `open` has the name that the cluster uses.
  void place(ChannelKey channel_key, Visitor& visitor, const wire::Open& open);
  bool is_log_for(wire::Role role, LogId log) const;
  bool leads(LogId log) const;
  bool knows(LogId log, std::string_view name) const;
  LogId find_locally(const wire::Open& open) const;
  LogId choose_log(Visitor& visitor, wire::Role role);
  void resolve(Visitor& visitor, Request request);
  /// For a request that waits for the directory.
  std::function<bool()> is_still_resolving(ChannelKey channel_key) const;
  void rewrite_binding(Visitor& visitor, const Request& request, LogId log, const Directory::Value& binding,
                       bool predates_loss);
  void on_binding(const Request& request, const Directory::Answer& answer, bool is_fresh);
  void admit(ChannelKey channel_key, const wire::Open& open, LogId log, Edge::NameBinding binding);
  void admit_newcomer(ChannelKey channel_key, const wire::Open& open, LogId log, Edge::NameBinding binding);
  void redirect(ChannelKey channel_key, LogId log);
  void refuse(ChannelKey channel_key, const Error& why);
  void expel(ConnectionId connection, std::string_view why);
  void hang_up(ConnectionId connection, const Error& why);

  // front_end_tenants.cpp
  void identify(ConnectionId connection, Visitor& visitor, std::string_view credential);
  void let_in(ConnectionId connection, Visitor& visitor, Account& account, std::string_view credential);
  void turn_away(ConnectionId connection, const Error& why);
  void on_tenant_changed(const Account& account, const Tenant& before);
  static Result<std::string> name_for(const Account& account, const wire::Open& open);

  // front_end_limits.cpp
  /// `log` is where the new name would live.
  Error check_room_for_name(Account* account, wire::Role role, LogId log);
  Error check_room_for_binding(Account* account, wire::Role role, LogId log);
  bool may_reopen(Account* account, const wire::Open& open);
  void count_publishers(Account& account);
  void recount_if_changed();
  void cut_hoarders();
  void cut_vanished_clients();

  // front_end_shedding.cpp
  bool is_memory_check_due() const;
  void check_memory();
  std::size_t buffered_bytes(ConnectionId connection) const;
  void shed_tenants();
  /// Whether the connection's tenant is unloaded, and so may open no session. If so, the connection has been closed.
  bool keeps_out(ConnectionId connection);

  Context& context_;
  const Journal& journal_;
  const Peers& peers_;
  Placements& placements_;
  Network& network_;
  Directory& directory_;
  DirectoryLimiter limiter_;  ///< All that clients cause reaches the directory through this.
  Logs& logs_;
  Edge& edge_;
  const Ask ask_;
  std::optional<TenantRegistry> tenants_;
  boost::unordered_flat_map<ConnectionId, Visitor> visitors_;
  ClientProxy proxy_{context_, network_, [this](ConnectionId caller) { visitors_.erase(caller); }};
  std::vector<BrokerId> neighbours_ = context_.cluster.layout.neighbours(context_.cluster.self);
  std::uint64_t neighbours_revision_ = 0;
  Instant next_search_for_vanished_;
  std::map<const Account*, RoundRobin> round_robins_;
  std::uint64_t bytes_loaded_at_reading_ = 0;
  std::uint64_t logs_when_counted_ = 0;  ///< A hash of how far they had got.
};

}  // namespace weir
