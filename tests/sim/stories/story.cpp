#include "tests/sim/stories/story.h"

#include <cstdlib>

#include "core/cluster/settings.h"
#include "core/log/placement/site_lease.h"
#include "core/log/settings.h"
#include "core/transit/stream/settings.h"
#include "protocol/order_lifetime.h"

namespace weir::sim {
namespace {
constexpr Duration kPatience = 30s;
}

Story::Story() : world(1, std::getenv("WEIR_TRACE") ? Trace::story : Trace::nothing) {
  plan.brokers_in_site = {4, 5};
  plan.shape = {.sites = 2, .streams = 2, .lanes = 2, .groups_per_broker = 1};
  plan.settings[setting::segment_bytes] = 16 << 10;
  plan.settings[setting::cache_bytes] = plan.settings[setting::chunk_bytes] = 4 << 10;
  plan.settings[setting::value_history_bytes] = 64 << 10;
}

void Story::begin() {
  cluster.emplace(world, plan);
  until_replicated();
  ASSERT_EQ(holder(kStream, "primary").name(), primary().name());
  ASSERT_EQ(holder(kStream, "backup").name(), backup().name());
}

void Story::TearDown() {
  busy = false;
  world.run_until([&] { return check_all(cluster->history(), true).empty(); }, kPatience, 100ms);
  for (const auto& [promise, detail] : check_all(cluster->history(), true)) ADD_FAILURE() << promise << ": " << detail;
}

Machine& Story::holder(const std::string& log, std::string_view role) {
  const ClusterReport report = cluster->report();
  const ClusterReport::Copy* copy = report.find(log, role);
  if (!copy) throw std::runtime_error(fmt::format("{} has no {}", log, role));
  return broker(copy->broker);
}

App& Story::app_near(std::string_view name) {
  SimNetwork& network = cluster->network();
  Host& host = network.add_host(fmt::format("host{}", network.hosts().size()), broker(name).host().site);
  host.distance = broker(name).host().distance;
  return cluster->start_app(host, broker(name));
}

Publisher& Story::publisher(std::string name, std::string_view near, std::optional<Predicate> advertises) {
  Publisher& pub = app_near(near).publisher(std::move(name), std::move(advertises));
  until([&] { return pub.opened(); }, "the publisher to open");
  return pub;
}

Subscriber& Story::subscriber(std::string name, std::string_view near) {
  Subscriber& sub = app_near(near).subscriber(cluster->new_session(std::move(name)));
  until([&] { return sub.opened(); }, "the session to open");
  return sub;
}

Subscriber& Story::successor(Subscriber& earlier) {
  Subscriber& sub = app_near("b2").subscriber(earlier.life());
  until([&] { return sub.opened() || sub.left(); }, "the session to open");
  return sub;
}

void Story::until(const std::function<bool()>& happens, std::string_view what) {
  if (!world.run_until(happens, kPatience, 100us)) throw std::runtime_error(fmt::format("waited in vain for {}", what));
}

void Story::until_replicated() {
  std::string why;
  if (!world.run_until([&] { return (why = cluster->report().why_not_replicated()).empty(); }, kPatience, 100ms))
    throw std::runtime_error("the cluster is not fully replicated: " + why);
}

void Story::until_received(Subscriber& subscriber, const Publication& event) {
  until([&] { return std::ranges::count(subscriber.received(), event.serial) > 0; }, event.describe());
}

Code Story::ending_of(Actor& actor) {
  until([&] { return actor.ending().has_value(); }, actor.name() + " to end");
  return *actor.ending();
}

std::vector<std::uint64_t> Story::publish_bulk(Publisher& pub, const std::string& topic, int count) {
  std::vector<std::uint64_t> serials;
  while (count-- > 0) serials.push_back(acknowledged(pub.publish({.topic = topic, .payload_bytes = 1000})).serial);
  return serials;
}

void Story::keep_busy(Publisher& pub, Subscriber& sub) {
  busy = true;
  acknowledged(sub.subscribe(100, topic_is("busy")));
  churn(pub, sub, 0);
}

void Story::churn(Publisher& pub, Subscriber& sub, int round) {
  if (!busy || !pub.active() || !sub.active()) return;
  pub.publish({"busy", round % 10 * 1.0});
  if (round % 7 == 0) sub.modify(100, {{Clause{.topics = {"busy"}, .at_least = round % 5}}});
  world.after(20ms, [=, this, &pub, &sub] { churn(pub, sub, round + 1); });
}

void Story::reset_link(Machine& one, Machine& other) {
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &one.host() && socket->peer->host == &other.host()) cluster->network().reset(*socket);
}

void Story::lose_unflushed(Machine& machine) {
  machine.drive().back_up();
  machine.crash(Crash::power_cut);
  machine.drive().damage(Damage::rolled_back);
  machine.drive().set_slow({});
}

void Story::drain(Machine& machine) {
  command(broker("b2"), fmt::format(R"({{"op":"drain","broker":"{}","state":"draining"}})", machine.name()));
}

void Story::command(Machine& machine, const std::string& json) {
  std::string reply = cluster->ask(machine, json);
  // As `weir recover` does, it repeats an order until the holders' lease has run out.
  for (const Duration end = world.now() + kSiteLease + 10s;
       reply.find(kHoldersMayBeCutOff) != reply.npos && world.now() < end;)
    reply = cluster->ask(machine, json);
  EXPECT_THAT(reply, testing::Not(testing::AnyOf("", testing::HasSubstr("error"))));
}

void Story::recover_stuck_logs(bool empty) {
  const ClusterReport report = cluster->report();
  for (const auto& [log, copies] : report.logs) {
    if (std::ranges::any_of(copies, &ClusterReport::Copy::in_sync)) continue;
    const auto holder =
        std::ranges::find_if(copies, [](const ClusterReport::Copy& copy) { return copy.role != "spare"; });
    ASSERT_NE(holder, copies.end());
    command(broker(holder->broker), fmt::format(R"({{"op":"recover","log":"{}","empty":{}}})", log, empty));
  }
}

}  // namespace weir::sim
