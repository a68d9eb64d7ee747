// Orders to recover a log are given at random, while brokers stop, return and are cut off, and swaps are held up.

#include <boost/json.hpp>

#include "core/cluster/placements.h"
#include "core/directory/keys.h"
#include "protocol/directory_value.h"
#include "tests/sim/nodes/journal_contents.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

/// The parameter is the seed. One holder's disk always stays intact.
class RandomOrders : public Story, public testing::WithParamInterface<int> {
 protected:
  void publish(int count) {
    Publisher& feed = publisher(fmt::format("feed{}", owed.size()), "b4");
    for (const std::uint64_t serial : publish_bulk(feed, "red", count)) owed.push_back(serial);
    feed.app().kill();
  }
  /// Does not wait for the answer.
  void order(Machine& machine, std::string_view op, bool empty) {
    if (!machine.up()) return;
    const std::string seen = cluster->ask(machine, fmt::format(R"({{"op":"placement","log":"{}"}})", log));
    if (seen.find("moment") == seen.npos) return;
    boost::json::object request = boost::json::parse(seen).as_object();
    request.erase("order");
    request.insert({{"op", op}, {"log", log}, {"empty", empty}});
    machine.process().ask(boost::json::serialize(request), [](const std::string&) {});
  }
  void take_a_step(Machine& machine) {
    const std::uint64_t choice = random.percent(40) ? 0 : random.below(12);
    if (!machine.up()) machine.start();
    if (choice < 5) {
      pass(3s);
      awaited = random.one_of({"recovery_forced", "entry_given_up", "entry_given_up", "snapshot_installed"});
      order(machine, "recover", random.percent(60));
      world.run_until([this] { return awaited.empty(); }, 3s);
      pass(random.scaled(100us, 50ms));
      if (random.percent(40)) return isolate(machine);
      if (random.percent(70)) machine.crash(Crash::power_cut);
    }
    if (choice == 5) order(machine, "settle", false);
    if (choice == 6) machine.crash();
    if (choice == 7) release_all();
    if (choice == 8) cluster->etcd().hold_swaps(machine.host());
    if (choice == 9) cluster->etcd().let_swaps_through();
    pass(random.scaled(1ms, 3s));
  }
  bool was_started_afresh() {
    return std::ranges::any_of(cluster->etcd().keys(), [](const auto& entry) {
      return (entry.first.starts_with("streams/") || entry.first.starts_with("groups/")) &&
             decode_directory_value<Placement>(directory::value_from(0, entry.second).bytes).value().reset_count > 0;
    });
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  const std::string log = random.percent(75) ? kStream : "sessions-b5-0";
  std::vector<std::uint64_t> owed;
  std::string_view awaited;  ///< The notice after which the next fault strikes.
  bool has_given_up = false;
};
INSTANTIATE_TEST_SUITE_P(, RandomOrders, testing::Range(1, 101));

TEST_P(RandomOrders, LoseOnlyWhatEtcdHasRecordedAndNothingInSilence) {
  begin();
  Subscriber& absent = subscriber("absent");
  acknowledged(absent.subscribe(1, everything()));
  absent.app().kill();
  publish(40);
  Machine& former = holder(log, "backup");
  former.crash();
  pass(5s);
  publish(10);
  pass(1s);
  std::array involved{&holder(log, "primary"), &holder(log, "backup"), &former, &broker("b4")};
  for (Machine* machine : {involved[0], involved[1]}) machine->crash();
  if (random.percent(50)) std::swap(involved[0], involved[1]);
  const std::uint64_t spoiled = random.below(50);
  for (Drive* failing : {&involved[1]->drive(), &former.drive()}) {
    for (const StoredRecord& record : records_on(*failing))
      if (record.log == LogId{0} && record.is_entry() && count_of(record.offset) == spoiled)
        spoil(*failing, record, random);
    if (random.percent(15)) failing->damage(Damage::emptied);
  }

  cluster->on_notice = [this](Machine&, std::string_view what) {
    if (what == awaited) awaited = {};
    has_given_up |= what == "entry_given_up";
  };
  if (random.percent(70)) former.start();
  // The intact holder is the slowest to return.
  for (auto steps = random.between(2, 12); steps > 0; --steps)
    take_a_step(*involved[random.percent(6) ? 0 : 1 + random.below(3)]);

  release_all();
  cluster->etcd().let_swaps_through();
  for (Machine* machine : involved)
    if (!machine->up()) machine->start();
  pass(10s);
  for (const bool empty : {false, true})
    for (Machine* machine : cluster->machines()) {
      order(*machine, "recover", empty);
      pass(200ms);
    }
  until_replicated();

  if (has_given_up || was_started_afresh()) absent.life().may_end_with = Code::data_lost;
  Subscriber& back = successor(absent);
  until([&] { return back.received() == owed || back.ending(); }, "every event, or word of a loss");
}

}  // namespace
}  // namespace weir::sim
