// A new backup is sent a large state a slice at a time, while that state goes on changing.

#include "core/broker/clients/settings.h"
#include "core/cluster/settings.h"
#include "core/log/replication/messages.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class LargeSnapshot : public Story {
 protected:
  static constexpr int kSessions = 400;

  /// Fills the edge's session group with some 200 kB, and counts the snapshots' bytes from then on.
  void begin_with_many_sessions() {
    plan.settings[setting::chunk_bytes] = 1 << 10;
    plan.settings[setting::unsaved_bytes] = 8 << 10;
    plan.settings[setting::session_imbalance] = kSessions;
    begin();
    App& app = app_near(edge().name());
    for (int number = 0; number < kSessions; ++number) {
      subs.push_back(&app.subscriber(cluster->new_session(fmt::format("desk{}", number))));
      subs.back()->subscribe(1, topic_is(std::string(400, 'x')));
    }
    for (Subscriber* sub : subs) acknowledged(sub->subscribe(2, topic_is("old")));
    cluster->network().tamper = [this](std::string& frame) {
      if (frame[0] == static_cast<char>(wire::PeerType::snapshot_part)) snapshot_bytes += frame.size();
    };
  }

  std::vector<Subscriber*> subs;
  std::size_t snapshot_bytes = 0;
};

TEST_F(LargeSnapshot, GoesNoFasterThanTheLearnersDisk) {
  begin_with_many_sessions();
  for (const char* name : {"b2", "b3", "b4"}) broker(name).drive().hang_writes(true);
  kill_for_good(broker("b1"));
  pass(500ms);
  EXPECT_THAT(snapshot_bytes, testing::AllOf(testing::Gt(0), testing::Lt(100'000)));

  for (const char* name : {"b2", "b3", "b4"}) broker(name).drive().hang_writes(false);
  until_replicated();
  EXPECT_GT(snapshot_bytes, 160'000);
}

TEST_F(LargeSnapshot, GoesElsewhereIfTheBackupComesBackWithAnEmptyDiskThatHangs) {
  begin_with_many_sessions();
  // With these slow disks, the backup is up again before a learner has had the whole snapshot.
  for (const char* name : {"b2", "b3", "b4"}) broker(name).drive().set_crawling(50ms);
  Machine& old_backup = broker("b1");
  old_backup.crash();
  old_backup.drive().damage(Damage::emptied);
  old_backup.drive().hang_writes(true);
  old_backup.start();
  acknowledged(subs.front()->modify(2, topic_is("new")));
  old_backup.drive().hang_writes(false);
}

TEST_F(LargeSnapshot, KeepsTheChangesThatAreMadeWhileItIsOnItsWay) {
  begin_with_many_sessions();
  Publisher& pub = publisher();
  for (const char* name : {"b2", "b3", "b4"}) broker(name).drive().set_crawling(50ms);
  drain(broker("b1"));
  until([&] { return snapshot_bytes > 10'000; }, "the snapshot to begin");
  // One session has been sent already, and the other has not.
  for (Subscriber* sub : {subs.front(), subs.back()}) acknowledged(sub->modify(2, topic_is("new")));
  ASSERT_LT(snapshot_bytes, 160'000);
  pass(5s);
  ASSERT_EQ(cluster->report().roles_of("b1"), 0);

  // From here on there is only the state that was sent, and only as the disks have it.
  for (const bool is_for_good : {false, true}) {
    for (Machine* machine : cluster->machines()) machine->crash(Crash::power_cut);
    if (is_for_good) edge().drive().damage(Damage::emptied);
    for (Machine* machine : cluster->machines()) machine->start();
    until_replicated();
  }
  const Publication& event = acknowledged(pub.publish({"new"}));
  for (Subscriber* sub : {subs.front(), subs.back()}) until_received(*sub, event);
  until_received(*subs[kSessions / 2], acknowledged(pub.publish({"old"})));
}

}  // namespace
}  // namespace weir::sim
