#include "core/edge/changes/compile_jobs.h"

#include "base/check.h"

namespace weir {
namespace {

/// In a burst a job may wait for a whole round of events, so it must hold all the changes that arrive in one.
constexpr std::size_t kMostChangesInAJob = 512, kMostBytesInAJob = 64 << 10;
/// Most of a filter's estimated work comes after its compiling, so that has the higher limit.
constexpr Work kMostTimeOfAJob = 1'000'000, kMostEstimatedWorkOfAJob = 2'000'000;
constexpr Duration kTimeToCompileAByte = 10ns;

}  // namespace

bool CompileJobs::has_room(bool for_long) const {
  const std::size_t running = std::ranges::count(running_, for_long, &Batch::is_long_);
  return running < (for_long ? 1 : std::max<std::size_t>(workers_.count() / 2, 1));
}

bool CompileJobs::is_next_full() const {
  const Batch& batch = next_.front();
  return batch.is_long_ || batch.changes_ >= kMostChangesInAJob || batch.selectors_.size() >= kMostBytesInAJob;
}

void CompileJobs::add(SessionRef session, std::span<const ChangePtr> changes) {
  // The LoadPacer is asked before each run, and sessions take turns.
  constexpr std::size_t kMostChangesInARun = 128;
  Batch& batch = next_.front();
  batch.is_long_ = is_long(changes.front()->selector);
  WEIR_CHECK(!batch.is_long_ || batch.changes_ == 0);
  const std::uint32_t first = batch.changes_;
  for (const ChangePtr& change : changes.first(std::min(changes.size(), kMostChangesInARun))) {
    if (batch.changes_ > first && (is_next_full() || is_long(change->selector))) break;
    batch.selectors_.append_varint(change->needs_compiling() ? change->selector.size() + 1 : 0);
    if (change->needs_compiling()) batch.selectors_.append(change->selector);
    ++batch.changes_;
  }
  FilterCompiler compiler(session->account);
  batch.runs_.push_back({std::move(session), std::move(compiler), first, std::uint32_t(batch.changes_ - first)});
}

bool CompileJobs::start() {
  Batch& batch = next_.front();
  if (batch.runs_.empty()) return false;
  running_.splice(running_.end(), next_);
  if (spare_.empty()) spare_.emplace_back();
  next_.splice(next_.end(), spare_, spare_.begin());
  filters_.take_unused_filters(batch.changes_, batch.to_free_);
  // The broker's thread does not wait for the job, so less work than usual is worth handing over.
  if (batch.selectors_.size() * kTimeToCompileAByte < workers_.least_part() / 3)
    compile(batch, workers_.own_thread());
  else
    batch.job_ = workers_.start(Workers::Priority::background, 1,
                                [this, &batch](std::size_t, Worker worker) { compile(batch, worker); });
  return true;
}

void CompileJobs::compile(Batch& batch, Worker worker) {
  constexpr std::size_t kResultsAhead = 4;
  prefetch(batch.selectors_.view().data(), std::min<std::size_t>(batch.selectors_.size(), 512));
  for (const Filter& filter : batch.to_free_) filter.prefetch_references();
  if (batch.results_.size() < batch.changes_ + kResultsAhead) batch.results_.resize(batch.changes_ + kResultsAhead);
  Reader selectors(batch.selectors_.view());
  Compiled* next = batch.results_.data();
  Stopwatch stopwatch(worker.clock);
  Work time = 0, estimated = 0;
  for (const Run& run : batch.runs_) {
    for (std::size_t left = run.count; left > 0 && time < kMostTimeOfAJob && estimated < kMostEstimatedWorkOfAJob;
         --left) {
      prefetch_to_write(next + kResultsAhead, sizeof(Compiled));
      prefetch_to_write(next[1].keys.hashes.data());
      Compiled& result = *next++;
      if (!batch.to_free_.empty()) batch.to_free_.pop_back();
      const LoadMarker::Step step(filters_.load_marker(worker.index), run.session.get());
      result.cost = cost_of_text(0);
      result.text_bytes = 0;
      if (const std::uint64_t length = selectors.varint())
        if (Error error = run.compiler.compile(selectors.bytes(length - 1), result); error.code != Code::ok)
          result.error = std::make_unique<Error>(std::move(error));
      result.work = stopwatch.lap();
      time += result.work;
      estimated += result.cost.work_to_load();
    }
  }
  batch.to_free_.clear();
  batch.compiled_ = next - batch.results_.data();
}

/// Nobody is charged for the memory of results, so each keeps only a little.
void CompileJobs::clear(Batch& batch) {
  constexpr std::size_t kFewKeys = 64;
  batch.job_.reset();
  for (Compiled& result : batch.results()) {
    result.filter = {};
    result.error.reset();
    if (result.keys.hashes.capacity() > kFewKeys) result.keys = {};
  }
  batch.runs_.clear();
  batch.selectors_.clear();
  if (batch.is_long_) batch.selectors_.release_spare();
  batch.changes_ = batch.compiled_ = 0;
  batch.is_long_ = false;
}

CompileJobs::Batch* CompileJobs::take_finished() {
  std::ranges::for_each(taken_, clear);
  spare_.splice(spare_.begin(), taken_);
  const auto finished =
      std::ranges::find_if(running_, [](const Batch& batch) { return !batch.job_ || batch.job_->is_done(); });
  if (finished == running_.end()) return nullptr;
  taken_.splice(taken_.end(), running_, finished);
  return &taken_.front();
}

}  // namespace weir
