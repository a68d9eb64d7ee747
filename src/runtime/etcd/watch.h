#pragma once

#include "runtime/etcd/members.h"
#include "runtime/etcd/messages.h"

namespace weir::etcd {

/// Watches the keys under some prefixes. Each start reads all the keys and then watches from that revision, so a lost
/// member, a compaction and an etcd that has lost writes need no special handling. EtcdStore owns it, and it runs on
/// the HTTP client's thread.
///
/// All prefixes share one request, because etcd takes time over every response for each request that it has open.
class Watch {
 public:
  /// It starts again unless etcd has by then confirmed that it watches every prefix.
  static constexpr Duration kConfirmationTimeout = 10s;
  /// etcd 3.4 may drop a slow watcher's events at a compaction, and not say so. So this often, the keys that have
  /// changed are read again.
  static constexpr Duration kRereadInterval = 20s;

  Watch(http::Client& http, Members& members) : http_(http), members_(members) {}

  void add(std::string prefix, std::function<void(Changes)> report);
  void remove(const std::string& prefix);
  /// Starts, or starts again, on the current member.
  void start();

 private:
  void follow();
  void read_again_later(Store::Revision complete_through);
  bool take(std::optional<Changes> changes);
  void retry();

  http::Client& http_;
  Members& members_;
  std::vector<std::string> prefixes_;
  std::vector<std::function<void(Changes)>> reports_;  ///< One for each prefix.
  Store::Revision seen_ = 0;
  std::size_t member_ = 0, unconfirmed_ = 0;
  std::uint64_t starts_ = 0;
  http::Client::Cancel cancel_ = [] {};
};

}  // namespace weir::etcd
