#pragma once

#include <deque>

#include "core/tenant/account.h"
#include "ports/directory.h"

namespace weir {

/// Limits the load that clients put on the directory (etcd), which all tenants share and which failover needs. Every
/// operation that a client can cause is either sent through here, or asks here first. The FrontEnd owns it.
///
/// - A tenant's operations are sent no faster than its quota allows. The rest wait in its queue.
/// - Tenants are served round-robin, so one tenant's backlog does not delay another's first operation.
/// - Only a few are in flight at once, so the queue inside etcd stays short for the brokers' own operations.
///
/// Wherever it takes an account, null stands for all the clients of a cluster without security, who have no quota.
class DirectoryLimiter {
 public:
  /// Enough to keep the etcd client's transactions full.
  static constexpr std::size_t kMostInFlight = 480;
  /// For each tenant that has a quota.
  static constexpr std::size_t kMostInFlightForATenant = 32;
  /// A tenant may use this much of its quota at once, which lets it open all its sessions together.
  static constexpr Duration kBurst = 20s;
  /// A tenant that has more waiting than its quota allows in this time is refused.
  static constexpr Duration kLongestBacklog = 60s;
  /// Once the directory has failed to answer, operations that have waited this long fail too, without being sent.
  static constexpr Duration kQueueTimeout = 5s;
  /// Reads for credentials that this broker does not know. No tenant is charged for them, because anybody can put any
  /// tenant's name into a credential.
  static constexpr std::uint64_t kCredentialChecksPerSecond = 10;

  struct Operation {
    std::string key;
    /// With a revision it is a swap that writes `bytes`, and otherwise a read.
    std::optional<Directory::Revision> expected;
    std::string bytes;
    /// False once the client has gone. An operation that is still waiting then fails without being sent.
    std::function<bool()> is_wanted;
    /// Called exactly once, and never from inside submit().
    Directory::Done done;
    /// A new publisher is bound where it first asks, and its stream's primary then reads and rewrites the binding.
    /// Those two count as one lookup, and against an allowance of their own, so that each name takes the quota only
    /// once.
    bool is_second_step = false;
  };

  /// `now` is the broker's clock.
  DirectoryLimiter(Directory& directory, Accounts& accounts, const Instant& now)
      : directory_(directory), accounts_(accounts), now_(now) {}

  /// Whether the tenant may ask for more, and if not, why.
  Error check_backlog(Account* account) const;
  void submit(Account* account, Operation operation);
  /// For an operation that cleans up after one which was charged. It is free and goes ahead of the tenant's other
  /// operations, so that a tenant cannot write keys faster than they are deleted. It is always wanted.
  void submit_cleanup(Account* account, Operation operation);
  /// The cleanup that deletes a key of the tenant's, if it still has that revision.
  void erase(Account* account, std::string key, Directory::Revision revision);

  void remember(const std::string& key, const Directory::Value& value) { directory_.remember(key, value); }
  Directory::Revision rebuilt_at() const { return directory_.rebuilt_at(); }
  /// See Directory::set_unreadable().
  void set_unreadable(const std::string& key, bool is_unreadable) { directory_.set_unreadable(key, is_unreadable); }

  /// These two are for optional reads that the caller makes itself. If they return true, they have charged for one.
  bool allow_placement_read(Account* account);
  bool allow_credential_check();

  /// Sends whatever may go now. Returns when it next has something to send, unless an answer comes first.
  Instant work();
  std::size_t waiting() const { return waiting_; }

 private:
  struct Waiting {
    Operation operation;
    Instant since;
  };
  struct Queue {
    Account* account = nullptr;
    std::deque<Operation> cleanups;
    std::deque<Waiting> requests;
    std::size_t in_flight = 0;
    bool is_in_rotation = false;

    bool empty() const { return cleanups.empty() && requests.empty(); }
  };

  Queue& queue_of(Account* account);
  void join_rotation(Queue& queue);
  bool has_slot(const Queue& queue) const;
  /// When the tenant's quota allows its next request.
  Instant next_request_at(const Queue& queue) const;
  void charge(Account* account, RateLimiter Account::*limiter, int parts_of_a_lookup = 1);
  void fail_abandoned_and_overdue(Queue& queue, bool directory_has_failed);
  bool send_next(Queue& queue);
  void send(Queue& queue, Operation operation);

  Directory& directory_;
  Accounts& accounts_;
  const Instant& now_;
  std::map<const Account*, Queue> queues_;
  std::deque<Queue*> rotation_;  ///< Those with something waiting. The first is served next.
  std::size_t in_flight_ = 0, waiting_ = 0;
  bool directory_has_failed_ = false;  ///< Since the last call of work().
  RateLimiter credential_checks_;
};

}  // namespace weir
