// Corrupts the frames that brokers get from clients and from each other, in a simulated cluster that is at work. It
// starts from real frames, because made-up ones would be rejected for their replication ids and flow numbers. A lying
// peer can make a broker wrong, so only crashes count.

#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "core/transit/stream/settings.h"
#include "fuzz.h"
#include "tests/sim/nodes/cluster.h"

namespace weir {
namespace {

using namespace sim;

/// Replaces `removed` bytes at `byte_offset` of the frame of that type that follows `skipped` others.
struct Edit {
  char type;
  std::uint8_t skipped, byte_offset, removed;
  Bytes inserted;
};

std::vector<Edit> read_edits(Bytes input) {
  std::vector<Edit> edits;
  for (Reader in(input); !in.empty() && edits.size() < 8;) {
    const auto byte = [&] { return in.fixed<std::uint8_t>(); };
    edits.push_back({static_cast<char>(byte()), byte(), byte(), byte(), in.bytes(byte() % 32)});
  }
  return edits;
}

/// Makes every kind of frame flow: a replay, a snapshot, a takeover, a backfill, and a copy that is released.
void play(Cluster& cluster) {
  World& world = cluster.world();
  Machine &first = cluster.machine("a1"), &second = cluster.machine("a2");
  App& app = cluster.start_app(cluster.network().add_host("host", 0), second);
  Publisher& pub = app.publisher("feed", topic_is("red"));
  Subscriber &sub = app.subscriber(cluster.new_session("desk")), &away = app.subscriber(cluster.new_session("away"));
  sub.subscribe(1, topic_is("red"));
  away.subscribe(1, everything());
  Publisher& keyed = app.publisher("quotes", {}, Sequencing::none, {.key = "topic"});
  SessionLife& life = cluster.new_session("screen");
  life.uses_keys = true;
  life.conflate = 10ms;
  Subscriber& screen = app.subscriber(life, SessionOptions{.from = ReplayStart{Time(1'800'000'000s)}});
  screen.subscribe(1, everything());
  const auto work = [&](Duration time) {
    for (int events = 0; events < 3 && pub.active(); ++events) pub.publish({events ? "red" : "blue"});
    if (sub.active()) sub.modify(1, {{Clause{.topics = {"red"}, .below = 1 + seconds(world.now())}}});
    for (int level = 0; level < 3 && keyed.active(); ++level)
      keyed.publish({.topic = "red", .level = 1.0 * level, .deletes = level == 0});
    if (screen.active()) screen.send({{}, ChangeOp::modify, 1, {{Clause{.at_least = 2}}}, false, {true, true}});
    world.run_for(time);
  };
  work(300ms);
  away.drop();
  work(50ms);
  first.crash();
  work(100ms);
  first.start();
  app.subscriber(away.life());
  app.subscriber(cluster.new_session("back-test"),
                 SessionOptions{.from = ReplayStart{.publisher = "feed", .number = 2}})
      .subscribe(1, everything());
  app.core().ask(R"({"op":"drain","broker":"a3","state":"active"})", 1s, [](Result<std::string>) {});
  work(500ms);
}

}  // namespace

void fuzz(Bytes input) {
  World world(1);
  ClusterPlan plan{.brokers_in_site = {3}, .shape = {.groups_per_broker = 1}};
  plan.settings[setting::heartbeat] = plan.settings[setting::watermark_interval] = 50ms;
  plan.settings[setting::failback_delay] = 100ms;
  plan.settings[setting::chunk_bytes] = 128;
  plan.settings[setting::keep] = 1h;
  Cluster cluster(world, plan);

  std::map<char, int> seen;
  cluster.network().tamper = [&, edits = read_edits(input)](std::string& frame) {
    const char type = frame[0];
    const int earlier = seen[type]++;
    for (const Edit& edit : edits)
      if (edit.type == type && edit.skipped == earlier) {
        frame.replace(edit.byte_offset % frame.size(), edit.removed, edit.inserted);
        frame.resize(std::max(frame.size(), 1ul));
      }
  };
  play(cluster);
}

}  // namespace weir
