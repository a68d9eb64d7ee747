#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "base/keyed_hash.h"
#include "base/time.h"
#include "core/edge/sessions/conflation_queue.h"
#include "core/edge/sessions/offset_vector.h"
#include "core/tenant/memory_reservation.h"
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
class Diversion {
 public:
  /// `conflate` is zero if the session does not. What is queued is added to `tenants_bytes`.
  Diversion(wire::Channel channel, Duration conflate, std::uint64_t& tenants_bytes)
      : channel_(channel), conflate_(conflate), tenants_bytes_(tenants_bytes) {}

  void set_leaves(wire::SubscriptionId id, bool are_wanted);
  bool is_needed() const { return conflate_ > 0s || !wanting_leaves_.empty(); }

  /// Takes frames of deliveries, each with one event for this session alone. Writes what need not wait.
  void take(Bytes frames, Buffer& out);

  bool conflates() const { return conflate_ > 0s; }
  /// Takes one event of a session that does not conflate, with the session's part of a delivery. Returns true if that
  /// is to be sent as it is. Otherwise it writes the leave that it makes, if any.
  bool passes(const wire::SplitPublication& event, Bytes recipient, KeyOfLeave& keys, Buffer& out);

  std::size_t queued_bytes() const { return queue_.bytes(); }
  /// When what is queued may be sent.
  Instant next_flush() const { return next_flush_; }
  /// `reached`, if it is known, is how far the session has then been sent its events.
  void flush(Buffer& out, Instant now, OffsetVector reached);
  /// The offsets for a routine checkpoint, which must not pass a queued event. Null if there are no new ones.
  OffsetVector take_confirmable(OffsetVector reached);

 private:
  using Ids = boost::container::small_vector<wire::SubscriptionId, 4>;

  static void read_ids(Reader& in, Ids& ids);
  void take(const wire::DeltaDecoder& event, Ids& ids, Bytes frames, Buffer& out);
  bool is_wanted(wire::Source source, std::uint64_t number, Ids& ids);
  bool is_repeat(const Update& update);
  void write(const Update& update, Buffer& out) const;

  const wire::Channel channel_;
  const Duration conflate_;
  struct {
    std::uint64_t number = 0;
    Ids ids;
    boost::container::small_vector<char, 32> publisher;
  } last_value_;  ///< Every delivery writes it, so it lies within this object.
  boost::unordered_flat_set<wire::SubscriptionId, KeyedHash> wanting_leaves_;

  std::uint64_t& tenants_bytes_;
  ConflationQueue queue_;
  MemoryReservation reservation_;
  /// For each publisher and series, the number of the last update that was queued, and whether that was a leave.
  std::map<std::pair<std::string, std::uint16_t>, std::pair<std::uint64_t, bool>> last_queued_;
  Instant next_flush_;
  OffsetVector flushed_;
};

}  // namespace weir
