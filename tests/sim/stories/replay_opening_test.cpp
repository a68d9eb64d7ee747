// Tests how a session that replays the past is opened and closed.

#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

TEST_F(Keyed, AReplayThatMustBeNewFencesNobody) {
  plan.settings[setting::keep] = 1h;
  begin();
  Subscriber& holder = subscriber("desk");
  std::optional<Code> ending;
  SessionOptions options{.name = "desk", .on_ended = [&](const Ending& end) { ending = end.error.code; }};
  options.mode = OpenMode::create;
  options.from = ReplayStart{time_now()};
  App& app = app_near("b5");
  app.core().open_session(std::move(options));
  app.wake();
  pass(5s);
  EXPECT_EQ(ending, Code::session_exists);
  EXPECT_TRUE(holder.active());
}

TEST_F(Keyed, AReplayClosesWithoutReadingTheRestAndIsResumed) {
  plan.settings[setting::keep] = 1h;
  plan.settings[setting::client_backlog_bytes] = 64 << 10;
  begin();
  const Time start = time_now();
  const std::vector<std::uint64_t> expected = publish_bulk(publisher(), "oak", 4000);
  Subscriber& first = screen({}, ReplayStart{start});
  first.subscribe(1, everything());
  ASSERT_TRUE(world.run_until([&] { return !first.received().empty(); }, 30s, 10us));
  first.close();
  EXPECT_EQ(ending_of(first), Code::closed);
  const std::size_t before = first.received().size();
  EXPECT_LT(before, expected.size() / 2);
  Subscriber& second = successor(first);
  pass(20s);
  EXPECT_EQ(second.received(), std::vector(expected.begin() + before, expected.end()));
}

}  // namespace
}  // namespace weir::sim
