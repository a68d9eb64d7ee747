#pragma once

// A flow carries events from a parent (a stream's primary, or a relay) to a child (a relay, or an edge).

#include "base/shared_bytes.h"
#include "base/shortage.h"
#include "core/cluster/placements.h"
#include "protocol/frame.h"
#include "protocol/peer_type.h"

namespace weir::flow {

using wire::PeerType;

/// Chosen by the child's broker, and never reused by it.
using Id = std::uint64_t;
using Stream = std::uint32_t;
/// A child numbers its fences 1, 2, 3... A later one stands for all before it.
using FenceNumber = std::uint64_t;

/// Indexed by stream.
using StreamSet = std::vector<bool>;

/// How many batches of a replay may be on their way at once, unless the child allows more.
inline constexpr std::uint32_t kReplayWindow = 8;
/// The same for the pages of the answer to a query.
inline constexpr std::uint32_t kQueryWindow = 4;

// ---- From the child ----

struct Attach {
  static constexpr auto kType = PeerType::attach;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  Id flow;
  std::uint32_t tier;  ///< Zero for a stream's primary, otherwise the tier of relay.
  // The rest is for a primary only. A relay has no log, and is told what to carry by Streams.
  Stream stream;
  Offset from;   ///< Zero: from the first fence's marker.
  Offset until;  ///< If not zero this is a replay, which ends there.
};

/// Asks a relay for a replay, chosen by the summary of the standing flow `under` as that has been sent so far.
struct RelayReplay {
  static constexpr auto kType = PeerType::relay_replay;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  Id flow, under;
  std::uint32_t tier;
  Stream stream;
  Offset from, until;
};

/// A query for a stream's last values as of an offset. It is answered by QueryAnswer, a page for each ReplayCredit.
struct ReadValues {
  static constexpr auto kType = PeerType::read_values;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  Id flow;
  Stream stream;
  Offset at;
  Bytes filters;  ///< Each a varint length and its encoded terms.
};

/// A query for the offset from which to replay a stream's events of `time` and later. With a publisher, it is for the
/// time of that one's event `number` instead. The answer's `start` is then the offset before it, and its `rows` are the
/// event and any value that it replaced, each after a varint length.
struct FindStart {
  static constexpr auto kType = PeerType::find_start;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 9};
  /// A time that is further ahead of the primary's clock is refused.
  static constexpr Duration kMostAhead = 1s;
  Id flow;
  Stream stream;
  Offset through;  ///< The log has got at least this far.
  std::int64_t time;
  Bytes publisher;
  std::uint64_t number;
  bool wants_oldest = false;  ///< It asks only for the oldest start that is kept.
};

/// A query for the times of the first entry with events after an offset, and of a few later ones. Each row of the
/// QueryAnswer is a varint offset and a varint time.
struct ReadTimes {
  static constexpr auto kType = PeerType::read_times;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Id flow;
  Stream stream;
  Offset after;
};

/// Has a stream keep what follows `start`, for a replay that is about to be logged in the group. The QueryAnswer comes
/// once the stream has saved that. The group's reports of its low watermark cover the replay if they are beyond
/// `as_of`.
struct HoldStart {
  static constexpr auto kType = PeerType::hold_start;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  Id flow;
  Stream stream;
  Offset start;
  LogId group;
  Offset as_of;
  std::uint64_t log_start = 0;  ///< As in LowWatermark.
};

/// From an edge or a relay that cannot keep up: the log is a better place to wait than its memory. A primary stops
/// sending to it. A relay has no log, so it goes on, but pauses its own parents if most of its children are backed up.
struct Pause {
  static constexpr auto kType = PeerType::pause;
  static constexpr int kFieldNumbers[] = {1, 2};
  Id flow;
  bool is_paused;
};

/// What a relay is to carry from now on. A stream that is new starts at the next fence's marker.
struct Streams {
  static constexpr auto kType = PeerType::streams;
  static constexpr int kFieldNumbers[] = {1, 2};
  Id flow;
  std::vector<Stream> streams;
};

/// Changes to the child's summary: each a varint (entry id * 2, plus 1 for a drop), and for a put a varint (the id
/// of a similar entry plus 1, or 0), the term, its alternatives and its remainder.
struct Entries {
  static constexpr auto kType = PeerType::entries;
  static constexpr int kFieldNumbers[] = {1, 2};
  Id flow;
  Bytes changes;
};

/// "You now have every entry that overlaps that advertisement." Until then a primary sends everything.
struct SummarySynced {
  static constexpr auto kType = PeerType::summary_synced;
  static constexpr int kFieldNumbers[] = {1, 2};
  Id flow;
  std::uint64_t advertisement;
};

struct Fence {
  static constexpr auto kType = PeerType::fence;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  Id flow;
  FenceNumber number;
  std::uint32_t membership_size;  ///< So that no primary trims in ignorance of a new broker's sessions.
  /// Nobody beyond the child wants leaves, so the values that events replace may be left out until its next fence.
  bool omits_replaced = false;
};

/// One more batch of a replay may be sent.
struct ReplayCredit {
  static constexpr auto kType = PeerType::replay_credit;
  static constexpr int kFieldNumbers[] = {1};
  Id flow;
};

/// No session of the group is owed anything at or before the offset. It falls only for a new session that replays the
/// past.
struct LowWatermark {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 5, 6};
  LogId group;
  Stream stream;
  Offset offset;
  Offset as_of = 0;             ///< How far the group's own log was saved, which tells the later of two reports.
  std::uint64_t log_start = 0;  ///< That makes `as_of` a LogPosition, which no restore takes back.
};

struct LowWatermarks {
  static constexpr auto kType = PeerType::low_watermarks;
  static constexpr int kFieldNumbers[] = {1, 2};
  Id flow;
  std::vector<LowWatermark> low_watermarks;
};

struct Detach {
  static constexpr auto kType = PeerType::detach;
  static constexpr int kFieldNumbers[] = {1};
  Id flow;
};

// ---- From the parent ----

/// "Of this stream's offsets (from, to], these are the events you wanted."
struct Batch {
  static constexpr auto kType = PeerType::batch;
  static constexpr std::size_t kRequiredFields = 7;
  Id flow;
  Stream stream;
  Offset from, to;
  FenceNumber marker;  ///< The latest fence whose marker lies at or before `to`.
  bool lost;           ///< The range is no longer in the log.
  SharedBytes events;  ///< core/flow/events.h
  /// How many events there are in `events`. Another broker counts them again, when it checks them.
  std::uint32_t count = 0;
  /// About how many events of the range were left out, on this flow or above it. It is only for the FloodPolicy.
  std::uint64_t withheld = 0;
  /// Unless it is zero, this `lost` range is only the notice of an earlier loss. It concerns the sessions that have
  /// read the stream since before that epoch. Relays pass this and the next two on in replays only.
  Epoch lost_before = 0;
  bool is_loss_of_values = false;  ///< The notice concerns only those of them that want leaves.
  /// Unless it is zero, this `lost` range has lost nothing, and only orders two streams. It is one more than the number
  /// of a stream that must be read into the epoch `lost_before` first. A session that stops there stops here too.
  Stream other_stream = 0;
};

struct QueryAnswer {
  static constexpr auto kType = PeerType::query_answer;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9};
  Id flow;
  bool is_last;
  bool is_too_old;       ///< The stream no longer has what was asked for.
  Bytes rows;            ///< Each the varint index of a filter that may accept it, a varint length and a publication.
  bool may_lack_values;  ///< The stream has been started afresh.
  Offset start;
  std::int64_t time;     ///< Zero if the stream has no such event.
  Offset early_through;  ///< Entries up to this one may have events from before the time that was asked for.
  std::int64_t clock;    ///< The primary's time of day, if an ID was sought.
};

/// Every event that the stream has ever taken satisfies one of these terms. It only grows.
struct Advertisement {
  static constexpr auto kType = PeerType::advertisement;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Id flow;
  std::uint64_t version;
  Bytes terms;
};

/// Sent once in each `watermark_interval` while a stream's holders are short of room. Relays pass it on to every edge.
struct ShortOfRoom {
  static constexpr auto kType = PeerType::short_of_room;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Id flow;
  Stream stream;
  Shortage shortage;
};

/// From a relay: whether the child may ask for every event. Until it is told, it may.
struct FloodGrant {
  static constexpr auto kType = PeerType::flood_grant;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Id flow;
  bool is_granted;
  bool is_required = false;  ///< Its entries are too dear to match, so it must flood for a while, granted or not.
};

/// Dismisses the child, because the parent is not, or is no longer, what the child took it for.
struct FlowEnded {
  static constexpr auto kType = PeerType::flow_ended;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Id flow;
  LogId stream = kNoLog;
  Placement placement;  ///< The stream's, so that the child can find the new primary even without the directory.
};

/// A subscriber has had the stream up to this LogPosition. If the stream lacks that, it has a break.
struct ShowPosition {
  static constexpr auto kType = PeerType::show_position;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Stream stream;
  std::uint64_t start;
  Offset offset;
};

/// The stream has that position, or has saved the break. Until then it does not answer.
struct PositionSeen {
  static constexpr auto kType = PeerType::position_seen;
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  Stream stream;
  std::uint64_t start;
  Offset offset;
};

/// A batch that has outlived its frame.
struct OwnedBatch {
  explicit OwnedBatch(const Batch& batch) : head(batch), events(batch.events) { head.events = {}; }
  Batch get() const {
    Batch batch = head;
    batch.events = events;
    return batch;
  }

  Batch head;
  std::string events;  ///< A copy, because it may wait for long, and a shared buffer holds more than the events.
};

}  // namespace weir::flow
