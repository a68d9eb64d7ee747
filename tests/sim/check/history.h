#pragma once

// All that applications asked and were told. The checkers see this and nothing of the brokers.

#include <deque>
#include <limits>
#include <map>
#include <set>

#include "base/time.h"
#include "tests/sim/check/predicate.h"
#include "weir/client_options.h"

namespace weir::sim {

/// A place in the total order of everything that any application did. No two actions have the same one.
using LogicalTime = std::uint64_t;
inline constexpr LogicalTime kNotYet = std::numeric_limits<LogicalTime>::max();

/// One process's use of a publisher's or a session's name. A name has a new incarnation each time that it is opened.
struct Incarnation {
  LogicalTime started = 0;
  LogicalTime opened = kNotYet;  ///< When it first heard that a broker had given it the name.
  LogicalTime left = kNotYet;    ///< When it was killed or dropped, or was told that it had ended.
  std::optional<Code> ending;
  bool asked_to_close = false;
};

/// A publish or a change, and its answer.
struct Request {
  LogicalTime sent = 0, answered = kNotYet;
  Code code = Code::ok;  ///< A duplicate has Code::duplicate, and so counts as refused.

  bool acknowledged() const { return answered != kNotYet && code == Code::ok; }
  bool refused() const { return answered != kNotYet && code != Code::ok; }
};

struct Publication : Request {
  std::uint64_t serial = 0;  ///< Its index in History::events.
  std::string publisher;
  std::size_t incarnation = 0;
  EventContent content;
  Code deserves = Code::ok;  ///< The refusal that it must get, if any.
  std::uint64_t number = 0;  ///< From its acknowledgement.
  bool is_keyed = false;     ///< By its topic.
  std::uint64_t sequence_epoch = 0;
  bool expires = false;
  LogicalTime old_enough = kNotYet;  ///< When its time to live had passed, counted from when it was sent.

  /// A restarted publisher's events follow all of its predecessor's.
  auto order() const { return std::pair(incarnation, serial); }
  bool shares_key_with(const Publication& other) const {
    return is_keyed && other.is_keyed && publisher == other.publisher && content.topic == other.content.topic;
  }
  std::string describe() const;
};

struct Change : Request {
  ChangeOp op = ChangeOp::subscribe;
  SubscriptionId id = 0;
  Predicate filter;
  bool malformed = false;
  ChangeOptions options;

  std::string describe() const;
};

/// One delivery of an event to a subscriber.
struct Receipt {
  LogicalTime at = 0;
  std::string publisher;
  std::uint64_t number = 0;
  std::uint64_t serial = 0;
  bool intact = false;  ///< Its bytes are those of the event with that serial.
  std::vector<SubscriptionId> subscriptions;
  Time time{};
};

struct Snapshot {
  const Change* change;
  std::vector<Receipt> rows;
  std::optional<Code> ending;
};

struct Leave {
  LogicalTime at = 0;
  std::string publisher;
  std::uint64_t number = 0;
  std::string topic;  ///< Empty unless that was all that it showed.
  std::vector<SubscriptionId> subscriptions;
};

struct SessionIncarnation : Incarnation {
  std::deque<Change> changes;
  std::vector<Receipt> receipts;
  std::vector<Snapshot> snapshots;
  std::vector<Leave> leaves;
};

/// A session from its creation until it is deleted or ended. The same name may then begin another.
struct SessionLife {
  std::string name;
  std::deque<SessionIncarnation> incarnations;
  /// An ending that the test allows. Once the session has ended so, it is owed only the events that were due before one
  /// of its changes was acknowledged.
  std::optional<Code> may_end_with;
  bool over = false;
  bool uses_keys = false;  ///< Its processes take snapshots and leaves.
  Duration conflate{};
  /// If its first process replays the past, that one's first change applies from then on.
  LogicalTime replays_from = kNotYet;
  bool wants_every_sequence = false;  ///< It has taken every event that has a sequence number, from before the first.
  /// For how long in all its application was missing, inattentive or out of the brokers' reach.
  Duration time_at_fault{};
};

/// The record of one run. The Cluster owns it, applications append to it, and the checkers read it.
struct History {
  std::deque<Publication> events;
  std::map<std::string, std::deque<Incarnation>> publishers;
  std::map<std::string, std::deque<Request>> deletions;  ///< The orders to delete each publisher's name.
  std::deque<SessionLife> sessions;
  bool disk_was_full = false;
  bool clock_was_wrong = false;
  LogicalTime kept_since = 0;             ///< Disks were filled until then, so `keep` does not hold for earlier events.
  std::set<std::string> lost_publishers;  ///< The test has destroyed their stream, so they may end with `data_lost`.
  /// For each time that another program filled a disk: when that began and ended. If the disk turns out to have had
  /// no stream, it excuses nothing, and its beginning becomes kNotYet.
  std::vector<std::pair<LogicalTime, LogicalTime>> full_disks;
  /// For each time that a broker was short of memory: when that began, and when the broker had seen it end.
  std::vector<std::pair<LogicalTime, LogicalTime>> memory_shortages;
  Duration least_fault_for_expiry{};  ///< No session with less `time_at_fault` may expire.
  /// Answers that came out of order, which are noticed as they arrive.
  std::vector<std::string> answers_out_of_turn;
  LogicalTime latest = 0;

  LogicalTime now() { return ++latest; }
  /// Whether a deletion of the publisher's name may have acted between those times.
  bool may_have_deleted(const std::string& publisher, LogicalTime after, LogicalTime before) const;
};

}  // namespace weir::sim
