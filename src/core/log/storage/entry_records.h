#pragma once

#include <deque>

#include "core/log/journal/journal.h"
#include "core/log/storage/entry_index.h"

namespace weir {

/// Writes, reads and releases the journal's records of one log's entries, and keeps the newest bodies in memory. It
/// knows nothing of their order. A LocalLog owns it.
class EntryRecords {
 public:
  using Entry = EntryIndex::Entry;

  EntryRecords(Journal& journal, LogId log) : journal_(journal), log_(log) {}

  /// Of all entries that have not been released.
  std::uint64_t bytes() const { return bytes_; }
  Entry write(const Record& record);
  /// Counts an entry that the journal found at start.
  void note_found(const Entry& entry) { bytes_ += entry.location.length; }

  // These four are as in LocalLog.
  bool fetch(const Entry& entry) { return find_cached(entry.location) || journal_.fetch(entry.location); }
  std::optional<Bytes> try_body(const Entry& entry);
  Bytes body(const Entry& entry);
  void evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes, Offset saved);

  void release(const Entry& entry);
  /// Leaves the run empty.
  void release(EntryIndex& run);
  /// Gives up all entries, which must be those of `runs`.
  void discard(const std::vector<EntryIndex>& runs);

 private:
  /// The body of an entry, while that is recent or not yet on disk.
  struct Cached {
    Offset offset;
    Location location;
    std::string body;  ///< Emptied when the entry is released.
  };

  /// Null if that record's body has been evicted.
  Cached* find_cached(Location location);

  Journal& journal_;
  const LogId log_;
  std::uint64_t bytes_ = 0;
  std::deque<Cached> cache_;  ///< In the order of the journal.
  std::size_t cached_bytes_ = 0;
  std::string scratch_;
};

/// The body of a record, which may lie in `scratch`. Throws DiskError if it cannot be read.
Bytes read_or_throw(Journal& journal, Location location, std::string& scratch);

}  // namespace weir
