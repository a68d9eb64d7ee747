#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "base/keyed_hash.h"
#include "base/probed_map.h"
#include "base/time.h"
#include "core/edge/sessions/conflation_queue.h"
#include "core/edge/sessions/offset_vector.h"
#include "core/tenant/memory_reservation.h"
#include "protocol/client/deliveries.h"
#include "protocol/delta_encoding.h"
#include "protocol/source.h"

namespace weir {

/// Extracts the key that a leave shows. It remembers the last, since one event often leaves many sessions.
class KeyOfLeave {
 public:
  /// The result is valid until the next call.
  Bytes of(const wire::SplitPublication& replaced);

 private:
  std::string event_, positions_;
  Event key_;
};

/// The last step for the deliveries of a session that is told of leaves, or conflates. Rounds *divert* such a
/// session's matches here, in order. The Session owns it. During a round, only the worker that has its connection uses
/// it.
///
/// A leave is a subscription that accepted the value which an event replaced, and does not accept the event
/// (protocol/source.h). tests/model/leaves.pml checks that, together with conflation and failover.
///
/// An earlier process may have had later values than its session's offsets show. So a stream's updates *wait* until the
/// replay of that stream has reached the point at which this process opened the session. Only the latest is then left.
/// If the queue fills up before that, the replay only *looks ahead* for what makes the queued updates obsolete. The
/// rest of those are then sent, and the replay goes back to where the queue became full.
class Diversion {
 public:
  /// `conflate` is zero if the session does not. What is queued is added to `tenants_bytes`.
  /// It keeps `census` only so that whoever gave it can tell how many there are.
  Diversion(wire::Channel channel, Duration conflate, std::uint64_t& tenants_bytes, std::shared_ptr<void> census = {})
      : channel_(channel), conflate_(conflate), tenants_bytes_(tenants_bytes), census_(std::move(census)) {}

  void set_leaves(wire::SubscriptionId id, bool are_wanted) { wanting_leaves_.set(id, are_wanted); }
  /// For a session that conflates: drops the events and leaves that the bookmark covers. Only one slice of it is read
  /// here. The session must be sent nothing until read_slice_of_bookmark() has read the rest.
  void skip_what_was_handled(Bytes bookmark);
  bool has_bookmark_to_read() const { return !unread_bookmark_.empty(); }
  void read_slice_of_bookmark();
  bool is_needed() const { return conflate_ > 0s || !wanting_leaves_.empty(); }

  /// Takes frames of deliveries, each with one event for this session alone. Writes what need not be queued.
  /// `stream` is that of the events, and matters only while it is waiting.
  void take(Bytes frames, std::uint32_t stream, Buffer& out);

  bool conflates() const { return conflate_ > 0s; }
  /// Takes one event of a session that does not conflate, with the session's part of a delivery. Returns true if that
  /// is to be sent as it is. Otherwise it writes the leave that it makes, if any.
  bool passes(const wire::SplitPublication& event, Bytes recipient, KeyOfLeave& keys, Buffer& out);
  /// These fetch what that needs. The second is for a leave, and reads what the first has fetched.
  void prefetch() const {
    prefetch_to_write(this, reinterpret_cast<const char*>(&wanting_leaves_ + 1) - reinterpret_cast<const char*>(this));
  }
  void prefetch_for_leave(Bytes recipient) const;

  std::size_t queued_bytes() const { return queue_.bytes(); }
  /// When what is queued may be sent.
  Instant next_flush() const { return next_flush_; }
  /// Goes on with the interval that the process was in when it reconnected. Nothing may be queued yet.
  void resume_interval(Instant ends_at) { next_flush_ = ends_at; }
  /// `reached`, if it is known, is how far the session has then been sent its events. The updates of the streams that
  /// are marked in `waiting` stay in the queue.
  void flush(Buffer& out, Instant now, OffsetVector reached, const std::vector<bool>& waiting = {});
  /// Lets the next checkpoint go that far in the streams of which nothing is queued. Unless the queue is empty, the
  /// session must be waiting.
  void note_reached(OffsetVector reached);
  void discard_queue();

  /// Call it when a session is opened that has been confirmed up to those offsets. No earlier process was sent anything
  /// beyond `sent_through`, unless that is null.
  void begin_waiting(const OffsetVector& confirmed, OffsetVector sent_through);
  bool is_waiting() const { return !opened_at_.empty(); }
  /// Says that no earlier process has had an event of the stream beyond that offset.
  void note_opened_by(std::size_t stream, Offset offset) { opened_at_[stream] = std::min(opened_at_[stream], offset); }
  std::vector<bool> streams_waiting_at(const Offsets& reached) const;
  void end_waiting() { opened_at_ = {}; }
  /// Its full queue has just been sent. Unless that `is_exact`, it may have been in the middle of an entry.
  void note_early_flush(bool is_exact);
  /// Whether the client may have events beyond the offsets that lie before the queue.
  bool may_be_ahead_of_queue() const { return has_flushed_early_; }

  /// Whether an earlier process may have had a later value than one that is queued.
  bool may_be_outdated_at(const Offsets& reached) const;
  /// If it `is_exact`, nothing beyond `reached` has been sent or is queued.
  void look_ahead(OffsetVector reached, bool is_exact);
  bool is_looking_exactly() const { return looking_from_ && is_look_exact_; }
  /// Where the replay must go back to. Null unless it is looking ahead.
  const OffsetVector& looking_from() const { return looking_from_; }
  OffsetVector end_looking() { return std::exchange(looking_from_, nullptr); }
  /// While it is looking ahead, this drops the updates of the marked streams, and has the replay go back to before
  /// them.
  void give_back(std::vector<bool> streams);
  void poll_soon(Instant now);

  /// The offsets for a routine checkpoint, which must not pass a queued event. Null if there are no new ones.
  OffsetVector take_confirmable(OffsetVector reached);

  bool awaits_end_of_entries = false;  ///< See DeliveryWriter::on_entries_replayed().

 private:
  using Ids = boost::container::small_vector<wire::SubscriptionId, 4>;

  /// For each publisher and series, an update's number and whether it was a leave.
  using Positions = std::map<std::pair<std::string, std::uint16_t>, std::pair<std::uint64_t, bool>>;

  bool was_handled(wire::Source source, std::uint64_t number) const;
  static void read_ids(Reader& in, Ids& ids);
  void take(const wire::DeltaDecoder& event, Ids& ids, Bytes frames, Buffer& out);
  bool is_wanted(wire::Source source, std::uint64_t number, Ids& ids);
  bool is_repeat(const Update& update);
  void write(const Update& update, Buffer& out) const;

  const wire::Channel channel_;
  const Duration conflate_;
  bool has_flushed_early_ = false, is_look_exact_ = false;
  struct {
    std::uint64_t number = 0;
    Ids ids;
    boost::container::small_vector<char, 32> publisher;
  } last_value_;  ///< Every delivery writes it, so it lies within this object.
  ProbedMap<wire::SubscriptionId, KeyedHash, false> wanting_leaves_;

  std::uint64_t& tenants_bytes_;
  const std::shared_ptr<void> census_;
  std::uint32_t stream_ = 0;
  ConflationQueue queue_;
  MemoryReservation reservation_;
  Positions last_queued_, handled_;
  std::string unread_bookmark_;
  std::size_t bookmark_bytes_ = 0;
  MemoryReservation handled_reservation_;
  Instant next_flush_;
  OffsetVector flushed_, sent_through_, looking_from_;
  OffsetVector taken_;         ///< Unless it is waiting, all up to here has been sent or is in the queue.
  Offsets opened_at_;          ///< Empty unless it is waiting.
  OffsetVector before_queue_;  ///< While it is waiting, every queued update lies beyond this.
};

}  // namespace weir
