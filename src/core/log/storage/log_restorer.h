#pragma once

#include <vector>

#include "core/log/journal/journal.h"

namespace weir {

class LocalLog;

/// Rebuilds a LocalLog from the records that the journal finds at start, and decides what to believe of those that a
/// power cut, damage or an abandoned recovery has left. That LocalLog owns it, and lets it change its parts.
class LogRestorer {
 public:
  LogRestorer(Journal& journal, LocalLog& log) : journal_(journal), log_(log) {}

  // These four are as in LocalLog.
  void restore(const Record& record, Location location);
  void finish();
  bool note_remains(const Remains& remains);
  void note_ruin(Location at);

  /// What was found. See LocalLog.
  struct Findings {
    Offset spoiled = 0, last_remains = 0, saved_and_applied = 0;
    bool ends_in_ruin = false;
  };
  const Findings& findings() const { return findings_; }
  void note_going_on() { findings_.ends_in_ruin = false; }
  void forget_findings() {
    findings_ = {};
    gaps_.clear();
    last_entry_ = {};
  }

 private:
  /// A snapshot from another holder that lacks some of the unsaved entries which came with it.
  struct DoubtfulSnapshot {
    Offset offset = 0, saved = 0, head_before = 0;
    std::vector<Location> records;
  };

  /// A part of the journal in which the log's entries up to `missing` must have been written, but were not found.
  struct Gap {
    Journal::Mark from = 0, to = 0;
    Offset missing = 0;
  };
  struct LastEntry {
    Offset offset = 0;
    Journal::Mark end = 0;
  };

  void note_entry(const Record& record, Location location);
  const Gap* gap_around(Location at) const;
  void restore_draft(const Record& record, Location location);
  void adopt_snapshot(Offset offset, std::vector<Location> records);
  bool has_overtaken_an_entry(const Record& end, Location location) const;
  void settle_doubt();
  void drop_doubtful_snapshot();
  void forget_abandoned_recovery(const Record& next);
  void supersede_placeholders(const Record& next);

  Journal& journal_;
  LocalLog& log_;
  Findings findings_;
  std::vector<Gap> gaps_;  ///< In the order of the journal.
  LastEntry last_entry_;
  Offset head_of_draft_ = 0;                 ///< What the head was when the draft's latest part was written.
  bool does_draft_follow_recovery_ = false;  ///< It began on a copy that had just been given up.
  DoubtfulSnapshot doubtful_;
};

}  // namespace weir
