#pragma once

#include "tools/etcd_launcher/etcd_api.h"

namespace weir::launcher {

/// etcd reads the authority only when it starts, so a member must start again once that has changed. Members take
/// turns, by a key in etcd, so that a majority keeps serving. The watchdog owns it.
class AuthorityWatch {
 public:
  /// Make it before the certificates can be renewed. `config` names the copies that etcd is given.
  explicit AuthorityWatch(const Config& config);

  /// Returns whether the member must start again now.
  bool needs_restart(EtcdApi& api);

 private:
  std::string read_authority() const;

  const Config& config_;
  const std::string in_use_;
  tls::Context as_in_use_;
  Instant waits_until_ = kNever;
  bool may_have_the_turn_ = true;  ///< It may have been taken before this member started.
};

}  // namespace weir::launcher
