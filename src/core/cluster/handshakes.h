#pragma once

#include <map>
#include <string>
#include <vector>
#include "core/cluster/failure_detector.h"
#include "core/cluster/frame_proxy.h"

namespace weir {

/// Dials other brokers, exchanges greetings with them, and turns a connection into a link or refuses it. Peers owns it.
///
/// A handshake may take seconds on a long path, yet a dead peer must be detected within `heartbeat_timeout`. So a
/// handshake that goes unanswered for that long marks its peer as down, but stays open while newer ones are started. If
/// two brokers have several connections, the broker with the lower id chooses which becomes their link.
///
/// A path that loses only large packets, as with a wrong MTU, must count as broken. So within a site the first
/// heartbeat is padded, and then one every few seconds. After a short-lived link, on any path, there is no other until
/// a padded greeting has passed each way.
class Handshakes {
 public:
  using Greeting = link_messages::Greeting;

  Handshakes(Context& context, Network& network, LinkTable& links, PeerIdentities& identities, PeerGossip& gossip,
             FailureDetector& detector, FrameProxy& frame_proxy)
      : context_(context),
        network_(network),
        links_(links),
        identities_(identities),
        gossip_(gossip),
        detector_(detector),
        frame_proxy_(frame_proxy) {}

  void dial(PeerPath path);
  void on_greeting(ConnectionId connection, const Greeting& greeting, Bytes frame);
  /// A peer greets on an established link only to say why it is closing it.
  void on_greeting_on_link(ConnectionId connection, PeerPath path, const Greeting& greeting);
  void dismiss_if_replaced(PeerPath path);

  /// A sentence for each peer that has lately been refused because it has no version in common with this broker.
  std::vector<std::string> incompatible_peers() const;
  /// Whether a broker of another cluster has lately called or answered.
  bool has_met_another_cluster() const { return context_.clock.now < other_cluster_forgotten_at_; }

 private:
  /// The last refusal of a peer for its versions.
  struct Incompatible {
    wire::VersionRange versions;
    Instant refused_at, next_notice;
  };

  BrokerId next_proxy(BrokerId peer);
  void greet(ConnectionId connection, PeerPath path, BrokerId via, ProcessStart rivals_start = {}, Bytes padding = {});
  void continue_handshake(ConnectionId connection, PeerPath path, BrokerId via, Bytes padding);
  void start_proxying(ConnectionId connection, Greeting greeting, Bytes frame);
  void establish(ConnectionId connection, PeerPath path, const Greeting& greeting);
  bool accept_tenures(ConnectionId connection, PeerPath path, const Greeting& greeting);
  bool accept_starts(ConnectionId connection, PeerPath path, const Greeting& greeting);
  void refuse_other_cluster(ConnectionId connection, const Greeting& greeting);
  void refuse_incompatible(ConnectionId connection, const Greeting& greeting);

  Context& context_;
  Network& network_;
  LinkTable& links_;
  PeerIdentities& identities_;
  PeerGossip& gossip_;
  FailureDetector& detector_;
  FrameProxy& frame_proxy_;
  Instant next_other_cluster_notice_, other_cluster_forgotten_at_;
  std::map<BrokerId, Incompatible> incompatible_;
};

}  // namespace weir
