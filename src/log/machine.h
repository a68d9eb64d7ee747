#pragma once

#include "base/buffer.h"
#include "base/position.h"

namespace weir {

/// What a log's entries add up to. Every copy applies each entry as it is appended, before it is committed.
class Machine {
 public:
  virtual ~Machine() = default;
  /// An empty snapshot is the state of a new log.
  virtual void reset(Bytes snapshot) = 0;
  virtual void apply(Position position, Bytes entry) = 0;
  virtual void write_snapshot(Buffer& out) const = 0;

  /// Adds the next small part of a snapshot to `out`, and returns true after the last. `cursor` starts at zero.
  /// The caller adds every entry that is applied meanwhile as well, so a machine that takes more than one part must be
  /// able to read those as part of a snapshot.
  virtual bool write_snapshot_part(Buffer& out, std::uint64_t& /*cursor*/) const { return write_snapshot(out), true; }
};

}  // namespace weir
