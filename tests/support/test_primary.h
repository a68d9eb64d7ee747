#pragma once

#include "base/check.h"
#include "core/transit/stream/publisher_table.h"
#include "tests/support/replica_group.h"

namespace weir {

/// A stream's primary and its backup, for unit tests of the roles that need a leading Replica. The group's third broker
/// is never started, so the log cannot move.
struct TestPrimary {
  /// Runs until the log has been founded and has settled.
  TestPrimary() {
    run_for(1s);
    WEIR_CHECK(primary.replica->can_append());
  }

  void run_for(Duration time) { group.run_for(time); }

  /// Passes each frame in the buffer that is one of those messages to `visit`, and empties the buffer.
  template <class... Messages, class Visit>
  static void read_all(Buffer& buffer, Visit&& visit) {
    Bytes frames = buffer.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<Messages...>(frame, visit);
    buffer.clear();
  }

  ReplicaGroup group{[] { return std::make_unique<PublisherTable>(); }};
  ReplicaGroup::Process& primary = start(group.holders()[0]);
  ReplicaGroup::Process& backup = start(group.holders()[1]);

 private:
  ReplicaGroup::Process& start(BrokerId broker) {
    group.start(broker);
    return group[broker];
  }
};

}  // namespace weir
