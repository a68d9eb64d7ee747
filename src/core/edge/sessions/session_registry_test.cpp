#include "core/edge/sessions/session_registry.h"

#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct SessionRegistryTest : SessionsFixture {
  void on_stopping(Session& session) override { stopped.insert(session.name); }
  std::set<std::string> stopped;
};

TEST_F(SessionRegistryTest, StopsASessionAtOnceButTellsItsClientOnlyWhenTheLogIsSaved) {
  const SessionRef session = add_session("s");
  sessions.end(*session, end_reason(Code::fenced));
  sessions.flush_groups();
  EXPECT_THAT(stopped, ElementsAre("s"));
  EXPECT_EQ(group->attached_count(), 0u);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  log->save();
  EXPECT_THAT(clients.read(kClient), ElementsAre("ended fenced"));
  EXPECT_EQ(sessions.find({kClient, 1}), nullptr);
}

TEST_F(SessionRegistryTest, SaysNothingToAClientThatDisconnectedBeforeTheLogWasSaved) {
  const SessionRef session = add_session("s"), other = add_session("other", {kOtherClient, 1});
  sessions.end(*session, end_reason(Code::fenced));
  sessions.disconnect(*session->connection);
  save();
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  EXPECT_EQ(sessions.find(kClient), nullptr);
  EXPECT_TRUE(other->is_active());
}

TEST_F(SessionRegistryTest, RedirectsTheSessionsOfAGroupThatIsStuckWithoutABackupOrHasGone) {
  add_session("first");
  sessions.redirect_from_stuck_groups();
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  log->stuck_without_backup = true;
  sessions.redirect_from_stuck_groups();
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect"));

  add_session("second", {kClient, 2});
  add_session("third", {kClient, 3});
  sessions.remove_group(FakeGroupLog::kId);
  EXPECT_THAT(clients.read(kClient), ElementsAre("redirect", "redirect"));
}

TEST_F(SessionRegistryTest, AnExpiredSessionLeavesATombstoneUnlessItIsTemporary) {
  add_session("durable", {kClient, 1});
  add_session("~temporary", {kClient, 2});
  for (const char* name : {"durable", "~temporary"})
    sessions.end_permanently(*group, *log->table.find(name), Code::session_expired);
  EXPECT_THAT(erased, IsEmpty());
  save();
  EXPECT_EQ(log->table.find("durable")->ended, Code::session_expired);
  EXPECT_EQ(log->table.find("~temporary"), nullptr);
  EXPECT_THAT(erased, ElementsAre("~temporary"));
}

TEST_F(SessionRegistryTest, ReleasesANameOnlyIfItIsStillUnusedWhenTheLogIsSaved) {
  for (const char* name : {"unused", "taken"}) sessions.release_if_unused(FakeGroupLog::kId, name, 5);
  add_session("taken");
  save();
  EXPECT_THAT(erased, ElementsAre("unused"));
}

TEST_F(SessionRegistryTest, AGroupsLowWatermarkMovesOnlyOnceTheLogIsSaved) {
  group->save_low_watermark({7});
  group->flush();
  EXPECT_THAT(group->saved_low_watermark(), IsEmpty());
  log->save();
  EXPECT_THAT(group->saved_low_watermark(), ElementsAre(7));
}

TEST_F(SessionRegistryTest, WhatADeliveryTouchesIsInOneCacheLine) {
  const SessionRef session = add_session("s");
  const auto byte_offset = [](const void* field, const void* object) {
    return static_cast<const char*>(field) - static_cast<const char*>(object);
  };
  EXPECT_EQ(byte_offset(&session->references, session.get()), 64) << "the first field after those that rounds read";
  EXPECT_LE(byte_offset(&session->connection->backlog + 1, session->connection), 64);
}

}  // namespace
}  // namespace weir
