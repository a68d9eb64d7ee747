#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/broker/caller.h"
#include "core/broker/clients/client_proxy.h"
#include "core/tenant/credential.h"

namespace weir {

/// The table of this broker's client connections. It knows who is on each, sends the frames that concern a whole
/// connection (Welcome, Heartbeat, and the Ended that closes it), and keeps each tenant's count of connections.
///
/// The FrontEnd owns it, and its other parts close connections only through it. A connection is accepted, then
/// admitted by welcome() or start_proxying(), and then closed. In a secure cluster every admitted one has an account.
class ConnectionTable {
 public:
  /// Who a client has shown itself to be. It is empty in a cluster without security.
  struct Identity {
    Account* account = nullptr;
    std::string credential_hash;
  };
  struct Client {
    Identity identity;  ///< Empty until it is admitted.
    bool is_admitted = false, has_published = false;
    /// Its frames are copied to and from another broker. It has no channels here, and gets no frames of our own.
    bool is_proxied = false;
    bool is_outside = false;                              ///< See address_for_client().
    bool skips_heartbeat = false;                         ///< At the next call of send_heartbeats().
    wire::VersionRange versions = wire::kClientVersions;  ///< Those that its Hello offered.
    std::uint32_t wanted_padding = 0;                     ///< For its first Welcome.
    /// Other brokers may have given away the same room in the quota at the same time. By then they will have said so.
    Instant quota_check_at = kNever;
    std::uint64_t quota_at_admission = 0;
  };
  using Table = boost::unordered_flat_map<ConnectionId, Client>;
  /// Called when a connection that was not proxied has closed, whichever side closed it. Its client `will_return` if
  /// this broker has told it to connect again.
  using OnClosed = std::function<void(ConnectionId, bool will_return)>;

  ConnectionTable(Context& context, Network& network, OnClosed on_closed);

  void on_accepted(ConnectionId connection) { clients_[connection] = {}; }
  /// This broker must speak at least one of the versions that it offers.
  void note_hello(ConnectionId connection, const wire::Hello& hello) {
    Client& client = clients_.at(connection);
    client.versions = hello.versions();
    client.is_outside =
        !hello.dialled.empty() && hello.dialled != context_.cluster.membership[context_.cluster.self].client_address;
    client.wanted_padding = std::min(hello.wanted_padding, wire::kMaxWelcomePadding);
  }
  void on_closed(ConnectionId connection, bool will_return = false);

  /// Admits a client that this broker will serve itself.
  void welcome(ConnectionId connection, Identity identity);
  /// Admits a client that wants to reach `target` through this broker, or rejects it if the proxy has no room.
  void start_proxying(ConnectionId connection, Identity identity, BrokerId target, Bytes credential);

  /// A tenant's publishers are read apart from its subscribers, so that events do not wait behind their requests.
  void note_publishing(ConnectionId connection);

  /// Tells the client why, and closes the connection. This invalidates iterators and pointers into the table.
  void close(ConnectionId connection, const Error& why);
  /// Only those that have been admitted.
  void close_all(const Error& why);
  /// The same, with a notice for operators, for a client whose credential or quota does not allow the connection.
  void reject(ConnectionId connection, const Error& why);
  /// The same, with a notice for operators, for a client that has broken the protocol.
  void close_for_protocol_error(ConnectionId connection, std::string_view why);

  /// Closes new connections that have turned out to exceed their tenant's quota. Call it at each housekeeping.
  void close_those_beyond_quota();

  /// Sends Welcome again if this broker's neighbours have changed. A long-lived connection could otherwise outlast
  /// every broker that its client knows of.
  void announce_new_neighbours();
  /// Call it at each housekeeping. A client then hears something at least once in two heartbeat intervals.
  void send_heartbeats(const std::function<bool(ConnectionId)>& was_recently_written);

  /// Returns null if the connection has closed.
  const Client* find(ConnectionId connection) const {
    const auto found = clients_.find(connection);
    return found == clients_.end() ? nullptr : &found->second;
  }
  /// For these the connection must be open. There is no account in a cluster without security.
  Caller caller_of(ConnectionId connection) const {
    return {account_of(connection), credential_id(clients_.at(connection).identity.credential_hash),
            scope_of(connection), clients_.at(connection).is_outside};
  }
  const SessionScope& scope_of(ConnectionId connection) const;
  std::string address_for(ConnectionId connection, BrokerId broker) const {
    return address_for_client(context_.cluster.membership[broker], clients_.at(connection).is_outside);
  }
  Account* account_of(ConnectionId connection) const { return clients_.at(connection).identity.account; }
  const Table& all() const { return clients_; }
  /// The memory that the connection's unsent output and partly received input take, on both sides if it is proxied.
  std::size_t buffered_bytes(ConnectionId connection) const;
  /// The memory that those bytes take.
  std::size_t bytes_held(ConnectionId connection) const;

  ClientProxy& proxy() { return proxy_; }
  const ClientProxy& proxy() const { return proxy_; }

 private:
  Client& admit(ConnectionId connection, Identity identity);
  void send_welcome(ConnectionId connection);

  Context& context_;
  Network& network_;
  const OnClosed on_closed_;
  Table clients_;
  std::map<const Account*, InputGroup> input_groups_;  ///< Each tenant has an even one, and the next.
  ClientProxy proxy_;
  std::vector<std::string> neighbours_;    ///< Those that clients outside were last told of, and then those inside.
  std::uint64_t neighbours_revision_ = 0;  ///< The revision of the membership that they were last compared with.
  Instant heartbeats_sent_at_;
};

}  // namespace weir
