#pragma once

#include <cstdint>
#include <set>

namespace weir::etcd {

/// Counts the moments at which etcd may have lost writes without this process noticing. Members owns it.
///
/// etcd loses confirmed writes only through an election in which a restarted member votes. The election changes the
/// Raft term, but a restored cluster can reach the old term again. So the count also rises with the first answer after
/// a member that was answering has failed, as a restarted one does, and with the first answer from another member.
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
