#pragma once

#include <functional>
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
  using Version = std::uint64_t;

  /// Does nothing if a takeover as late is known already.
  void note(LogId group, std::uint64_t revision) {
    if (revision <= revision_of(group)) return;
    rows_[group] = {revision, ++version_};
    on_change(group);
  }
  /// Zero if no takeover is known.
  std::uint64_t revision_of(LogId group) const {
    const auto found = rows_.find(group);
    return found == rows_.end() ? 0 : found->second.revision;
  }
  Version version() const { return version_; }
  /// Calls `visit(group, revision)` for each row that has changed after `seen`, which it then advances.
  template <class Visit>
  void read_since(Version& seen, const Visit& visit) const {
    if (seen == version_) return;
    for (const auto& [group, row] : rows_)
      if (row.changed_in > seen) visit(group, row.revision);
    seen = version_;
  }

  /// Called before the frame that follows the news is read.
  std::function<void(LogId group)> on_change = [](LogId) {};

 private:
  struct Row {
    std::uint64_t revision;
    Version changed_in;
  };

  std::map<LogId, Row> rows_;
  Version version_ = 0;
};

}  // namespace weir
