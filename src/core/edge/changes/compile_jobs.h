#pragma once

#include <list>

#include "core/edge/delivery/filter_table.h"

namespace weir {

/// Has the selectors of changes compiled by the Workers, many to a job. The ChangeAdmitter owns it.
///
/// Half of the workers at most compile ordinary selectors, and one more a long selector, which has a job to itself. So
/// neither events nor other changes wait for a filter that is slow to compile.
///
/// A job has its own copy of the selectors and its own array of results. So what crosses between two cores is
/// contiguous, and changes and sessions stay with the broker's thread.
class CompileJobs {
 public:
  /// Consecutive changes of one session, from its first that has not been admitted.
  struct Run {
    SessionRef session;
    FilterCompiler compiler;
    std::uint32_t first = 0, count = 0;  ///< Among its job's changes.
  };
  struct Compiled : CompiledFilter {
    Work work = 0;                 ///< The time that it took.
    std::unique_ptr<Error> error;  ///< Set if the selector is invalid.
  };
  class Batch {
   public:
    std::span<const Run> runs() const { return runs_; }
    /// A job stops after about a millisecond, so later changes may have no result.
    std::span<Compiled> results() { return std::span(results_).first(compiled_); }
    std::span<Compiled> results_of(const Run& run) {
      const std::size_t first = std::min<std::size_t>(run.first, compiled_);
      return results().subspan(first, std::min<std::size_t>(run.count, compiled_ - first));
    }

   private:
    friend CompileJobs;

    std::vector<Run> runs_;
    Buffer selectors_;  ///< For each change, zero or else one more than its selector's length, and then that selector.
    std::size_t changes_ = 0, compiled_ = 0;
    std::vector<Compiled> results_;  ///< Those after the first `compiled_` are kept for their memory.
    std::vector<Filter> to_free_;    ///< See FilterTable::take_unused_filters().
    bool is_long_ = false;
    std::unique_ptr<Job> job_;
  };

  CompileJobs(Workers& workers, FilterTable& filters) : workers_(workers), filters_(filters) {}

  static bool is_long(Bytes selector) { return selector.size() > kLongSelectorBytes; }
  bool has_room(bool for_long) const;
  /// Adds the first of the changes, and as many more as fit, to the next job. A long one must be alone in it.
  void add(SessionRef session, std::span<const ChangePtr> changes);
  bool is_next_full() const;
  /// Starts the next job. Returns false if it has nothing to do.
  bool start();
  /// Returns null if no job has finished. The batch is valid until the next call.
  Batch* take_finished();

 private:
  static constexpr std::size_t kLongSelectorBytes = 4096;

  void compile(Batch& batch, Worker worker);
  static void clear(Batch& batch);

  Workers& workers_;
  FilterTable& filters_;
  /// Batches move between these lists, so that they stay where they are and keep their memory.
  std::list<Batch> next_ = std::list<Batch>(1), running_, taken_, spare_;
};

}  // namespace weir
