#pragma once

#include <algorithm>

#include "core/log/journal/journal.h"

namespace weir {

/// How far one log is trimmed and saved, whether a recovery of it has been withdrawn, and the records that say so. A
/// LocalLog owns it, and documents the three marks.
class LogMarks {
 public:
  LogMarks(Journal& journal, LogId log) : journal_(journal), log_(log) {}

  Offset trimmed() const { return trimmed_; }
  Offset trimmed_on_disk() const { return trimmed_on_disk_; }
  Offset saved() const { return saved_; }
  Offset withdrawn() const { return withdrawn_; }
  Location trimmed_record() const { return trimmed_record_; }
  bool has_withdrawal_record() const { return withdrawal_record_.segment != 0; }

  void note_saved(Offset offset) { saved_ = std::max(saved_, offset); }
  void trim(Offset offset) {
    trimmed_ = std::max(trimmed_, offset);
    note_saved(offset);
  }
  /// Only for a restart that has read the mark of an abandoned recovery.
  void untrim_to(Offset offset) { trimmed_ = std::min(trimmed_, offset); }
  void set_withdrawn(Offset end) { withdrawn_ = end; }
  /// Says that some record has the present saved().
  void note_saved_in_journal() { saved_in_journal_ = saved_; }

  void write_trimmed() { adopt_trimmed_record(journal_.write({Record::Kind::trimmed, log_, trimmed_, 0, saved_})); }
  void write_saved() {
    if (std::exchange(saved_in_journal_, saved_) >= saved_) return;
    const Location record = journal_.write({Record::Kind::trimmed, log_, trimmed_on_disk_, 0, saved_});
    journal_.release(exchange_trimmed_record(record));
  }
  /// The location is empty if a snapshot has taken the record's place.
  void adopt_trimmed_record(Location location) {
    journal_.release(exchange_trimmed_record(location));
    trimmed_on_disk_ = trimmed_;
  }
  /// Releases nothing.
  Location exchange_trimmed_record(Location location) { return std::exchange(trimmed_record_, location); }

  Location write_withdrawal(Offset trimmed, Offset end) {
    return journal_.write({Record::Kind::trimmed, log_, trimmed, end, trimmed});
  }
  void adopt_withdrawal_record(Offset trimmed, Location location) {
    trim(trimmed);
    trimmed_on_disk_ = trimmed_;
    replace_withdrawal_record(location);
  }
  void replace_withdrawal_record(Location location) { journal_.release(std::exchange(withdrawal_record_, location)); }

  /// Returns all marks to zero, and keeps only the record of a withdrawal.
  void clear() {
    journal_.release(exchange_trimmed_record({}));
    trimmed_ = trimmed_on_disk_ = saved_ = saved_in_journal_ = withdrawn_ = 0;
  }
  void discard() {
    for (const Location record : {exchange_trimmed_record({}), std::exchange(withdrawal_record_, {})})
      if (record.segment) journal_.discard(record.segment, 1);
    clear();
  }

 private:
  Journal& journal_;
  const LogId log_;
  Offset trimmed_ = 0, trimmed_on_disk_ = 0, saved_ = 0, withdrawn_ = 0;
  Offset saved_in_journal_ = 0;  ///< Some record says that so much is saved.
  Location trimmed_record_;      ///< Needed until the next snapshot, which says the same.
  /// Needed until the next copy is complete. A restart would otherwise fill its hole with a withdrawn placeholder.
  Location withdrawal_record_;
};

}  // namespace weir
