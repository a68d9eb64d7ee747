#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

namespace weir::sim {

/// The reports of all brokers at one time, put together. Cluster::report() makes one.
struct ClusterReport {
  /// One broker's copy of one log.
  struct Copy {
    std::string broker, role, partner;
    std::uint64_t epoch = 0;
    bool complete = false, in_sync = false;
    std::uint64_t entries_kept = 0, snapshot_bytes = 0;
    std::uint64_t head = 0, trimmed = 0;
  };

  std::map<std::string, std::vector<Copy>> logs;  ///< By name.
  std::vector<std::string> unready;               ///< Brokers that should be serving, and do not say that they are.
  std::set<std::string> draining;
  std::set<std::string> full;      ///< Brokers whose disks are nearly full.
  std::set<std::string> learners;  ///< Brokers that some other is preparing to hold a log.
  std::set<std::uint64_t> membership_revisions;
  std::vector<std::string> warnings;
  /// The host of each broker that is not gone. This comes from the simulator, not from the reports.
  std::map<std::string, std::string> host_of;   ///< The site instead, if copies are kept in two.
  std::map<std::string, std::uint64_t> totals;  ///< The sum of each counter and gauge.
  std::size_t expected_logs = 0;
  std::uint64_t largest_directory_copy = 0;  ///< In bytes. The journal compacts it as it does a log.
  /// The brokers that are waiting for etcd to be rebuilt, each with the generation that it has left.
  std::map<std::string, std::uint64_t> rebuilding;
  /// The same, for those that ask an operator to order a rebuild because too few witnesses answer.
  std::map<std::string, std::uint64_t> short_of_witnesses;
  bool has_unsealed_witness = false;  ///< Enough would answer, if one of them had not lost its disk.

  void add(const std::string& broker, std::string_view json_report);

  /// The holder of that role in the newest epoch, or null.
  const Copy* find(const std::string& log, std::string_view role) const;
  std::size_t roles_of(std::string_view broker) const;
  /// Whether every broker that could replace the log's backup is nearly full. One on the primary's host could do so
  /// only if there is none elsewhere.
  bool has_no_room_for(const std::string& log) const;
  /// The most that the snapshots of session groups take on any broker that is nearly full.
  std::uint64_t most_session_bytes_on_a_full_broker() const;

  /// Empty once `weir drain` would say that the broker may be stopped.
  std::string why_not_drained(const std::string& broker) const;
  /// Empty if the cluster is fully replicated: every broker is ready and every log has two complete copies, so that any
  /// one broker may be lost.
  std::string why_not_replicated() const;
  /// Whether the brokers that may take roles are on two hosts or more, so that copies can be kept apart.
  bool has_several_hosts() const;
  /// Empty unless some log has both copies on one host.
  std::string why_not_apart() const;
};

}  // namespace weir::sim
