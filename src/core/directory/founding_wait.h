#pragma once

#include "core/directory/etcd_state.h"

namespace weir::directory {

/// What a broker does until an operator has founded its cluster. founding.h has the operator's side. The Guard owns it.
class FoundingWait {
 public:
  static constexpr const char* kNoCluster =
      "etcd holds no cluster, and this broker's disk is empty. If the cluster is new, found it with weir init --plan "
      "DIR; if not, start a broker that has its data";

  FoundingWait(Context& context, Store& store, const LocalCopy& local, BrokerLifetime& lifetime, EtcdState& etcd)
      : context_(context), store_(store), local_(local), lifetime_(lifetime), etcd_(etcd) {}

  /// Says whether etcd had no root when it was last read, while this broker knew of no cluster.
  void set_founding(bool is_founding) { is_founding_ = is_founding; }
  bool awaits_founding() const { return is_founding_ && !local_.header().has_cluster; }
  /// `poll` is the number of the present poll.
  void record_empty_disk(std::uint64_t poll);

 private:
  void excuse_from_rebuild();

  Context& context_;
  Store& store_;
  const LocalCopy& local_;
  BrokerLifetime& lifetime_;
  EtcdState& etcd_;
  bool is_founding_ = false, has_reported_no_cluster_ = false;
  std::uint64_t empty_disk_poll_ = 0;  ///< The poll during which the empty disk was last recorded in etcd, or is being.
  Instant looked_for_rebuild_at_ = context_.clock.started;
};

}  // namespace weir::directory
