#pragma once

#include <set>

#include "core/edge/session.h"
#include "core/flow/messages.h"
#include "core/log/append_queue.h"

namespace weir {

/// A session group that this broker leads: gathers a turn's notes into one entry, and knows which sessions are open.
class Group {
 public:
  using OnChangeBatchesSaved = std::function<void(const std::vector<SessionRef>&)>;

  Group(Replica& replica, OnChangeBatchesSaved on_change_batches_saved);

  LogId id() const { return replica_.id(); }
  Replica& replica() const { return replica_; }
  const SessionTable& session_table() const { return session_table_; }
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stranded(); }

  template <class Note>
  void note(const Note& note) {
    wire::write(notes_, note);
  }
  void note_reached(Session& session, const OffsetVector& offset_vector);
  /// Calls `saved` when all noted so far is saved, which also proves that we still led the group after this call.
  void then(std::function<void()> saved) { then_.push_back(std::move(saved)); }
  /// The same for a window that has just been noted. An entry's windows are reported together.
  void await_change_batch(Session& session) { change_batches_.push_back(&session); }
  /// Appends what has been noted, unless the log is being handed over. The session table shows it from then on.
  void flush();
  /// Ends the entry here if it has more than that many bytes. What was noted on either side may then be saved apart.
  void limit_entry(std::size_t bytes);

  Session* attached(SessionTable::Number number) const;
  std::size_t attached_count() const { return attached_.size(); }
  void attach(Session& session);
  void detach(Session& session);
  /// The sessions that have been detached since the last call.
  std::set<SessionTable::Number> take_departed() { return std::exchange(departed_, {}); }

  /// A cut at or below which no session of this group is, or ever will be, owed anything. Empty until there is one.
  const Offsets& saved_low_watermark() const { return low_watermark_; }
  /// Makes that the low watermark once all noted so far is saved. Until then a successor would resume from older
  /// cursors.
  void save_low_watermark(Offsets low_watermark);

 private:
  void end_entry();

  Replica& replica_;
  AppendQueue append_queue_{replica_};
  const SessionTable& session_table_;
  const OnChangeBatchesSaved on_change_batches_saved_;
  std::map<SessionTable::Number, Session*> attached_;
  std::set<SessionTable::Number> departed_;

  Buffer notes_;
  OffsetVector at_;
  std::vector<std::function<void()>> then_;
  std::vector<SessionRef> change_batches_;
  Offsets low_watermark_;
};

}  // namespace weir
