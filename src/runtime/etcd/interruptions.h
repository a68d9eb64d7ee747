#pragma once

#include <cstdint>
#include <set>

namespace weir::etcd {

/// Counts the moments at which etcd may have gone back in time without this process being able to tell.
///
/// etcd loses confirmed writes only through an election in which a restarted member votes. The election changes the
/// Raft term, but a restored cluster can arrive at the old term again. So it also counts when a request fails at a
/// member that was answering, as one on a connection to a dead process does, and when a member answers that was not.
class Interruptions {
 public:
  void note_failure(std::size_t member) {
    if (answering_.contains(member)) answering_.clear();
  }

  /// Returns the count to report with this answer.
  std::uint64_t note_answer(std::size_t member, std::uint64_t term) {
    if (term != term_) answering_.clear();
    term_ = term;
    if (answering_.insert(member).second) ++count_;
    return count_;
  }

 private:
  std::set<std::size_t> answering_;  ///< The members that have answered since the last failure or election.
  std::uint64_t term_ = 0, count_ = 0;
};

}  // namespace weir::etcd
