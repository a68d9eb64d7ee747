#pragma once

#include <deque>
#include <functional>

#include "core/edge/edge.h"

namespace weir {

/// Finds offsets beyond every event that has been acknowledged, by sending a fence from this broker's edge. Roles owns
/// it.
class OffsetQueries {
 public:
  /// The offsets are empty if some stream did not answer in time.
  using Done = std::function<void(const Offsets&)>;

  OffsetQueries(Context& context, Edge& edge) : context_(context), edge_(edge) {}

  void ask(Done done) { queries_.push_back({edge_.request_fence(), context_.clock.now + kPatience, std::move(done)}); }

  void work() {
    for (; !queries_.empty(); queries_.pop_front()) {
      const bool has_passed = edge_.upstream().passed() >= queries_.front().fence;
      if (!has_passed && !context_.clock.due(queries_.front().deadline)) return;
      Offsets offsets(has_passed ? context_.cluster.membership.shape.streams : 0);
      for (flow::Stream stream = 0; stream < offsets.size(); ++stream)
        offsets[stream] = edge_.upstream().cursor(stream);
      queries_.front().done(offsets);
    }
  }

 private:
  static constexpr Duration kPatience = 2s;

  struct Query {
    flow::FenceNumber fence;
    Instant deadline;
    Done done;
  };

  Context& context_;
  Edge& edge_;
  std::deque<Query> queries_;
};

}  // namespace weir
