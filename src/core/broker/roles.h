#pragma once

#include "core/broker/door.h"
#include "core/broker/health_check.h"
#include "core/broker/tally.h"
#include "core/directory/guard.h"
#include "core/transit/relay/relay.h"

namespace weir {

/// Everything that a broker does once it knows the roster, and the routing of peers' messages to it.
struct Roles {
  Roles(Host& host, Network& network, directory::Guard& directory, Membership& membership, Logs::Found found,
        Door::Ask ask, InspectDirectory inspect_directory);

  void on_peer_frame(Link from, Bytes frame);
  void work();

  Host& host;
  directory::Guard& directory;
  Switchboard board;
  std::map<std::uint32_t, Relay> relays;  ///< By tier.
  Edge edge;
  Logs logs;
  Door door;
  HealthCheck health_check;
  Tally tally{host.context, host.peers, host.placements};

 private:
  void attach(Link from, const flow::Attach& attach);
  void attach(Link from, const flow::Rerun& rerun);
  template <class Message>
  void pass_to_parent(Link from, const Message& message);
};

}  // namespace weir
