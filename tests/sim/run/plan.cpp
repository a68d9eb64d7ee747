#include "tests/sim/run/plan.h"

#include "core/broker/clients/settings.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/edge/warm_index/settings.h"
#include "core/flow/settings.h"
#include "core/log/journal/space_budget.h"
#include "core/log/settings.h"
#include "core/transit/relay/settings.h"
#include "core/transit/stream/settings.h"

namespace weir::sim {
namespace {

std::vector<std::uint32_t> draw_sites(Random& random, bool has_three_sites) {
  if (has_three_sites) {
    std::vector<std::uint32_t> sites(3);
    for (std::uint32_t& brokers : sites) brokers = random.between(1, 3);
    return sites;
  }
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

Shape draw_shape(World& world, std::uint32_t sites) {
  const std::uint32_t lanes = sites * world.random("shape.lanes").one_of({1, 1, 1, 2});
  return {sites, lanes * world.random("shape.streams").one_of({1, 1, 2}), lanes,
          world.random("shape.groups").one_of({1u, 1u, 2u})};
}

Settings draw_settings(World& world) {
  const auto random = [&world](std::string_view choice) -> Random& {
    return world.random(fmt::format("settings.{}", choice));
  };
  Settings settings;
  settings[setting::heartbeat] = random("heartbeat").between(60ms, Duration(150ms));
  settings[setting::heartbeat_timeout] = settings[setting::heartbeat] * random("heartbeat_timeout").between(3, 5);
  settings[setting::failback_delay] = random("failback_delay").scaled(200ms, 1500ms);
  settings[setting::slow_disk] = random("slow_disk").scaled(20ms, 200ms);
  settings[setting::linger] = random("linger").scaled(25us, 2500us);
  // The simulated loads are light, so brokers would otherwise always be idle.
  settings[setting::idle_work] = random("always_busy").percent(50) ? 0 : random("idle_work").scaled(20, 20'000);
  settings[setting::checkpoint] = random("checkpoint").scaled(10ms, 300ms);
  settings[setting::watermark_interval] = random("watermark_interval").scaled(100ms, 1s);
  settings[setting::session_limit] =
      random("session_limit").percent(10) ? random("session_limit").scaled(300ms, 3s) : kNoTimeLimit;

  settings[setting::flood_sample_events] = random("flood_sample_events").one_of({1u, 1u, 10u, 4000u});
  settings[setting::relays_run_filters] = random("relays_run_filters").percent(50);
  settings[setting::relay_fanout] = random("relay_fanout").one_of({0, 2, 2, 3, 3, 40, 40});
  settings[setting::relay_percent] = random("relay_percent").one_of({67, 1000});

  const auto shrink = [&](std::string_view name, std::uint64_t& bytes, std::int64_t least) {
    if (random(name).percent(70)) bytes = random(name).scaled(least, 64 * least);
  };
  settings[setting::segment_bytes] = random("segment_bytes").scaled(2 << 10, 64 << 10);
  shrink("cache_bytes", settings[setting::cache_bytes], 128);
  shrink("unsaved_bytes", settings[setting::unsaved_bytes], 512);
  shrink("chunk_bytes", settings[setting::chunk_bytes], 256);
  shrink("link_backlog_bytes", settings[setting::link_backlog_bytes], 512);
  shrink("client_backlog_bytes", settings[setting::client_backlog_bytes], 512);
  shrink("edge_backlog_bytes", settings[setting::edge_backlog_bytes], 4096);
  shrink("hold_bytes", settings[setting::hold_bytes], 128);
  shrink("catch_up_buffer_bytes", settings[setting::catch_up_buffer_bytes], 512);
  shrink("replay_cache_bytes", settings[setting::replay_cache_bytes], 256);
  settings[setting::value_history_bytes] = 64 << 10;  // A seed publishes too little to outrun more.
  if (random("session_imbalance").percent(25)) settings[setting::session_imbalance] = 1;
  if (random("warm_backup_bytes").percent(60)) settings[setting::warm_backup_bytes] = 0;
  if (random("third_copy_bytes").percent(50)) settings[setting::third_copy_bytes] = 0;
  settings[setting::memory_limit] = 1 << 30;
  // A match counts as 30 ns and checks are sampled every 20 us, so turns run out of time at all sorts of places.
  if (random("matching_per_turn").percent(30))
    settings[setting::matching_per_turn] = random("matching_per_turn").scaled(200ns, 30us);
  return settings;
}

}  // namespace

ClusterPlan draw_plan(World& world, bool has_three_sites) {
  const auto random = [&world](std::string_view choice) -> Random& {
    return world.random(fmt::format("plan.{}", choice));
  };
  ClusterPlan plan{draw_sites(random("sites"), has_three_sites)};
  plan.shape = draw_shape(world, plan.brokers_in_site.size());
  plan.settings = draw_settings(world);
  if (has_three_sites && random("two_sites").percent(80)) plan.settings[setting::copies] = "two-sites";
  plan.network.in_site = random("in_site").scaled(20us, 1ms);
  plan.network.between_sites = random("between_sites").scaled(1ms, 15ms);
  plan.network.jitter = random("jitter").scaled(10us, 5ms);
  plan.network.window_bytes = random("window_bytes").scaled(2 << 10, 256 << 10);
  plan.flush_time = random("flush_time").scaled(200us, 10ms);
  plan.workers = {random("workers").one_of({1u, 2u, 3u, 4u, 8u}), random("workers").scaled(20us, 10ms),
                  random("workers").one_of<Duration>({1ns, 1ns, 1us, 100us})};
  plan.network.handshakes = random("handshakes").one_of({0, 1});
  plan.network.dial_timeout = random("dial_timeout").one_of({1s, 120s});
  if (random("shares_hosts").percent(35))
    while (plan.brokers_on_host.size() < plan.brokers_in_site.size())
      plan.brokers_on_host.push_back(draw_hosts(random("hosts")));
  if (random("retention_bytes").percent(8))
    plan.settings[setting::retention_bytes] =
        plan.settings[setting::segment_bytes] * random("retention_bytes").scaled(8, 64) + (32 << 10);
  if (random("log_index_bytes").percent(3))
    plan.settings[setting::log_index_bytes] =
        SpaceBudget::kIndexBytesPerRecord * random("log_index_bytes").scaled(2000, 20'000);
  if (random("small_disks").percent(10) && !has_little_room(plan)) shrink_disks(world, plan);
  return plan;
}

/// The disks are really this small, and a flush that does not fit waits.
void shrink_disks(World& world, ClusterPlan& plan) {
  const std::uint64_t segment = plan.settings[setting::segment_bytes];
  plan.settings[setting::disk_reserve_bytes] = 16 * segment + (512 << 10);
  plan.disk_bytes = plan.settings[setting::disk_reserve_bytes] +
                    segment * world.random("plan.disk_bytes").between(8, 23) + (32 << 10);
}

std::uint64_t room_of(const ClusterPlan& plan) {
  return plan.disk_bytes ? *plan.disk_bytes - plan.settings[setting::disk_reserve_bytes]
                         : plan.settings[setting::retention_bytes];
}

bool has_little_room(const ClusterPlan& plan) {
  const Settings ample;
  return room_of(plan) < ample[setting::retention_bytes] ||
         plan.settings[setting::log_index_bytes] != ample[setting::log_index_bytes];
}

bool can_expire(const ClusterPlan& plan) { return plan.settings[setting::session_limit] != kNoTimeLimit; }

Duration least_fault_for_expiry(const ClusterPlan& plan) {
  constexpr int kFastestClock = 5;
  return plan.settings[setting::session_limit] / kFastestClock;
}

std::string describe(const ClusterPlan& plan) {
  const Settings& s = plan.settings;
  return fmt::format(
      "brokers {}, copies {}, {} streams, {} lanes, {} groups each, summaries judged by {} events, fan-out {}; silence "
      "{:.3}s, "
      "settle "
      "{:.3}s, "
      "session limit {:.3}s; bytes: retention {}, disk {}, index {}, segment {}, cache {}, unsaved {}, "
      "chunk {}, "
      "link {}, client {}, edge {}, hold {}, "
      "window {}",
      fmt::join(plan.brokers_in_site, "+"), s[setting::copies], plan.shape.streams, plan.shape.lanes,
      plan.shape.groups_per_broker, s[setting::flood_sample_events], s[setting::relay_fanout],
      seconds(s[setting::heartbeat_timeout]), seconds(s[setting::failback_delay]), seconds(s[setting::session_limit]),
      s[setting::retention_bytes], plan.disk_bytes.value_or(0), s[setting::log_index_bytes], s[setting::segment_bytes],
      s[setting::cache_bytes], s[setting::unsaved_bytes], s[setting::chunk_bytes], s[setting::link_backlog_bytes],
      s[setting::client_backlog_bytes], s[setting::edge_backlog_bytes], s[setting::hold_bytes],
      plan.network.window_bytes);
}

}  // namespace weir::sim
