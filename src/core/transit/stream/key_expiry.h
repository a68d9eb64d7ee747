#pragma once

#include "core/transit/stream/entry_builder.h"

namespace weir {

/// Deletes the last values that are older than their name's time to live, or whose name is deleted. The StreamWriter
/// owns it.
///
/// It logs each as a `replaced` value that no event precedes, so subscriptions that ask for leaves are told, and no
/// other hears anything. A leave needs an ID between those of the name's events, so the name's later requests get a
/// higher `id_base`. tests/model/expiry.pml checks that, and journal/sequence-epochs.md has the alternatives.
class KeyExpiry {
 public:
  KeyExpiry(Context& context, Replica& replica, PublisherChannels& channels, EntryBuilder& entry)
      : context_(context), replica_(replica), channels_(channels), entry_(entry) {}

  /// Call it only while the log takes entries.
  void work();

 private:
  /// Of one name's values. A walk through them all begins only when the oldest can have expired.
  struct Walk {
    std::string next_key;
    bool is_under_way = false;
    wire::EventTime oldest = 0;  ///< No value that it has passed, or that has come since, is older.
    Instant rests_until;
    std::size_t visited = 0;
  };

  void begin_walks(wire::EventTime now);
  /// Returns whether it has reached the end.
  bool advance(const std::string& name, Walk& walk, wire::EventTime now);

  Context& context_;
  Replica& replica_;
  PublisherChannels& channels_;
  EntryBuilder& entry_;
  const PublisherTable& table_ = static_cast<const PublisherTable&>(replica_.state_machine());
  std::map<std::string, Walk, std::less<>> walks_;
  std::deque<std::string> under_way_;  ///< They take turns.
  Instant next_step_;
};

}  // namespace weir
