#pragma once

#include <map>

#include "base/backoff.h"
#include "core/flow/stream_receiver.h"

namespace weir {

/// Asks a stream's primary for one fence, to learn whether the stream works. It sends no summary, and leaves as soon as
/// it has the answer.
class StreamProbe final : public ChildEnd {
 public:
  StreamProbe(FlowTable& flows, flow::Stream stream) : ChildEnd(flows), stream_(stream) {}

  /// Asks, unless the question is on its way or has been answered.
  void do_housekeeping();
  /// How long ago the primary answered, less the time in which a relay could link to it and get an answer too. It is
  /// not positive until then.
  Duration head_start() const;

  using ChildEnd::on;
  void on(const flow::Batch& batch) override;

 private:
  const flow::Stream stream_;
  Instant matched_at_ = kNever;
};

/// Judges a child's relays by what they pass on. A relay that cannot get events still sends heartbeats, so its link
/// says nothing of that. Uplinks owns the watch.
///
/// A stream that has been quiet for a while is sent a fence. If that does not pass either, the fault may be the
/// stream's, and then no other relay would do better. So the primary is asked directly, and only if it answers is the
/// relay passed over. That lasts twice as long each time, because going back is the only way to see if it has mended.
class RelayWatch {
 public:
  explicit RelayWatch(FlowTable& flows) : flows_(flows) {}

  /// Call it in each housekeeping turn, for each stream that a relay carries. `fence` is the last that was sent.
  /// `allowance` is added to the time that the relay is given. Returns true if a fence should be sent.
  bool observe(flow::Stream stream, const StreamReceiver& receiver, const ChildEnd& relay, flow::FenceNumber fence,
               Duration allowance);
  /// No relay carries the stream.
  void forget(flow::Stream stream) { streams_.erase(stream); }

  bool is_passed_over(BrokerId relay) const;
  /// Moves the relays that are passed over to the end, with the one that failed last at the very end.
  std::vector<BrokerId> in_order_of_trust(std::vector<BrokerId> relays) const;

 private:
  struct Progress {
    flow::Id flow = 0;
    Offset cursor = 0;
    flow::FenceNumber passed = 0;
    Instant since;  ///< When any of the above last changed, or a fence was asked for.
    std::unique_ptr<StreamProbe> probe;
  };
  struct Failure {
    Instant at, until;
    Backoff<5> pause;
  };

  void pass_over(BrokerId relay, flow::Stream stream);
  Duration patience() const;

  FlowTable& flows_;
  std::map<flow::Stream, Progress> streams_;
  std::map<BrokerId, Failure> failures_;
};

}  // namespace weir
