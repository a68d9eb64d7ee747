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
};

}  // namespace weir
