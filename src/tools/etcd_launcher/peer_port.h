#pragma once

// Closes the peer ports of an etcd that began without certificates, one member at a time and with no loss of data.
//
// A member waits until all are serving with certificates, and those with earlier names have had their turn. It marks
// its data, starts again with TLS on its peer port, and then has etcd list that port as HTTPS. In between it takes part
// through the calls that it makes itself. The mark goes with the data, so a member that rejoins takes another turn.

#include "tools/etcd_launcher/etcd_api.h"

namespace weir::launcher {

bool is_peer_port_marked_closed(const Config& config);

/// The watchdog owns it.
class PeerPortCloser {
 public:
  /// Takes the next step, if it is this member's turn. Returns whether the member must start again.
  bool needs_restart(EtcdApi& api, const Config& config);

 private:
  bool is_done_ = false;
};

}  // namespace weir::launcher
