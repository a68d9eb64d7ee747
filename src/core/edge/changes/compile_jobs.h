#pragma once

#include <list>

#include "core/edge/sessions/session.h"
#include "ports/workers.h"

namespace weir {

/// Has the selectors of changes compiled by the Workers, many to a job. The ChangePipeline owns it.
///
/// Half of the workers at most compile ordinary selectors, and one more a long selector, which has a job to itself. So
/// neither events nor other changes wait for a filter that is slow to compile.
class CompileJobs {
 public:
  /// Consecutive changes of one session.
  struct Run {
    SessionRef session;
    FilterCompiler compiler;
    std::size_t first = 0, count = 0;  ///< Among its job's changes.
  };
  struct Batch {
    std::vector<Run> runs;
    std::vector<ChangeRef> changes;
    std::size_t text_bytes = 0;
    /// A job stops after about a millisecond. It has compiled so many of the first changes.
    std::size_t compiled = 0;
    bool is_long = false;
    std::unique_ptr<Job> job;

    std::span<const ChangeRef> compiled_of(const Run& run) const;
  };

  CompileJobs(Workers& workers, LoadMarkers& markers) : workers_(workers), markers_(markers) {}

  static bool is_long(const Change& change) { return change.selector.size() > kLongSelectorBytes; }
  bool has_room(bool for_long) const;
  /// Adds the first of the changes, and as many more as fit, to the next job. A long one must be alone in it.
  void add(SessionRef session, std::span<const ChangeRef> changes);
  bool is_next_full() const;
  /// Starts the next job. Returns false if it has nothing to do.
  bool start();
  /// Returns null if no job has finished. The batch is valid until the next call.
  const Batch* take_finished();

 private:
  static constexpr std::size_t kLongSelectorBytes = 4096;

  void compile(Batch& batch, Worker worker);

  Workers& workers_;
  LoadMarkers& markers_;
  /// Batches move between these lists, so that they stay where they are and keep their memory.
  std::list<Batch> next_ = std::list<Batch>(1), running_, taken_, spare_;
};

}  // namespace weir
