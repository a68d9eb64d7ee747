// A session whose stored filter this version of the broker does not accept.

#include "core/edge/sessions/session_table.h"
#include "core/log/storage/local_log.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class StoredFilter : public Story {
 protected:
  /// Gives the first session of b5's group that filter, on the disks of both holders, as another version might have.
  void store(wire::SubscriptionId id, Bytes selector) {
    pass(5s);
    const LogId group{plan.shape.streams + 8};
    Buffer entry;
    wire::write(entry, SessionTable::FilterPut{1, id, selector});
    for (Machine* machine : {&edge(), &broker("b1")}) machine->crash();
    for (Machine* machine : {&edge(), &broker("b1")}) append(machine->drive(), group, entry.view());
    for (Machine* machine : {&edge(), &broker("b1")}) machine->start();
    until_replicated();
  }

 private:
  void append(Drive& drive, LogId log, Bytes entry) {
    Context context;
    context.settings = plan.settings;
    context.clock.now = Instant{} + 1h;
    Journal journal(context, drive);
    LocalLog local_log(journal, log);
    drive.mount([&](std::uint64_t token) { journal.on_flushed(token); });
    journal.load([&](const Record& record, Location location) {
      if (record.log == log) local_log.restore(record, location);
    });
    ASSERT_NE(local_log.head(), 0);
    local_log.append(local_log.head() + 1, entry);
    journal.work();
    until([&] { return journal.flushed() == journal.written(); }, "the entry to be flushed");
    drive.unmount(/*power_lost=*/false);
  }
};

TEST_F(StoredFilter, ThatIsNotAcceptedEndsEveryProcessAndLosesNothing) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::invalid_filter;
  acknowledged(sub.subscribe(1, topic_is("red")));

  store(1, "topic RESEMBLES 'red'");
  const Publication& event = acknowledged(pub.publish({"red"}));
  EXPECT_EQ(ending_of(sub), Code::invalid_filter);
  EXPECT_EQ(ending_of(successor(sub)), Code::invalid_filter);

  // This is as if the brokers had gone back to the version that accepted it.
  store(1, topic_is("red").selector());
  until_received(successor(sub), event);
}

}  // namespace
}  // namespace weir::sim
