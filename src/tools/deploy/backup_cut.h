#pragma once

#include "admin/status/observer.h"
#include "runtime/disk/label.h"
#include "tools/deploy/backup_manifest.h"

namespace weir::deploy {

/// What one broker's disk had at the moment of a backup.
struct BrokersCut {
  std::string address;  ///< It is empty for a retired broker, which has nothing that is needed.
  disk::Label label;
  Manifest manifest;  ///< It has no hashes yet.
};

/// Has every broker pause its disk at one moment, and keep what it had then for copying. See server::BackupSource. It
/// tries again a few times if some broker is too slow, and says why through `on_retry`.
Result<std::vector<BrokersCut>> cut_cluster(const ClientOptions& cluster,
                                            const std::function<void(const Error&)>& on_retry);

}  // namespace weir::deploy
