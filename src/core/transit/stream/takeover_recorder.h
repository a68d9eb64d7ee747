#pragma once

#include "core/cluster/takeovers.h"
#include "core/log/replica.h"
#include "core/transit/stream/publisher_table.h"

namespace weir {

/// Keeps the same takeovers in a stream's log as in this broker's table, so that any later primary of the stream tells
/// its children of them. A StreamSender owns it, and creates it before it sends anything. See TakeoverFencing.
class TakeoverRecorder {
 public:
  TakeoverRecorder(Takeovers& takeovers, Replica& replica, const PublisherTable& table)
      : takeovers_(takeovers), replica_(replica), table_(table), last_note_(replica.local_log().head()) {
    for (const auto& [group, revision] : table_.takeovers()) takeovers_.note(group, revision);
  }

  /// Appends what the log lacks, and returns whether it did. It does so on an exhausted disk too, or nobody could
  /// delete the session that has filled it.
  bool record() {
    if (!replica_.can_append()) return false;
    std::vector<PublisherTable::Takeover> notes;
    takeovers_.read_since(recorded_, [&](LogId group, std::uint64_t revision) {
      const auto logged = table_.takeovers().find(group);
      if (logged == table_.takeovers().end() || logged->second < revision) notes.push_back({group, revision});
    });
    if (notes.empty()) return false;
    replica_.append(PublisherTable::entry_for(notes));
    last_note_ = replica_.local_log().head();
    return true;
  }

  /// No fence may be answered until this holds. The table will not do instead, since it shows unsaved notes too.
  bool are_all_saved() const {
    return recorded_ == takeovers_.generation() && replica_.local_log().saved() >= last_note_;
  }

 private:
  Takeovers& takeovers_;
  Replica& replica_;
  const PublisherTable& table_;
  Takeovers::Generation recorded_ = 0;
  Offset last_note_;  ///< No takeover is logged after this.
};

}  // namespace weir
