// Publishers' names that are deleted, by an order or because they were generated and their process has gone.

#include <boost/json.hpp>

#include "core/broker/clients/settings.h"
#include "ports/name_keys.h"
#include "tests/sim/nodes/publisher_deletion.h"
#include "tests/sim/stories/keyed_story.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

namespace json = boost::json;

class ADeletedPublisher : public Keyed {
 protected:
  const Request& order_deletion() {
    const std::deque<Request>& orders = cluster->history().deletions["feed"];
    const std::size_t before = orders.size();
    delete_publisher(*cluster, "feed");
    until([&] { return orders.size() > before; }, "the order to be given");
    return orders.back();
  }
  Publisher& sequenced(std::optional<std::int64_t> resume_after = {}, std::uint64_t epoch = 0) {
    PublisherOptions options;
    options.resume_after = resume_after;
    options.sequence_epoch = epoch;
    return app_near("a3").publisher("feed", {}, Sequencing::sequenced, options);
  }
};

TEST_F(ADeletedPublisher, HasItsKeysLeaveThroughAFailoverAndItsSuccessorKeepsItsOwn) {
  begin();
  Subscriber& watcher = screen();
  acknowledged(watch(watcher, everything()));
  Publisher& feed = keyed();
  publish_keys(feed, 3000);
  acknowledged(order_deletion());
  until([&] { return !watcher.record().leaves.empty(); });
  ASSERT_LT(watcher.record().leaves.size(), 3000);
  primary().crash();
  const Publication& next = acknowledged(keyed().publish({.topic = "k7", .level = 1}));
  until_received(watcher, next);
  EXPECT_EQ(watcher.record().leaves.size(), 3000);
  EXPECT_EQ(ending_of(feed), Code::fenced);
  pass(2s);
  EXPECT_THAT(snapshot_of(everything()), testing::ElementsAre(next.serial));
  primary().start();
}

TEST_F(ADeletedPublisher, ThatWasCutOffIsFencedInsteadOfSendingAgain) {
  begin();
  Subscriber& desk = subscriber();
  acknowledged(desk.subscribe(1, everything()));
  Publisher& feed = publisher();
  for (Machine* machine : cluster->machines()) hold(machine->host(), feed.app().host());
  const Publication& unanswered = feed.publish({"red"});
  until_received(desk, unanswered);
  acknowledged(order_deletion());
  release_all();
  EXPECT_EQ(ending_of(feed), Code::fenced);
  const Publication& next = acknowledged(publisher().publish({"blue"}));
  until_received(desk, next);
  EXPECT_THAT(desk.received(), testing::ElementsAre(unanswered.serial, next.serial));
}

TEST_F(ADeletedPublisher, WithASequenceMustSayWhereItGoesOn) {
  begin();
  cluster->history().lost_publishers.insert("feed");
  acknowledged(sequenced().publish({.topic = "red", .sequence = 7}));
  acknowledged(order_deletion());
  acknowledged(publisher().publish({"one without a sequence settles nothing"}));
  primary().crash();
  EXPECT_EQ(ending_of(sequenced()), Code::data_lost);
  Publisher& resumed = sequenced(/*resume_after=*/7);
  EXPECT_EQ(answered(resumed.publish({.topic = "red", .sequence = 7})).code, Code::duplicate);
  acknowledged(resumed.publish({.topic = "red", .sequence = 8}));
  acknowledged(order_deletion());
  acknowledged(sequenced({}, /*epoch=*/1).publish({.topic = "red", .sequence = 1}));
  EXPECT_EQ(answered(sequenced().publish({.topic = "red", .sequence = 9})).code, Code::duplicate);
  primary().start();
}

TEST_F(ADeletedPublisher, IsNotDeletedAgainByALateCopyOfTheOrder) {
  begin();
  acknowledged(publisher().publish({"red"}));
  json::object order = json::parse(cluster->ask(primary(), R"({"op":"publisher","name":"feed"})")).as_object();
  order["op"] = "delete_publisher";
  order["name"] = "feed";
  acknowledged(order_deletion());
  Publisher& next = publisher();
  EXPECT_THAT(cluster->ask(primary(), json::serialize(order)), testing::HasSubstr("conflict"));
  acknowledged(next.publish({"blue"}));
}

struct PublishersRoom : testing::Test {
  PublishersRoom() { secure.add_tenant("acme", R"(,"publishers":2)"); }

  RawChannel open(const std::string& name) {
    wire::Open request{.role = wire::Role::publisher, .name = name, .instance = ++instances};
    request.is_generated = wire::is_generated_publisher(name);
    RawChannel channel = secure.open("acme", secure.connect("acme"), request);
    channel.publish({Event().set("n", 1)});
    secure.until([&] { return channel.is_answered(); }, "the answer");
    return channel;
  }
  static std::string generated(int number) { return fmt::format("pub~{:012x}", number); }
  static wire::Opened opened(const RawChannel& channel) { return channel.connection->received<wire::Opened>().back(); }
  static void close(const RawChannel& channel) {
    channel.connection->send(wire::Close{.channel = channel.number, .is_final = true});
  }
  bool is_bound(const RawChannel& channel) {
    return secure.cluster().has_in_directory(std::string(kPublisherKeys).append(opened(channel).id_name));
  }
  void erase(const std::string& name) {
    const std::deque<Request>& orders = secure.cluster().history().deletions["acme/" + name];
    delete_publisher(secure.cluster(), "acme/" + name);
    secure.until([&] { return !orders.empty() && orders.back().acknowledged(); }, "the deletion");
  }

  SecureCluster secure{Settings().with(setting::unnamed_publisher_limit, 20s), /*streams=*/3};
  std::uint64_t instances = 0;
};

TEST_F(PublishersRoom, IsFreeOnceAGeneratedNameHasClosedAndNothingOfItStays) {
  std::vector<RawChannel> feeds;
  for (int run = 0; run < 20; ++run) close(feeds.emplace_back(open(generated(run))));
  secure.until([&] { return std::ranges::none_of(feeds, [&](const RawChannel& feed) { return is_bound(feed); }); },
               "the bindings to go");
  secure.world().run_for(1s);
  for (const RawChannel& feed : feeds)
    for (Machine* machine : secure.cluster().machines()) {
      const json::object question{{"op", "publisher"}, {"name", opened(feed).id_name}};
      EXPECT_FALSE(
          json::parse(secure.cluster().ask(*machine, json::serialize(question))).as_object().contains("publisher"));
    }
}

TEST_F(PublishersRoom, IsFreeOnceAGeneratedNamesProcessHasBeenAwayTooLongAndThatIsThenTold) {
  const RawChannel away = open(generated(1)), idle = open(generated(2));
  away.connection->send(wire::Close{away.number});
  secure.world().run_for(15s);
  EXPECT_TRUE(is_bound(away));
  secure.until([&] { return !is_bound(away); }, "the binding to go");
  secure.world().run_for(1s);
  EXPECT_TRUE(is_bound(idle));

  const std::string name = generated(1);
  wire::Open again{
      away.connection->new_channel(), wire::Role::publisher, name, /*instance=*/1, /*resuming=*/true, opened(away).log};
  again.claim = opened(away).claim;
  again.is_generated = true;
  away.connection->send(again);
  secure.until([&] { return !away.connection->received<wire::Ended>().empty(); }, "the refusal");
  EXPECT_EQ(away.connection->received<wire::Ended>().back().code, Code::data_lost);
  EXPECT_NO_THROW(open(generated(3)));
}

TEST_F(PublishersRoom, IsFreeOnceANameIsDeletedButOpeningThatAgainTakesIt) {
  const RawChannel first = open("first");
  open("second");
  EXPECT_THROW(open("third"), std::exception);
  erase("first");
  open("third");
  EXPECT_THROW(open("first"), std::exception);
  erase("second");
  EXPECT_GT(opened(open("first")).id_base, opened(first).id_base);
  EXPECT_THROW(open("second"), std::exception);
}

TEST(AStreamsRoom, IsFreeOnceAGeneratedNameHasClosed) {
  SecureCluster secure{Settings().with(setting::max_publishers, 1)};
  secure.add_tenant("acme");
  wire::Open request{.role = wire::Role::publisher, .name = "pub~0123456789ab", .instance = 1};
  request.is_generated = true;
  const RawChannel feed = secure.open("acme", secure.connect("acme"), request);
  feed.connection->send(wire::Close{.channel = feed.number, .is_final = true});
  secure.world().run_for(1s);
  EXPECT_NO_THROW(secure.open("acme", secure.connect("acme"), wire::Role::publisher, "another"));
}

}  // namespace
}  // namespace weir::sim
