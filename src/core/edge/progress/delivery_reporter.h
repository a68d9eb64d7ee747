#pragma once

#include <deque>

#include "core/cluster/turn_clock.h"
#include "core/edge/rounds/work_sampler.h"
#include "core/edge/sessions/offset_vector.h"
#include "core/flow/delivered.h"

namespace weir {

/// Tells the streams how fast the edge is delivering their events, and whose events its work is for, so that they can
/// slow the heaviest publishers (see Admission). The Edge owns it. An edge that has little to do says nothing.
class DeliveryReporter {
 public:
  struct State {
    OffsetVector delivered;
    Offsets received;
    Duration lateness;  ///< How long the events of the last round were at the edge.
    Duration at_work;   ///< Processor time in rounds and replays since the last call.
    Duration pass;      ///< See flow::Delivered::pass_us.
  };

  explicit DeliveryReporter(TurnClock& clock) : clock_(clock) {}

  /// Call it in each turn, after any round. `live` is how far the rounds have got.
  bool is_due(const OffsetVector& live);
  /// The tenant whose subscriptions have lately made most of the work, if they made it of its own publishers' events.
  /// Only then would slowing those help it to catch up. Otherwise it is null.
  const Account* tenant_that_overloads_itself() const {
    return lead_of_own_events_ > 0 ? heaviest_subscriber_ : nullptr;
  }
  /// Call it when that is due. It takes the samples, and returns what is to be sent.
  std::vector<flow::Delivered> report(const State& state, std::vector<WorkSample>& samples);

 private:
  /// The end of an interval, and the work in it.
  struct Mark {
    Instant at;
    OffsetVector delivered;
    std::vector<WorkSample> samples;
    Duration busy{};
  };

  std::uint32_t measure_load(std::size_t samples, Duration interval, bool is_full);
  void add_to_streams(const std::vector<WorkSample>& samples, std::size_t streams, Duration interval);
  void weigh_own_events(Duration interval);
  const Account* find_heaviest_subscriber() const;
  std::vector<flow::Delivered> describe_period(const State& state, std::uint32_t load) const;

  TurnClock& clock_;
  /// The first begins the period that is reported on, so its samples do not count.
  std::deque<Mark> marks_;
  Instant reports_until_ = Instant::min(), heaviest_until_ = Instant::min();
  double samples_a_second_ = 0, most_samples_a_second_ = 0;
  std::vector<double> samples_of_streams_;  ///< Over longer than a period, which may all go to one stream.
  const Account* heaviest_subscriber_ = nullptr;
  double lead_of_own_events_ = 0;  ///< Its recent samples for its own publishers, less those for others.
};

}  // namespace weir
