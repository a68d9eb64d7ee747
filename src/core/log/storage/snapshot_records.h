#pragma once

#include <vector>

#include "core/log/journal/journal.h"

namespace weir {

/// The journal's records of one log's snapshot, and of the draft of its next. A LocalLog owns it. A snapshot is one
/// record, or a draft's parts and then its end.
class SnapshotRecords {
 public:
  SnapshotRecords(Journal& journal, LogId log) : journal_(journal), log_(log) {}

  Offset offset() const { return offset_; }
  std::size_t bytes() const { return bytes_; }
  const std::vector<Location>& records() const { return records_; }
  /// Throws DiskError if it cannot.
  std::string read() const;
  /// Releases the snapshot, and takes those records for the one as of `offset`.
  void replace(Offset offset, std::vector<Location> records);
  /// Releases the snapshot, and leaves the draft.
  void release();
  /// Gives up both.
  void discard();

  const std::vector<Location>& draft() const { return draft_; }
  void add_to_draft(Location record) { draft_.push_back(record); }
  /// The body of a draft's end record: where the draft begins and how many parts it has. No other draft has the same.
  std::string draft_identity() const;
  /// Whether so much of the draft is waiting in memory for the disk that the next part should wait.
  bool is_draft_backed_up() const;
  std::vector<Location> take_draft() { return std::exchange(draft_, {}); }
  void abandon_draft();

 private:
  void release_records();
  void set_size(Offset offset, std::size_t bytes);

  Journal& journal_;
  const LogId log_;
  Offset offset_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Location> records_, draft_;
};

}  // namespace weir
