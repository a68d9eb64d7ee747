#pragma once

#include <deque>

#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// One connection of a client that writes its frames by hand, as a hostile tenant would, and keeps those that it gets.
/// It confirms every checkpoint at once, unless it is told not to.
class RawConnection final : public Process {
 public:
  /// If `forward_to` is given, the broker at `address` is asked to forward the connection there.
  RawConnection(SimNetwork& network, Host& host, std::string_view address, std::string_view credential,
                std::string_view forward_to = {});

  template <class Message>
  void send(const Message& message) {
    wire::write(output(connection_), message);
    wake();
  }
  /// Confirms no checkpoint until it is told to go on.
  void withhold_confirmations() { is_withholding_ = true; }
  void resume_confirmations();
  /// Sends all but the last byte of a frame of that size.
  void send_unfinished_frame(std::uint32_t size);
  wire::Channel new_channel() { return ++last_channel_; }

  /// Every frame but heartbeats, byte for byte.
  const std::vector<std::string>& frames() const { return frames_; }
  /// The frames of one type, decoded.
  template <class Message>
  std::vector<Message> received() const {
    std::vector<Message> messages;
    for (const std::string& frame : frames_)
      wire::dispatch<Message>(frame, [&](const Message& message) { messages.push_back(message); });
    return messages;
  }
  /// How far the channel's requests have succeeded.
  std::uint64_t answered(wire::Channel channel) const;

 private:
  void begin_turn(Instant) override {}
  Instant end_turn() override { return kNever; }
  void on_frame(ConnectionId, Bytes frame) override;
  void on_closed(ConnectionId) override {}
  void on_killed() override {}

  ConnectionId connection_;
  wire::Channel last_channel_ = 0;
  std::vector<std::string> frames_;
  bool is_withholding_ = false;
};

/// An open publisher or session.
struct RawChannel {
  RawConnection* connection = nullptr;
  wire::Channel number = 0;
  std::uint64_t requests = 0;

  /// Neither waits for the answer. A subscription's id is the number of its request.
  void subscribe(std::string_view selector);
  void publish(const std::vector<Event>& events);
  bool is_answered() const { return connection->answered(number) == requests; }
};

/// Three brokers with tenants, in a world of their own, so that a test can run several and compare them.
/// A tenant's credential and pseudonyms depend only on its name.
class SecureCluster {
 public:
  explicit SecureCluster(Settings settings = {}, std::uint32_t streams = 1, SimWorkers::Conditions workers = {});

  World& world() { return world_; }
  Cluster& cluster() { return *cluster_; }

  /// `terms` are fields of the JSON request, each with a comma in front. The tenant may publish and subscribe.
  void add_tenant(const std::string& tenant, const std::string& terms = {});
  void set_terms(const std::string& tenant, const std::string& terms);
  RawConnection& connect(const std::string& tenant, std::string_view broker = "a1", std::string_view forward_to = {});
  /// Waits until the channel is open. If it is redirected, that is on a new connection.
  RawChannel open(const std::string& tenant, RawConnection& connection, wire::Role role, std::string_view name,
                  std::string_view advertisement = {}, std::string_view sequence = {});
  /// The same for any Open, whose channel and claim are filled in.
  RawChannel open(const std::string& tenant, RawConnection& connection, wire::Open request);
  /// The frames of all the tenant's connections, one connection after another.
  std::vector<std::string> transcript_of(const std::string& tenant) const;

  /// Throws if half a minute is not enough.
  void until(const std::function<bool()>& happens, std::string_view what);

 private:
  void command(const std::string& json);

  World world_{1};
  std::optional<Cluster> cluster_;
  std::deque<RawConnection> connections_;
  std::multimap<std::string, const RawConnection*> connections_by_tenant_;
};

}  // namespace weir::sim
