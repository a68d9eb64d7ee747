#include "server/thread_loads.h"

#include <fmt/format.h>

#include <boost/json/array.hpp>
#include <cmath>

#include "admin/status/fields.h"
#include "runtime/os/process.h"

namespace weir::server {
namespace {

struct ThreadKind {
  std::string_view name, thread_name, advice;
  bool shares_its_work = false;  ///< Its load is then the mean of its threads, and otherwise that of the busiest.
};

constexpr std::string_view kMoreBrokers = "add brokers to its site", kMoreThreads = "give it more cores and threads";
constexpr ThreadKind kThreadKinds[] = {{"loop", "", kMoreBrokers},
                                       {"transit", "weir-transit", kMoreBrokers},
                                       {"workers", "weir-worker", kMoreThreads, /*shares_its_work=*/true},
                                       {"handshakes", "weir-accept", "spread its clients over more brokers"},
                                       {"stomp", "weir-stomp", "spread its STOMP clients over more brokers"}};

std::uint64_t percent_of(double share) { return std::lround(100 * std::clamp(share, 0.0, 1.0)); }

}  // namespace

void add_usage(workers::Pool& pool, boost::json::object& report) {
  using enum Workers::Priority;
  boost::json::array classes;
  for (const auto& [priority, name] : {std::pair(sockets, "sockets"), {live, "live"}, {background, "background"}}) {
    const workers::Pool::Usage usage = pool.usage(priority);
    classes.push_back(
        {{"kind", name}, {"jobs", usage.jobs}, {"waited_us", usage.waited / 1us}, {"ran_us", usage.ran / 1us}});
  }
  report["work"] = std::move(classes);
}

void ThreadLoads::on_turn(Instant now, workers::Pool& pool) {
  if (now - checked_at_ < 1s) return;
  const Duration before = std::exchange(processor_time_, os::processor_time());
  const bool is_nearly_idle = 10 * (processor_time_ - before) < now - std::exchange(checked_at_, now);
  take_sample(now, is_nearly_idle ? Times{} : os::read_thread_times(), pool.time_in_live_jobs());
}

void ThreadLoads::take_sample(Instant now, Times times, Duration time_in_live_jobs) {
  const double elapsed = (now - std::exchange(sampled_at_, now)) / 1ns;
  const Times before = std::exchange(times_, std::move(times));
  loads_.clear();
  for (const ThreadKind& kind : kThreadKinds) {
    Load sum{kind.name, kind.advice}, busiest = sum;
    int count = 0;
    for (const auto& [thread, later] : times_) {
      const std::string_view name = thread == loop_thread_ ? std::string_view() : later.name;
      if (name != kind.thread_name || !before.contains(thread)) continue;
      const os::ThreadTimes& earlier = before.at(thread);
      const Load one{kind.name, kind.advice, (later.ran - earlier.ran) / 1ns / elapsed,
                     (later.queued - earlier.queued) / 1ns / elapsed};
      if (one.busy() > busiest.busy()) busiest = one;
      sum.running += one.running;
      sum.queued += one.queued;
      ++count;
    }
    if (count == 0) continue;
    loads_.push_back(kind.shares_its_work ? Load{kind.name, kind.advice, sum.running / count, sum.queued / count}
                                          : busiest);
  }
  // An edge runs one round at a time, and parts of it cannot be shared, so rounds can be the limit while workers idle.
  const double in_rounds = (time_in_live_jobs - std::exchange(time_in_live_jobs_, time_in_live_jobs)) / 1ns / elapsed;
  const auto workers = std::ranges::find(loads_, "workers", &Load::kind);
  if (workers != loads_.end() && in_rounds > workers->busy()) {
    if (in_rounds > 2 * workers->busy()) workers->advice = kMoreBrokers;
    workers->running = in_rounds - workers->queued;
  }
  std::ranges::stable_sort(loads_, std::greater<>{}, &Load::busy);
}

void ThreadLoads::add_to(boost::json::object& report) const {
  boost::json::array threads;
  for (const Load& load : loads_)
    threads.push_back(
        {{"kind", load.kind}, {"busy_percent", percent_of(load.busy())}, {"queued_percent", percent_of(load.queued)}});
  report["threads"] = std::move(threads);
  if (loads_.empty() || !report.contains("warnings")) return;

  // Workers wait for each other and for the loop, so they can be the limit without being busy all the time. And what
  // publishers have yet to send is not seen here, so a thread that is full is named even if nothing seems late.
  constexpr std::uint64_t kLateMs = 250;
  const Load& limit = loads_.front();
  const std::uint64_t behind_ms = admin::number(admin::field(report, "gauges"), "behind_ms");
  if (limit.running < 0.95 && (limit.busy() < 0.7 || behind_ms < kLateMs)) return;
  const std::string advice = limit.queued > limit.busy() / 3
                                 ? fmt::format("{}% of the time went on waiting for a core, so its machine has too few",
                                               percent_of(limit.queued))
                                 : std::string(limit.advice);
  report["warnings"].as_array().emplace_back(
      fmt::format("it is limited by its {} ({}% busy), and its deliveries are {} ms behind; {}", limit.kind,
                  percent_of(limit.busy()), behind_ms, advice));
}

}  // namespace weir::server
