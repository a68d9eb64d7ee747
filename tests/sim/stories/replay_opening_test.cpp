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

/// The parameter says whether the broker that refused it dies too.
class ARefusedReplay : public Keyed, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ARefusedReplay, testing::Bool());

TEST_P(ARefusedReplay, EndsWithItsFiltersCodeThoughTheFirstAnswersAreLost) {
  plan.settings[setting::keep] = 1h;
  begin();
  std::vector<Code> answers;
  std::optional<Code> ending;
  SessionOptions options{.name = "desk", .on_ended = [&](const Ending& end) { ending = end.error.code; }};
  options.on_answer = [&](const ChangeAnswer& answer) { answers.push_back(answer.code); };
  options.from = ReplayStart{.time = time_now(), .subscriptions = 2};
  bool has_ended = false;
  cluster->network().tamper = [&](std::string& frame) {
    const bool is_ending = frame[0] == raw(wire::ClientType::ended);
    if (is_ending || frame[0] == raw(wire::ClientType::refused)) frame.assign(1, raw(wire::ClientType::heartbeat));
    has_ended |= is_ending;
  };
  App& app = app_near("b5");
  client::SessionChannel& session = app.core().open_session(std::move(options));
  session.change(ChangeOp::subscribe, 1, "level > 1", {}, {});
  session.change(ChangeOp::subscribe, 2, "level >", {}, {});
  app.wake();
  ASSERT_TRUE(world.run_until([&] { return has_ended; }, 5s, 10us));
  cluster->network().tamper = nullptr;
  for (Machine* machine : cluster->machines()) cluster->cut({&app.host()}, {&machine->host()});
  if (GetParam()) kill_for_good(edge());
  pass(40s);
  ASSERT_EQ(ending, std::nullopt);
  release_all();
  until([&] { return ending.has_value(); });
  EXPECT_EQ(ending, Code::invalid_filter);
  EXPECT_THAT(answers, testing::ElementsAre(Code::invalid_filter, Code::invalid_filter));
}

}  // namespace
}  // namespace weir::sim
