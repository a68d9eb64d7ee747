#pragma once

#include "core/log/journal/journal.h"

namespace weir {

/// Reads the journal back from the device while the broker runs, and tells the Journal of each segment that is damaged
/// or gone. Without it nothing would ever read a backup's files, and a ruined copy would be found only when it was
/// needed. The Broker owns it, and calls work() in every turn. It never waits for the disk.
class Scrubber {
 public:
  Scrubber(Context& context, Disk& disk, Journal& journal) : context_(context), disk_(disk), journal_(journal) {}

  void work();

 private:
  enum class Awaited { nothing, listing, piece };

  bool begin_inspection();
  void check_listing(const Disk::Inspection& inspection);
  void check_piece(const Disk::Inspection& inspection);

  Context& context_;
  Disk& disk_;
  Journal& journal_;
  Awaited awaited_ = Awaited::nothing;

  Instant next_listing_;
  Journal::Mark flushed_before_listing_ = 0;

  // A pass reads all that was on disk when it began.
  Instant next_piece_;
  Journal::Mark checked_ = 0, end_of_pass_ = 0;
  Location extent_;                      ///< The awaited piece is the start of this.
  std::uint64_t piece_bytes_ = 0;        ///< How much was asked for.
  std::uint64_t next_record_bytes_ = 0;  ///< The size of the record that the last piece cut short.
  int failures_ = 0;                     ///< Of reads, since one last succeeded.
};

}  // namespace weir
