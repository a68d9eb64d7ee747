#include "tests/sim/run/batch.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"
#include "base/codec.h"

namespace weir::sim {
namespace {

constexpr rlim_t kCpuSecondsPerSeed = 120;

struct Report {
  struct Count {
    std::string name;
    std::uint64_t times;
  };
  Violations violations;
  std::vector<Count> counts;
};

/// The process that runs one seed. It leaves its report, or its error output, in files that live in memory.
struct SeedRun {
  std::uint64_t seed;
  int report = memfd_create("report", 0), errors = memfd_create("errors", 0);
};

std::string take(int file) {
  std::string bytes(lseek(file, 0, SEEK_END), '\0');
  WEIR_CHECK(pread(file, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  close(file);
  return bytes;
}

[[noreturn]] void work(const SeedRun& job, const BatchOptions& options) {
  const rlimit cpu{kCpuSecondsPerSeed, kCpuSecondsPerSeed}, core{0, 0};
  setrlimit(RLIMIT_CPU, &cpu);
  setrlimit(RLIMIT_CORE, &core);
  dup2(job.errors, STDERR_FILENO);
  const RunOptions run_options{.seed = job.seed,
                               .planted = options.planted,
                               .has_small_disks = options.has_small_disks,
                               .forks_etcd = options.forks_etcd,
                               .loses_sites = options.loses_sites,
                               .uses_keys = options.uses_keys,
                               .has_days = options.has_days};
  const Outcome outcome = run(run_options);
  Report report{outcome.violations};
  if (options.twice && run(run_options).digest != outcome.digest)
    report.violations.push_back({"determinism", "a second run differed"});
  for (const auto& [name, times] : outcome.counts) report.counts.push_back({name, times});
  const std::string bytes = encoded(report);
  _exit(write(job.report, bytes.data(), bytes.size()) == std::ssize(bytes) ? 0 : 1);
}

Report collect(const SeedRun& job, int status) {
  const std::string bytes = take(job.report), errors = take(job.errors);
  if (status == 0) return decoded<Report>(bytes).value();
  const std::string last_words = errors.substr(0, std::min<std::size_t>(errors.find_last_not_of('\n') + 1, 2000));
  return {{{"crash", errors.empty() && WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : last_words}}};
}

}  // namespace

BatchResult run_batch(const BatchOptions& options,
                      const std::function<void(std::uint64_t, const Violation&)>& on_failure) {
  BatchResult result;
  std::map<pid_t, SeedRun> jobs;
  for (std::uint64_t next = options.first_seed;;) {
    while (jobs.size() < options.jobs && next <= options.last_seed &&
           result.failures.size() < options.stop_after_failures) {
      const SeedRun job{next++};
      const pid_t child = fork();
      WEIR_CHECK(child >= 0);
      if (child == 0) work(job, options);
      jobs.emplace(child, job);
    }
    if (jobs.empty()) return result;

    int status = 0;
    const SeedRun job = jobs.extract(wait(&status)).mapped();
    const Report report = collect(job, status);
    ++result.seeds;
    for (const auto& [name, times] : report.counts) {
      result.counts[name].times += times;
      ++result.counts[name].seeds;
    }
    if (!report.violations.empty()) {
      result.failures[job.seed] = report.violations[0];
      on_failure(job.seed, report.violations[0]);
    }
  }
}

}  // namespace weir::sim
