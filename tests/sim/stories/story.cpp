#include "tests/sim/stories/story.h"

#include <cstdlib>

namespace weir::sim {
namespace {
constexpr Duration kPatience = 30s;
}

Story::Story() : world(1, std::getenv("WEIR_TRACE") ? Trace::story : Trace::nothing) {
  plan.brokers_in_site = {4, 5};
  plan.shape = {.sites = 2, .streams = 2, .lanes = 2, .groups_per_broker = 1};
  plan.settings.segment_bytes = 16 << 10;
  plan.settings.cache_bytes = plan.settings.chunk_bytes = 4 << 10;
}

void Story::begin() {
  cluster.emplace(world, plan);
  until_whole();
  ASSERT_EQ(holder(kStream, "primary").name(), primary().name());
  ASSERT_EQ(holder(kStream, "backup").name(), backup().name());
}

void Story::TearDown() {
  busy = false;
  world.run_until([&] { return check_all(cluster->history(), true).empty(); }, kPatience, 100ms);
  for (const auto& [promise, detail] : check_all(cluster->history(), true)) ADD_FAILURE() << promise << ": " << detail;
}

Machine& Story::holder(const std::string& log, std::string_view role) {
  const Census census = cluster->census();
  const Census::Copy* copy = census.find(log, role);
  if (!copy) throw std::runtime_error(fmt::format("{} has no {}", log, role));
  return broker(copy->broker);
}

App& Story::app_near(std::string_view name) {
  Fabric& fabric = cluster->fabric();
  Host& host = fabric.add_host(fmt::format("host{}", fabric.hosts().size()), broker(name).host().site);
  host.distance = broker(name).host().distance;
  return cluster->start_app(host, broker(name));
}

Publisher& Story::publisher(std::string name, std::string_view near, std::optional<Predicate> advertises) {
  Publisher& feed = app_near(near).publisher(std::move(name), std::move(advertises));
  until([&] { return feed.opened(); }, "the publisher to open");
  return feed;
}

Subscriber& Story::subscriber(std::string name, std::string_view near) {
  Subscriber& desk = app_near(near).subscriber(cluster->new_session(std::move(name)));
  until([&] { return desk.opened(); }, "the session to open");
  return desk;
}

Subscriber& Story::successor(Subscriber& earlier) {
  Subscriber& desk = app_near("b2").subscriber(earlier.life());
  until([&] { return desk.opened() || desk.left(); }, "the session to open");
  return desk;
}

void Story::until(const std::function<bool()>& happens, std::string_view what) {
  if (!world.run_until(happens, kPatience, 100us)) throw std::runtime_error(fmt::format("waited in vain for {}", what));
}

void Story::until_whole() {
  std::string why;
  if (!world.run_until([&] { return (why = cluster->census().why_not_whole()).empty(); }, kPatience, 100ms))
    throw std::runtime_error("the cluster is not whole: " + why);
}

void Story::until_received(Subscriber& subscriber, const Publication& event) {
  until([&] { return std::ranges::count(subscriber.received(), event.serial) > 0; }, event.describe());
}

Code Story::ending_of(Actor& actor) {
  until([&] { return actor.ending().has_value(); }, actor.name() + " to end");
  return *actor.ending();
}

std::vector<std::uint64_t> Story::publish_bulk(Publisher& feed, const std::string& topic, int count) {
  std::vector<std::uint64_t> serials;
  while (count-- > 0) serials.push_back(acknowledged(feed.publish({.topic = topic, .payload_bytes = 1000})).serial);
  return serials;
}

void Story::keep_busy(Publisher& feed, Subscriber& desk) {
  busy = true;
  acknowledged(desk.subscribe(100, topic_is("busy")));
  churn(feed, desk, 0);
}

void Story::churn(Publisher& feed, Subscriber& desk, int round) {
  if (!busy || !feed.active() || !desk.active()) return;
  feed.publish({"busy", round % 10 * 1.0});
  if (round % 7 == 0) desk.modify(100, {{Clause{.topics = {"busy"}, .at_least = round % 5}}});
  world.after(20ms, [=, this, &feed, &desk] { churn(feed, desk, round + 1); });
}

void Story::reset_link(Machine& one, Machine& other) {
  for (Socket* socket : cluster->fabric().open_sockets())
    if (socket->host == &one.host() && socket->peer->host == &other.host()) cluster->fabric().reset(*socket);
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
  EXPECT_THAT(cluster->ask(machine, json), testing::Not(testing::AnyOf("", testing::HasSubstr("error"))));
}

void Story::recover_stuck_logs(bool empty) {
  const Census census = cluster->census();
  for (const auto& [log, copies] : census.logs) {
    if (std::ranges::any_of(copies, &Census::Copy::settled)) continue;
    const auto holder = std::ranges::find_if(copies, [](const Census::Copy& copy) { return copy.role != "spare"; });
    ASSERT_NE(holder, copies.end());
    command(broker(holder->broker), fmt::format(R"({{"op":"recover","log":"{}","empty":{}}})", log, empty));
  }
}

}  // namespace weir::sim
