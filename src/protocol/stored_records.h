#pragma once

// Reading what a broker's journal holds. Damage never gets this far, because the journal drops whatever fails its
// checksum and the broker fetches that again. A record that passes its checksum and still cannot be read was written
// by another version of Weir. Skipping it could lose acknowledged data, so the broker stops instead. What a peer sends
// is checked before it is stored, so a malformed message costs only the link.

#include <stdexcept>

#include "protocol/frame.h"

namespace weir {

/// The core throws only this and DiskError. It ends the turn at once, so that nothing which follows from a partly read
/// log is sent or stored. Whoever runs the Broker catches it, and must not call that Broker again. The core catches it
/// only while it reads a peer's snapshot, which goes into a separate state machine that can be thrown away.
class UnreadableRecord : public std::runtime_error {
 public:
  /// `which` names the record, as in "a note of type 40 in a session group's log".
  explicit UnreadableRecord(const std::string& which)
      : std::runtime_error("this build cannot read " + which +
                           ", although it is not damaged; another version of Weir may have written it") {}
};

namespace wire {

/// The kinds of note that one kind of log or snapshot may hold. `notes` is a run of frames.
template <class... Notes>
struct NoteReader {
  /// Calls `handle` with each note. Throws UnreadableRecord at the first that is malformed or is none of Notes.
  /// `where` names the kind of log.
  template <class Handler>
  static void read(Bytes notes, const char* where, Handler&& handle) {
    while (!notes.empty()) {
      Bytes note;
      if (split_frame(notes, note, notes.size()) != Split::frame)
        throw UnreadableRecord(std::string("the notes in ") + where);
      if (!dispatch<Notes...>(note, handle))
        throw UnreadableRecord("a note of type " + std::to_string(static_cast<std::uint8_t>(note[0])) + " in " + where);
    }
  }

  /// Whether read() would get to the end. `inspect` is called with each note.
  template <class Handler>
  static bool can_read(Bytes notes, Handler&& inspect) {
    for (Bytes note; split_frame(notes, note, notes.size()) == Split::frame;)
      if (!dispatch<Notes...>(note, inspect)) return false;
    return notes.empty();
  }
};

}  // namespace wire
}  // namespace weir
