#pragma once

#include "core/cluster/placements.h"
#include "core/directory/broker_lifetime.h"
#include "core/directory/local_copy.h"

namespace weir::directory {

/// The placements of the streams that the local copy has, from the first on.
std::vector<Placement> known_streams(const LocalCopy& local);

/// The cluster has been restored if a stream has since started from an earlier placement than a broker knows, or has
/// started and that broker has never joined.
bool has_missed_a_restore(LogPosition known, bool is_member, const std::vector<Restart>& restarts);

/// A broker that has missed a rebuild may also have missed a restore, and its logs then have entries of a history that
/// the cluster has left. This finds that out before the broker uses the directory. EtcdState owns it.
class FolderCheck {
 public:
  FolderCheck(Store& store, LocalCopy& local, BrokerLifetime& lifetime)
      : store_(store), local_(local), lifetime_(lifetime) {}

  /// Call it before the local copy forgets its values.
  void note_what_is_known();
  /// Returns whether the broker may go on. If not, this asks etcd, and may stop the broker.
  bool has_passed(std::uint64_t generation);

 private:
  void check_stream(std::uint64_t generation, std::size_t stream, bool is_member);
  void read(std::uint64_t generation, const std::string& key, std::function<void(Bytes)> then);

  Store& store_;
  LocalCopy& local_;
  BrokerLifetime& lifetime_;
  bool is_reading_ = false;
};

}  // namespace weir::directory
