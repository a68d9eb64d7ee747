#pragma once

#include "runtime/etcd/members.h"
#include "runtime/etcd/messages.h"

namespace weir::etcd {

/// Watches the keys under one prefix. Each start reads all the keys and then watches from that revision, so a lost
/// member, a compaction and an etcd that has lost writes need no special handling. EtcdStore owns it, and it runs on
/// the HTTP client's thread.
class Watch {
 public:
  Watch(http::Client& http, Members& members, std::string prefix, std::function<void(Changes)> report)
      : http_(http), members_(members), prefix_(std::move(prefix)), report_(std::move(report)) {}

  /// Starts, or starts again, on the current member.
  void start();

 private:
  void follow();
  bool take(std::optional<Changes> changes);
  void retry();

  http::Client& http_;
  Members& members_;
  std::string prefix_;
  std::function<void(Changes)> report_;
  Store::Revision seen_ = 0;
  std::size_t member_ = 0;
  std::uint64_t starts_ = 0;
  http::Client::Cancel cancel_ = [] {};
};

}  // namespace weir::etcd
