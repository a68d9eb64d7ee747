#pragma once

#include "core/cluster/settings.h"
#include "core/log/journal/journal.h"

namespace weir {

/// Paces one task that copies old data into the journal. The task gives way to new entries, but may always have a few
/// chunks of its own unflushed, so it ends however busy the disk is.
class WriteAllowance {
 public:
  WriteAllowance(const Journal& journal, const Settings& settings) : journal_(journal), settings_(settings) {}

  /// Whether the task may write more. The journal counts as busy when it has more than `busy_bytes` unflushed.
  bool may_write(std::uint64_t busy_bytes) const {
    return journal_.unflushed_bytes() <= busy_bytes || own_unflushed_bytes() < few_chunks();
  }
  bool may_write() const { return may_write(few_chunks()); }
  /// Call it after the task has written.
  void on_written(std::uint64_t bytes) {
    bytes_ = own_unflushed_bytes() + bytes;
    last_write_ = journal_.written();
  }

 private:
  std::uint64_t few_chunks() const { return 8 * settings_[setting::chunk_bytes]; }
  /// It may count too much until the last write has been flushed.
  std::uint64_t own_unflushed_bytes() const { return last_write_ <= journal_.flushed() ? 0 : bytes_; }

  const Journal& journal_;
  const Settings& settings_;
  Journal::Mark last_write_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace weir
