#pragma once

#include <map>

#include "base/ids.h"

namespace weir {

/// For each session group, the latest placement revision under which a primary is known to have begun to lead it. Every
/// primary that began earlier is deposed. PeerGossip owns it, and has every link carry it ahead of the next frame, so
/// no broker hears of what followed a takeover without hearing of the takeover. See TakeoverFencing.
///
/// It is in memory only. Streams keep it in their logs. It holds revisions, because epochs start again if etcd is lost.
class Takeovers {
 public:
  /// Counts the changes to the table. A reader keeps the last that it has seen.
  using Generation = std::uint64_t;

  /// Does nothing if a takeover as late is known already.
  void note(LogId group, std::uint64_t revision) {
    if (revision <= revision_of(group)) return;
    rows_[group] = {revision, ++generation_};
  }
  /// Zero if no takeover is known.
  std::uint64_t revision_of(LogId group) const {
    const auto found = rows_.find(group);
    return found == rows_.end() ? 0 : found->second.revision;
  }
  Generation generation() const { return generation_; }
  /// Calls `visit(group, revision)` for each row that has changed after `seen`, which it then advances.
  template <class Visit>
  void read_since(Generation& seen, const Visit& visit) const {
    if (seen == generation_) return;
    for (const auto& [group, row] : rows_)
      if (row.changed_in > seen) visit(group, row.revision);
    seen = generation_;
  }

 private:
  struct Row {
    std::uint64_t revision;
    Generation changed_in;
  };

  std::map<LogId, Row> rows_;
  Generation generation_ = 0;
};

}  // namespace weir
