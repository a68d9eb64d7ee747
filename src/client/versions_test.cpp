#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

class OlderBroker : public CoreFixture {
 protected:
  static constexpr auto kRefusal = "ended protocol_error with 0 unanswered";

  void welcome_with_version_1() {
    harness.turn();
    harness.say("a", wire::Welcome{.broker = "a", .silence_ms = 700, .version = 1});
  }

  /// Opens a channel with each option that such a broker would skip, and returns how many those are.
  std::size_t ask_for_later_options() {
    const PublisherOptions publishers[] = {{.sequence = "n"}, {.is_standby = true}, {.resume_after = 0}, {.key = "k"}};
    for (const PublisherOptions& options : publishers) publisher(options);
    const SessionOptions sessions[] = {{.mode = OpenMode::create}, {.name = "s", .mode = OpenMode::resume},
                                       {.accept_gap = true},       {.conflate = 1s},
                                       {.from = ReplayStart{}},    {.on_caught_up = [] {}}};
    for (const SessionOptions& options : sessions) sessions_.push_back(&harness.core.open_session(options));
    return std::size(publishers) + std::size(sessions);
  }

  void expect_refusals() {
    EXPECT_EQ(harness.heard("a"), Lines{});
    EXPECT_EQ(told(), Lines(4, kRefusal));
    for (const SessionChannel* desk : sessions_) EXPECT_EQ(desk->ending().code, Code::protocol_error);
  }

 private:
  std::vector<SessionChannel*> sessions_;
};

TEST_F(OlderBroker, IsSentNoOpenThatItWouldMisread) {
  ask_for_later_options();
  welcome_with_version_1();
  expect_refusals();
}

TEST_F(OlderBroker, GoesOnServingPlainChannelsOnTheSameConnection) {
  auto& plain = publisher();
  welcome_with_version_1();
  EXPECT_EQ(harness.heard("a"), Lines{"open 1 p"});
  ask_for_later_options();
  expect_refusals();
  EXPECT_FALSE(plain.ended());
}

TEST_F(OlderBroker, IsSentNoChangeThatItWouldMisread) {
  auto& desk = harness.core.open_session({.name = "s", .on_left = [](const Delivery&) {}});
  welcome_with_version_1();
  harness.say("a", wire::Opened{1, kLog});
  desk.change(ChangeOp::subscribe, 1, "x > 0", 0, {.leaves = true});
  EXPECT_EQ(harness.heard("a"), (Lines{"open 1 s", "close 1"}));
  EXPECT_EQ(desk.ending().code, Code::protocol_error);
}

TEST_F(OlderBroker, OpensKeepTheirOrderWhileOneIsHeldBack) {
  publisher({.name = "p", .sequence = "n"});
  publisher({.name = "q"});
  harness.turn();
  harness.say("a", welcome("a"));
  EXPECT_EQ(harness.heard("a"), (Lines{"open 1 p", "open 2 q"}));
}

TEST_F(OlderBroker, IsRuledOutByTheWelcome) {
  const std::size_t count = ask_for_later_options();
  EXPECT_EQ(harness.heard("a"), Lines{});
  harness.say("a", welcome("a"));
  EXPECT_EQ(harness.heard("a").size(), count);
}

}  // namespace
}  // namespace weir::client
