#pragma once

#include "core/edge/rounds/frame_encoder.h"
#include "core/edge/rounds/gathered_batches.h"
#include "core/edge/rounds/matcher.h"
#include "core/edge/rounds/work_sampler.h"

namespace weir {

/// What a worker needs for any slice, and nobody else reads. It stays in that thread's cache.
struct alignas(64) SliceScratch {
  static constexpr std::size_t kGroup = Matches::kMaxEvents;

  explicit SliceScratch(const FilterTable& filters) : matcher(filters), encoder(filters) {}

  Matcher matcher;
  RecipientEncoder encoder;
  WorkSampler sampler;
  WorkList<Address> addresses;
  WorkList<Match> matches;

  // The events that are being matched.
  std::array<wire::SplitPublication, kGroup> events;
  std::array<Bytes, kGroup> bodies;  ///< The shape and the values of each, in one piece.
  Buffer joined;                     ///< The bytes of those, if the events are live.
};

/// The first stage of a Round, for a range of its events: it decodes and matches them, and lists who is to get each. It
/// runs on any thread, and writes only to itself and to that thread's SliceScratch.
class alignas(64) Slice {
 public:
  /// What each slice of a round is to do.
  struct Plan {
    const flow::EventList* replayed =
        nullptr;  ///< Unless the events are live, this, `stream` and `job.replay` are set.
    flow::Stream stream = 0;
    Matcher::Job job;  ///< Its `costs` are those of the turn so far, and are only read.
    /// It stops after the event that takes it beyond either of these. All the slices of a round draw on the first.
    std::atomic<std::ptrdiff_t>* matches_left = nullptr;
    std::size_t most_bytes = SIZE_MAX;
    std::size_t shares = 1;      ///< Of the connections, each for one FrameEncoder.
    bool has_diversions = true;  ///< If not, nobody can be told of a leave.
  };

  /// The most that a match adds to an event on the wire.
  static constexpr std::size_t kBytesOfAMatch = 2 * kMaxVarintBytes;

  /// Gives it the events from the index `first` and before `end`. They are those of `live`, or else of the plan.
  void assign(const GatheredBatches* live, std::size_t first, std::size_t end);
  /// Only a replay's first slice is sure to match an event, and goes on with its unfinished long searches.
  /// If there is an `encoder`, it is given the deliveries of each group of events at once, while they are in the cache.
  void run(const Plan& plan, bool is_first, SliceScratch& scratch, WorkClock* clock, FrameEncoder* encoder);
  /// Call it when nothing more is needed of the round.
  void clear();

  const DeliveryList& deliveries() const { return deliveries_; }
  /// How many events it had, for how many of the first it had time, and how many of those some filter accepted.
  std::size_t size() const { return size_; }
  std::size_t matched() const { return matched_; }
  std::size_t wanted() const { return wanted_; }
  /// How many of the live events that it was given lie before the first that it has left.
  std::size_t passed() const { return has_stopped() ? events_.length_with(matched_) : events_.end - events_.first; }
  /// It has left events unmatched, or has used up its bytes.
  bool has_stopped() const { return matched_ < size_ || is_out_of_bytes_; }
  /// What its deliveries would take at most if no two of them shared a connection.
  std::size_t bytes() const { return bytes_; }
  /// The time that run() gave to its encoder.
  Work encoding() const { return encoding_; }
  const MatchingCosts& costs() const { return costs_; }

 private:
  void run_live(const Plan& plan, SliceScratch& scratch);
  void run_replay(const Plan& plan, SliceScratch& scratch);
  void encode_at_once();
  bool must_stop(const Matcher& matcher) const;
  WorkSample describe(const Plan& plan, const wire::SplitPublication& event, const Account* subscriber) const;
  /// Delivers the first `count` events of the scratch. Returns whether it may go on with more.
  template <class IsServed>
  bool deliver(const Plan& plan, std::size_t index_of_first, std::size_t count, SliceScratch& scratch,
               IsServed is_served);

  GatheredBatches::Range events_;  ///< It has no batches in a replay.
  DeliveryList deliveries_;
  FrameEncoder* encoder_ = nullptr;
  WorkClock* clock_ = nullptr;
  Work encoding_ = 0;
  MatchingCosts costs_;
  LongSearchResults long_searches_;
  std::size_t size_ = 0, matched_ = 0, wanted_ = 0, bytes_ = 0;
  std::ptrdiff_t matches_left_ = 0;
  bool is_out_of_bytes_ = false;
};

}  // namespace weir
