#include "core/edge/changes/compile_jobs.h"

#include "base/check.h"

namespace weir {
namespace {

constexpr std::size_t kMostChangesInAJob = 128, kMostBytesInAJob = 32 << 10;
constexpr Work kMostWorkOfAJob = 1'000'000;
constexpr Duration kTimeToCompileAByte = 15ns;

bool is_finished(const CompileJobs::Batch& batch) { return !batch.job || batch.job->is_done(); }

}  // namespace

std::span<const ChangeRef> CompileJobs::Batch::compiled_of(const Run& run) const {
  return std::span(changes).subspan(run.first, std::min(run.count, compiled - std::min(compiled, run.first)));
}

bool CompileJobs::has_room(bool for_long) const {
  const std::size_t running = std::ranges::count(running_, for_long, &Batch::is_long);
  return running < (for_long ? 1 : std::max<std::size_t>(workers_.count() / 2, 1));
}

bool CompileJobs::is_next_full() const {
  const Batch& batch = next_.front();
  return batch.is_long || batch.changes.size() >= kMostChangesInAJob || batch.text_bytes >= kMostBytesInAJob;
}

void CompileJobs::add(SessionRef session, std::span<const ChangeRef> changes) {
  Batch& batch = next_.front();
  batch.is_long = is_long(*changes.front());
  WEIR_CHECK(!batch.is_long || batch.changes.empty());
  FilterCompiler compiler(session->account);
  Run& run = batch.runs.emplace_back(Run{std::move(session), std::move(compiler), batch.changes.size()});
  for (const ChangeRef& change : changes) {
    if (run.count > 0 && (is_next_full() || is_long(*change))) break;
    batch.changes.push_back(change);
    batch.text_bytes += change->selector.size();
    ++run.count;
  }
}

bool CompileJobs::start() {
  Batch& batch = next_.front();
  if (batch.runs.empty()) return false;
  running_.splice(running_.end(), next_);
  if (spare_.empty()) spare_.emplace_back();
  next_.splice(next_.end(), spare_, spare_.begin());
  // The broker's thread does not wait for the job, so less work than usual is worth handing over.
  if (batch.text_bytes * kTimeToCompileAByte < workers_.least_part() / 3)
    compile(batch, workers_.own_thread());
  else
    batch.job = workers_.start(Workers::Priority::background, 1,
                               [this, &batch](std::size_t, Worker worker) { compile(batch, worker); });
  return true;
}

void CompileJobs::compile(Batch& batch, Worker worker) {
  for (const ChangeRef& change : batch.changes) prefetch(change.get(), sizeof(Change));
  for (const ChangeRef& change : batch.changes)
    prefetch(change->selector.data(), std::min<std::size_t>(change->selector.size(), 128));
  Stopwatch stopwatch(worker.clock);
  Work work = 0;
  for (const Run& run : batch.runs) {
    for (const ChangeRef& change : std::span(batch.changes).subspan(run.first, run.count)) {
      if (work >= kMostWorkOfAJob) return;
      const LoadMarker::Step step(markers_[worker.index], run.session.get());
      change->compiled.cost = cost_of_text(0);
      if (change->needs_compiling()) {
        change->error = run.compiler.compile(change->selector, change->compiled);
        change->is_invalid = change->error.code != Code::ok;
      }
      change->work_to_compile = stopwatch.lap();
      work += std::max(change->work_to_compile, change->compiled.cost.work_to_load());
      ++batch.compiled;
    }
  }
}

const CompileJobs::Batch* CompileJobs::take_finished() {
  for (Batch& used : taken_) {
    used.job.reset();
    used.runs.clear();
    used.changes.clear();
    used.text_bytes = used.compiled = 0;
    used.is_long = false;
  }
  spare_.splice(spare_.begin(), taken_);
  const auto finished = std::ranges::find_if(running_, is_finished);
  if (finished == running_.end()) return nullptr;
  taken_.splice(taken_.end(), running_, finished);
  return &taken_.front();
}

}  // namespace weir
