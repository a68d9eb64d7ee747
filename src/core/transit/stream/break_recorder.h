#pragma once

#include <map>

#include "core/log/replica.h"

namespace weir {

/// Takes the evidence that a stream has gone back, and adds the breaks that it shows to the stream's LogHistory. A
/// StreamSender owns it.
class BreakRecorder {
 public:
  BreakRecorder(Context& context, Replica& replica) : context_(context), replica_(replica) {}

  /// Somebody has had that position. Returns whether the log has it too, or has saved the break.
  bool note(LogPosition position);
  /// Another broker has had that offset. Its epoch was not used again, since that broker knew of it.
  void note_reader_at(Offset offset);
  /// Appends the breaks that could not be appended when they were found, and enters a new timeline.
  void work();

  /// Whether a break has been found just before that entry, and is not saved yet. Readers wait there meanwhile, since
  /// a primary that has been deposed lacks the later starts, and finds breaks that there are not.
  bool is_unsaved(Offset first) const;

 private:
  const LogHistory& history() const { return replica_.state_machine().history(); }
  void add(const LogStart& proved);
  void append(Bytes entry);

  Context& context_;
  Replica& replica_;
  std::map<Offset, LogStart> unrecorded_;  ///< By their first entries.
};

}  // namespace weir
