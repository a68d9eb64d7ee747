#pragma once

#include <memory>
#include <optional>

#include "base/shortage.h"
#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/log/local_log.h"
#include "core/log/segment_cleaner.h"
#include "core/log/shrink_detector.h"
#include "core/log/state_machine.h"

namespace weir {

/// What a log needs from the broker that holds it.
struct LogServices {
  Context& context;
  Peers& peers;
  Placements& placements;
  Journal& journal;
};

/// A chain and its machine, kept in step with each other.
class Copy {
 public:
  Copy(LogServices& host, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> machine);

  LogServices& host() const { return host_; }
  LogId id() const { return id_; }
  LocalLog& local_log() const { return *local_log_; }
  /// A snapshot from another holder replaces the machine, so only a primary's roles may keep this.
  StateMachine& state_machine() const { return *machine_; }

  void append(Offset offset, Bytes body);
  /// Takes the next whole parts of another holder's snapshot. The copy stays as it is until that is installed.
  void receive_snapshot(Bytes parts);
  /// Jumps to `offset`, with the state that has been received. If none has been, that is the state of a new log.
  void install_snapshot(Offset offset);
  void abandon_incoming_snapshot();
  void discard();
  /// The newest entry that is on this disk.
  Offset flushed() const { return flushed_; }
  /// Whether a restart would find no hole below the head.
  bool is_complete_on_disk() const { return complete_at_ && *complete_at_ <= host_.journal.flushed(); }
  /// How far this broker needs the log trimmed. Only a stream has one, since a session group keeps no history.
  const Shortage& shortage() const { return shortage_; }
  void work();

 private:
  bool wants_snapshot();
  void compact();
  void add_to_draft(Bytes parts);
  void assess_shortage();

  LogServices& host_;
  const LogId id_;
  const std::unique_ptr<LocalLog> local_log_;
  std::unique_ptr<StateMachine> machine_;
  /// A snapshot in the making. A large state cannot be written out in one turn.
  struct Draft {
    Buffer bytes;  ///< Not yet in the journal.
    StateMachine::Cursor cursor;
    Instant next_part;
    bool is_whole = false;  ///< It lacks only its end.
  };
  /// The chain has room for one draft, so at most one of these two is there.
  std::optional<Draft> draft_;
  std::unique_ptr<StateMachine> incoming_;  ///< What has been received so far of another holder's snapshot.
  Offset flushed_;
  std::optional<Journal::Mark> complete_at_;
  std::deque<std::pair<Offset, Journal::Mark>> unflushed_;
  Shortage shortage_;
  std::uint64_t assessed_ = 0;  ///< The number of the assessment that it was worked out from.
  SegmentCleaner cleaner_{host_.context, host_.journal, *local_log_};
  ShrinkDetector shrink_detector_{host_.context.settings.watermark_interval};
};

}  // namespace weir
