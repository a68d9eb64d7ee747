#pragma once

#include <deque>
#include <functional>

#include "core/edge/edge.h"
#include "core/flow/query.h"

namespace weir {

/// Finds the offsets between which the streams keep events, by sending a fence from this broker's edge and asking each
/// primary. Roles owns it.
class OffsetQueries {
 public:
  /// `present` is beyond every event that has been acknowledged, and is empty if some stream did not answer in time.
  /// `trimmed` may be too low.
  using Done = std::function<void(const Offsets& present, const Offsets& trimmed)>;

  OffsetQueries(FlowTable& flows, Edge& edge) : flows_(flows), edge_(edge) {}

  void ask(Done done) {
    const std::size_t streams = flows_.context.cluster.membership.shape.streams;
    Task& task = tasks_.emplace_back(
        Task{edge_.request_fence(), flows_.context.clock.now + kPatience, std::move(done), Offsets(streams)});
    for (flow::Stream stream = 0; stream < streams; ++stream)
      task.queries.push_back(std::make_unique<Query>(flows_, flow::FindStart{.stream = stream, .wants_oldest = true}));
  }

  void work() {
    for (; !tasks_.empty(); tasks_.pop_front()) {
      Task& task = tasks_.front();
      const bool has_answers = take_answers(task), has_passed = edge_.upstream().passed() >= task.fence;
      if (!(has_answers && has_passed) && !flows_.context.clock.due(task.deadline)) return;
      Offsets present(has_passed ? task.trimmed.size() : 0);
      for (flow::Stream stream = 0; stream < present.size(); ++stream)
        present[stream] = edge_.upstream().cursor(stream);
      task.done(present, task.trimmed);
    }
  }

 private:
  static constexpr Duration kPatience = 2s;

  struct Task {
    flow::FenceNumber fence;
    Instant deadline;
    Done done;
    Offsets trimmed;
    std::vector<std::unique_ptr<Query>> queries;  ///< By stream.
  };

  /// Returns whether all have come.
  static bool take_answers(Task& task) {
    std::size_t count = 0;
    for (flow::Stream stream = 0; stream < task.queries.size(); ++stream) {
      const Query::Page* page = task.queries[stream]->front();
      if (!page) continue;
      task.trimmed[stream] = page->answer.start;
      ++count;
    }
    return count == task.queries.size();
  }

  FlowTable& flows_;
  Edge& edge_;
  std::deque<Task> tasks_;
};

}  // namespace weir
