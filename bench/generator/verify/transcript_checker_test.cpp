#include "bench/generator/verify/transcript_checker.h"

#include <gtest/gtest.h>

namespace weir::bench {
namespace {

/// Event n is due at n µs. Its attribute x is the last three digits of n, or absent if those are all zero.
class LastDigits : public CopyableEventSource<LastDigits> {
 public:
  Micros due() const override { return next_; }
  std::uint32_t take(std::span<Datum> row) override {
    const std::int64_t x = next_++ % 1'000;
    row[0] = x ? Datum::of_integer(x) : Datum{};
    row[1] = Datum::of_text("a long text, to its end");
    return 0;
  }

 private:
  std::int64_t next_ = 1;
};

/// Two sessions in one transcript, each with the subscription 1.
class TranscriptCheckerTest : public testing::Test {
 protected:
  static constexpr std::size_t kPublishers = 300;

  TranscriptCheckerTest() {
    for (const char* name : {"a", "b"})
      change(checker_.add_session({name, kPublishers, nullptr}), "x > 0 AND note LIKE '%end'");
  }

  void change(std::uint32_t session, const char* selector, bool accepted = true, std::int64_t id = 1) {
    transcript_.sent(session, {id, *Predicate::parse(selector, workload_.columns)});
    transcript_.answered(session, accepted, 0);
  }

  void next_event() { transcript_.event(0, ++sequence_); }
  void deliver(std::uint32_t session, const std::vector<std::int64_t>& ids = {1}) {
    transcript_.delivered(session, ids);
  }

  std::string verdict() {
    Findings findings;
    checker_.check_all(findings);
    EXPECT_EQ(checker_.backlog_bytes(), 0);
    std::string text;
    for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind)
      if (findings.counts[kind]) text += fmt::format("{} {};", findings.counts[kind], kWrongNames[kind]);
    return text;
  }

  Workload workload_{.columns = {"x", "note"},
                     .publishers = {kPublishers, {0, [] { return std::make_unique<LastDigits>(); }}},
                     .length = 3 * kSecond};
  EventCache events_{workload_, 100'000};
  TranscriptChecker checker_{workload_, events_};
  Transcript& transcript_ = checker_.add_transcript();
  std::uint32_t sequence_ = 0;
};

TEST_F(TranscriptCheckerTest, FindsEachFaultAmongManyChunksAndRounds) {
  for (int round = 0; round < 3; ++round) {
    for (int count = 1; count <= 5'000; ++count) {
      next_event();
      deliver(0);
      deliver(1);
    }
    deliver(1);
    EXPECT_EQ(verdict(), "1 duplicate;10 unwanted;");
  }
}

TEST_F(TranscriptCheckerTest, JudgesByTheFilterInForceWhenTheDeliveryCame) {
  next_event();
  deliver(0);
  change(0, "x > 5");
  change(1, "x > 5", /*accepted=*/false);
  next_event();
  deliver(0);
  deliver(1);
  change(0, "x > 0");
  EXPECT_EQ(verdict(), "1 unwanted;");
}

TEST_F(TranscriptCheckerTest, KeepsADeliveryWithItsEventWhenAnotherTranscriptsChunkComesBetween) {
  next_event();
  checker_.add_transcript().event(0, 1'000);
  checker_.close_chunks();
  deliver(0);
  EXPECT_EQ(verdict(), "");
}

TEST_F(TranscriptCheckerTest, KeepsNumbersOfAnySize) {
  std::uint32_t session = 0;
  while (session < 20'000) session = checker_.add_session({"c", kPublishers, nullptr});
  std::vector<std::int64_t> ids{INT64_MIN, -1, 1 << 15, INT64_MAX};
  for (std::int64_t id = 0; id < 10'000; ++id) ids.push_back(id << 32);
  for (const std::int64_t id : ids) change(session, "x = 1", /*accepted=*/true, id);
  transcript_.event(kPublishers - 1, 1);
  deliver(session, ids);
  transcript_.event(0, 2'500'001);
  deliver(session, {0});
  deliver(0, {1 + (1 << 15)});
  deliver(1, {});
  EXPECT_EQ(verdict(), "2 unwanted;");
}

TEST_F(TranscriptCheckerTest, JudgesADeliveryThatComesLongAfterItsEventWasForgotten) {
  for (const std::uint32_t session : {0, 1}) {
    for (std::uint32_t sequence = 100; sequence <= 1'000'000; sequence += 100) {
      transcript_.event(0, sequence);
      deliver(session);
    }
    EXPECT_EQ(verdict(), "1000 unwanted;");
  }
}

TEST_F(TranscriptCheckerTest, NoticesAnEventThatTheWorkloadDoesNotHave) {
  transcript_.event(0, 3'000'000);
  deliver(0);
  transcript_.event(0, UINT32_MAX);
  deliver(0);
  EXPECT_EQ(verdict(), "2 altered;");
}

}  // namespace
}  // namespace weir::bench
