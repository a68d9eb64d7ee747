#pragma once

#include <memory>

#include "ports/directory_health.h"
#include "runtime/etcd/members.h"

namespace weir::etcd {

/// Adds what follows from the time that the member's certificate has left. Open connections go on working after it has
/// expired, so no request would show that.
void judge_certificate(DirectoryMember& member, std::chrono::seconds left);

/// One health check of every etcd member, for `weir status`. A member is healthy if it has a leader, raises no alarm,
/// and commits a transaction. It replies to that only after applying all earlier ones, so a lagging member fails too.
///
/// It runs on the HTTP client's thread, and its own requests and timers keep it alive.
class Inspection : public std::enable_shared_from_this<Inspection> {
 public:
  using Done = std::function<void(std::vector<DirectoryMember>)>;

  /// `key` is named in the transactions, which never change anything. `done` is called exactly once.
  Inspection(http::Client& http, const Members& members, std::string key, Done done);

  void start();

 private:
  struct Finding {
    std::string trouble = "does not answer";  ///< This is reported if the member sends nothing more.
    std::string warning;
    int failed_calls = 0;
    bool is_final = false;
  };

  void ask_all(int rounds_left);
  void ask_status(std::size_t member);
  void ask_for_quota(std::size_t member, std::uint64_t in_use);
  void ask_to_commit(std::size_t member);
  void conclude(std::size_t member, std::string trouble);

  http::Client& http_;
  const Members& members_;
  const std::string key_;
  const Done done_;
  std::vector<Finding> findings_;
};

}  // namespace weir::etcd
