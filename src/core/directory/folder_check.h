#pragma once

#include "core/directory/broker_lifetime.h"
#include "core/directory/local_copy.h"

namespace weir::directory {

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
