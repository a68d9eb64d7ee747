#include "tests/sim/run/plan.h"

#include "core/log/space_budget.h"

namespace weir::sim {
namespace {

std::vector<std::uint32_t> draw_sites(Random& random) {
  const auto brokers = random.percent(85) ? random.between(2, 6) : random.between(7, 12);
  std::vector<std::uint32_t> sites(random.between(1, std::min<std::int64_t>(3, brokers)), 1);
  for (auto placed = std::ssize(sites); placed < brokers; ++placed) ++random.pick(sites);
  return sites;
}

/// Draws how many brokers share each host. The hosts may be of one size or of several.
std::vector<std::uint32_t> draw_hosts(Random& random) {
  std::vector<std::uint32_t> sizes(random.between(1, 3));
  for (std::uint32_t& brokers : sizes) brokers = random.between(1, 4);
  return sizes;
}

Shape draw_shape(Random& random, std::uint32_t sites) {
  const std::uint32_t lanes = sites * random.one_of({1, 1, 1, 2});
  return {sites, lanes * random.one_of({1, 1, 2}), lanes, random.one_of({1u, 1u, 2u})};
}

Settings draw_settings(Random& random) {
  Settings settings;
  settings.heartbeat = random.between(60ms, Duration(150ms));
  settings.heartbeat_timeout = settings.heartbeat * random.between(3, 5);
  settings.failback_delay = random.scaled(200ms, 1500ms);
  settings.slow_disk = random.scaled(20ms, 200ms);
  settings.edge_tick = random.scaled(100us, 20ms);
  settings.relay_tick = random.scaled(100us, 10ms);
  settings.relay_pace = 4 * settings.relay_tick;
  settings.flush_tick = random.scaled(100us, 20ms);
  settings.checkpoint = random.scaled(10ms, 300ms);
  settings.watermark_interval = random.scaled(100ms, 1s);
  settings.session_limit = random.percent(10) ? random.scaled(300ms, 3s) : kNoTimeLimit;

  random.next();
  settings.summary_policy = random.one_of({"merged", "merged", "exact", "flood"});
  settings.relay_fanout = random.one_of({0, 2, 2, 3, 3, 40, 40});

  const auto shrink = [&](std::uint64_t& bytes, std::int64_t least) {
    if (random.percent(70)) bytes = random.scaled(least, 64 * least);
  };
  settings.segment_bytes = random.scaled(2 << 10, 64 << 10);
  shrink(settings.cache_bytes, 128);
  shrink(settings.unsaved_bytes, 512);
  shrink(settings.chunk_bytes, 256);
  shrink(settings.link_backlog_bytes, 512);
  shrink(settings.client_backlog_bytes, 512);
  shrink(settings.edge_backlog_bytes, 4096);
  shrink(settings.hold_bytes, 128);
  shrink(settings.catch_up_buffer_bytes, 512);
  shrink(settings.replay_cache_bytes, 256);
  settings.memory_limit = 1 << 30;
  // A match counts as 30 ns and checks are sampled every 20 us, so turns run out of time at all sorts of places.
  if (random.percent(30)) settings.matching_per_turn = random.scaled(200ns, 30us);
  return settings;
}

}  // namespace

ClusterPlan draw_plan(Random& random) {
  ClusterPlan plan{draw_sites(random)};
  plan.shape = draw_shape(random, plan.brokers_in_site.size());
  plan.settings = draw_settings(random);
  plan.network.in_site = random.scaled(20us, 1ms);
  plan.network.between_sites = random.scaled(1ms, 15ms);
  plan.network.jitter = random.scaled(10us, 5ms);
  plan.network.window_bytes = random.scaled(2 << 10, 256 << 10);
  plan.flush_time = random.scaled(200us, 10ms);
  plan.network.handshakes = random.one_of({0, 1});
  plan.network.dial_timeout = random.one_of({1s, 120s});
  if (random.percent(35))
    while (plan.brokers_on_host.size() < plan.brokers_in_site.size())
      plan.brokers_on_host.push_back(draw_hosts(random));
  random.next();
  if (random.percent(8))
    plan.settings.retention_bytes = plan.settings.segment_bytes * random.scaled(8, 64) + (32 << 10);
  if (random.percent(3))
    plan.settings.log_index_bytes = SpaceBudget::kIndexBytesPerRecord * random.scaled(2000, 20'000);
  if (plan.network.jitter.count() % 10 == 0 && !has_little_room(plan)) shrink_disks(plan);
  return plan;
}

/// This reuses draws too. The disks are really this small, and a flush that does not fit waits.
void shrink_disks(ClusterPlan& plan) {
  const std::uint64_t segment = plan.settings.segment_bytes;
  plan.settings.disk_reserve_bytes = 16 * segment + (512 << 10);
  plan.disk_bytes = plan.settings.disk_reserve_bytes + segment * (8 + plan.network.in_site.count() % 16) + (32 << 10);
}

std::uint64_t room_of(const ClusterPlan& plan) {
  return plan.disk_bytes ? *plan.disk_bytes - plan.settings.disk_reserve_bytes : plan.settings.retention_bytes;
}

bool has_little_room(const ClusterPlan& plan) {
  const Settings ample;
  return room_of(plan) < ample.retention_bytes || plan.settings.log_index_bytes != ample.log_index_bytes;
}

bool can_expire(const ClusterPlan& plan) { return plan.settings.session_limit != kNoTimeLimit; }

Duration least_fault_for_expiry(const ClusterPlan& plan) {
  constexpr int kFastestClock = 5;
  return plan.settings.session_limit / kFastestClock;
}

std::string describe(const ClusterPlan& plan) {
  const Settings& s = plan.settings;
  return fmt::format(
      "brokers {}, {} streams, {} lanes, {} groups each, {} summaries, fan-out {}; silence {:.3}s, settle {:.3}s, "
      "session limit {:.3}s; bytes: retention {}, disk {}, index {}, segment {}, cache {}, unsaved {}, "
      "chunk {}, "
      "link {}, client {}, edge {}, hold {}, "
      "window {}",
      fmt::join(plan.brokers_in_site, "+"), plan.shape.streams, plan.shape.lanes, plan.shape.groups_per_broker,
      s.summary_policy, s.relay_fanout, seconds(s.heartbeat_timeout), seconds(s.failback_delay),
      seconds(s.session_limit), s.retention_bytes, plan.disk_bytes.value_or(0), s.log_index_bytes, s.segment_bytes,
      s.cache_bytes, s.unsaved_bytes, s.chunk_bytes, s.link_backlog_bytes, s.client_backlog_bytes, s.edge_backlog_bytes,
      s.hold_bytes, plan.network.window_bytes);
}

}  // namespace weir::sim
