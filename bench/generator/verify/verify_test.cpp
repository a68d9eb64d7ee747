#include <gmock/gmock.h>

#include "bench/generator/verify/audit.h"
#include "bench/generator/verify/session_check.h"
#include "bench/generator/workload/recipe.h"

namespace weir::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One publisher, whose event n is due at n times 100 ms and has the one attribute x = n.
class Counter : public CopyableEventSource<Counter> {
 public:
  static constexpr Micros kStep = 100 * kMillisecond;
  Micros due() const override { return next_ * kStep; }
  std::uint32_t take(std::span<Datum> row) override {
    row[0] = Datum::of_integer(next_++);
    return 0;
  }

 private:
  std::int64_t next_ = 1;
};

/// Scripts one session by hand. Events 1 to 29 are published, each acknowledged 10 ms after it is due.
class ScriptedSession : public testing::Test {
 protected:
  void change(std::int64_t id, const char* selector, Micros sent_ms, Micros acked_ms) {
    const Predicate filter = selector ? *Predicate::parse(selector, workload_.columns) : Predicate();
    check_.sent({id, filter, sent_ms * kMillisecond, sent_ms * kMillisecond});
    check_.answered(true, acked_ms * kMillisecond);
  }

  void deliver(std::uint32_t x, std::vector<std::int64_t> subscriptions = {1}) {
    const Datum row[] = {Datum::of_integer(x)};
    check_.delivered(Stamp{static_cast<std::uint64_t>(x * Counter::kStep), 0, x}, row, subscriptions, findings_);
  }

  void acknowledge_events(Micros uncertainty = 0) {
    for (std::uint32_t x = 1; x < 30; ++x)
      audit_.acknowledged(0, std::array{AckStep{x, x * Counter::kStep + 10 * kMillisecond}}, uncertainty);
  }

  /// The name of each thing wrong.
  std::vector<std::string> verdict(Micros uncertainty = 0) {
    acknowledge_events(uncertainty);
    change(99, "x < 0", 5000, 5001);
    audit_.audit_rest(workload_.length, 1, findings_);
    std::vector<std::string> names;
    for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind)
      names.insert(names.end(), findings_.counts[kind], kWrongNames[kind]);
    return names;
  }

  Workload workload_{
      .columns = {"x"}, .publishers = {{0, [] { return std::make_unique<Counter>(); }}}, .length = 3 * kSecond};
  SessionHistory history_{"s"};
  SessionCheck check_{"s", 1, &history_};
  Audit audit_{workload_, std::array{&history_}};
  Findings findings_;
};

TEST_F(ScriptedSession, PassesAFaultlessStream) {
  change(1, "x IN (3, 4, 25)", -2, -1);
  deliver(3);
  deliver(4);
  deliver(25);
  EXPECT_THAT(verdict(), IsEmpty());
  EXPECT_EQ(findings_.owed, 3);
}

TEST_F(ScriptedSession, CatchesADroppedEvent) {
  change(1, "x IN (3, 4, 29)", -2, -1);
  deliver(3);
  deliver(4);
  EXPECT_THAT(verdict(), ElementsAre("missing"));
}

TEST_F(ScriptedSession, CatchesARepeatedEvent) {
  change(1, "x IN (3, 4)", -2, -1);
  deliver(3);
  deliver(4);
  deliver(4);
  deliver(3);
  EXPECT_THAT(verdict(), ElementsAre("duplicate", "duplicate"));
}

TEST_F(ScriptedSession, CatchesAReorderedEvent) {
  change(1, "x IN (3, 4)", -2, -1);
  deliver(4);
  deliver(3);
  EXPECT_THAT(verdict(), ElementsAre("out_of_order"));
}

TEST_F(ScriptedSession, CatchesAnUnwantedEvent) {
  change(1, "x = 3", -2, -1);
  deliver(3);
  deliver(4);
  EXPECT_THAT(verdict(), ElementsAre("unwanted"));
}

TEST_F(ScriptedSession, CatchesTheOldFilterYieldingAfterTheAcknowledgement) {
  change(1, "x = 3", -2, -1);
  change(1, "x = 0", 299, 305);
  deliver(3);
  EXPECT_THAT(verdict(), ElementsAre("unwanted"));
}

TEST_F(ScriptedSession, CatchesAListOfSubscriptionsThatIsNotExact) {
  change(1, "x IN (3, 4, 5)", -2, -1);
  change(2, "x IN (3, 4, 5)", -2, -1);
  deliver(3, {2, 1});
  deliver(4, {1});
  deliver(5, {1, 1});
  EXPECT_THAT(verdict(), ElementsAre("unwanted", "unlisted"));
}

TEST_F(ScriptedSession, CatchesAnEventThatComesAfterTheNextChangesAcknowledgement) {
  change(1, "x = 3", -2, -1);
  change(1, "x = 3 OR x = 0", 311, 320);
  deliver(3);
  EXPECT_THAT(verdict(), ElementsAre("late"));
}

TEST_F(ScriptedSession, ExcusesEventsThatRaceAChange) {
  change(1, "x = 3", 290, 301);  // Acknowledged after event 3 was sent.
  change(1, "x = 5", 400, 410);
  change(1, nullptr, 509, 520);  // Sent before event 5 was acknowledged.
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(ScriptedSession, DemandsWhatBothVersionsAcceptWhileAChangeIsInFlight) {
  change(1, "x IN (3, 4)", -2, -1);
  change(1, "x IN (4, 5)", 250, 550);
  EXPECT_THAT(verdict(), ElementsAre("missing"));
}

TEST_F(ScriptedSession, ExcusesAnEventThatSomeVersionInFlightRejects) {
  change(1, "x = 3", -2, -1);
  change(1, "x = 0", 250, 400);
  change(1, "x = 3", 251, 401);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(ScriptedSession, ReportsNothingWithinTheClockError) {
  change(1, "x IN (3, 4, 5)", 290, 295);
  change(1, nullptr, 515, 520);
  EXPECT_THAT(verdict(6 * kMillisecond), ElementsAre("missing"));  // Event 4 alone.
}

TEST_F(ScriptedSession, ALiveAuditWaitsUntilAChangeHasFollowedTheEvents) {
  change(1, "x = 19", -2, -1);
  acknowledge_events();
  EXPECT_FALSE(audit_.audit_settled_window(findings_));
  change(2, "x < 0", 2001, 2002);
  EXPECT_TRUE(audit_.audit_settled_window(findings_));
  EXPECT_EQ(findings_[Wrong::missing], 1);
  EXPECT_FALSE(audit_.audit_settled_window(findings_));
}

TEST(Stamp, NoticesAChangeToAnyBitOfAnEventOrToItsLength) {
  for (const std::size_t size : {16, 20, 100, 200, 1500}) {
    std::string event(size, '\0');
    Stamp{5, 1, 2}.write_to(event);
    ASSERT_TRUE(Stamp::is_intact(event));
    ASSERT_EQ(Stamp::of(event).sequence, 2);
    for (std::size_t bit = 0; bit < 8 * size; ++bit) {
      std::string altered = event;
      altered[bit / 8] ^= static_cast<char>(1 << bit % 8);
      EXPECT_FALSE(Stamp::is_intact(altered)) << bit;
    }
    for (const std::string& resized : {event + '\0', '\0' + event, event.substr(1), event.substr(0, size - 1)})
      EXPECT_FALSE(Stamp::is_intact(resized));
  }
}

TEST(EventTable, AgreesWithALinearScan) {
  for (const char* shape : {"tidewater", "telemetry"}) {
    const Workload workload =
        *make_workload({.shape = shape, .seed = 7, .subscribers = 1, .subscriptions = 4000, .fanout = 2000});
    const std::size_t columns = workload.columns.size(), rows = 20'000;
    std::vector<Datum> values(columns * rows);
    const auto events = workload.publishers[0].events();
    for (std::size_t row = 0; row < rows; ++row) events->take(std::span(values).subspan(row * columns, columns));
    const EventTable table(columns, rows, std::move(values));

    std::vector<std::string> selectors;
    std::vector<Predicate> filters;
    PlannedChange change;
    for (const auto changes = workload.subscribers[0].changes(); changes->due() == kStanding;) {
      changes->take(change);
      selectors.push_back(change.selector);
      filters.push_back(*Predicate::parse(change.selector, workload.columns));
    }
    std::vector<EventTable::Rows> found = table.search(filters, /*threads=*/3);
    std::size_t matches = 0;
    for (std::size_t f = 0; f < filters.size(); ++f) {
      EventTable::Rows expected;
      for (std::uint32_t row = 0; row < rows; ++row)
        if (filters[f].accepts(table.row(row))) expected.push_back(row);
      std::ranges::sort(found[f]);
      ASSERT_EQ(found[f], expected) << selectors[f];
      matches += expected.size();
    }
    EXPECT_GT(matches, 100) << shape;
  }
}

}  // namespace
}  // namespace weir::bench
