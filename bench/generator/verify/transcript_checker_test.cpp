#include "bench/generator/verify/transcript_checker.h"

#include <gtest/gtest.h>

namespace weir::bench {
namespace {

/// Two sessions in one transcript, each with the subscription 1.
class TranscriptCheckerTest : public testing::Test {
 protected:
  TranscriptCheckerTest() {
    for (const char* name : {"a", "b"}) change(checker_.add_session({name, 1, nullptr}), "x > 0 AND note LIKE '%end'");
  }

  void change(std::uint32_t session, const char* selector, bool accepted = true) {
    transcript_.sent(session, {1, *Predicate::parse(selector, workload_.columns)});
    transcript_.answered(session, accepted, 0);
  }

  /// Writes down the next event, of which `tamper` may first change the bytes.
  void event(std::int64_t x, std::string note = "end", const std::function<void(std::string&)>& tamper = {}) {
    const Datum row[] = {x ? Datum::of_integer(x) : Datum{}, Datum::of_text(note)};
    Stamp stamp{0, 0, ++sequence_};
    std::string payload(sizeof stamp + sequence_ % 3, ' ');
    stamp.checksum = stamp.checksum_with(row, payload.size());
    store(payload.data(), stamp);
    Event made;
    std::string bytes((x ? made.set("x", x) : made).set("note", note).set_payload(payload).bytes());
    if (tamper) tamper(bytes);
    const EventView view(bytes);
    transcript_.event(view.shape(), {bytes.data() + view.shape().size(), view.payload().data() + sizeof stamp},
                      view.payload().size() - sizeof stamp);
  }
  void deliver(std::uint32_t session) { transcript_.delivered(session, std::array<std::int64_t, 1>{1}); }

  std::string verdict() {
    Findings findings;
    checker_.check_all(findings);
    EXPECT_EQ(checker_.backlog_bytes(), 0);
    std::string text;
    for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind)
      if (findings.counts[kind]) text += fmt::format("{} {};", findings.counts[kind], kWrongNames[kind]);
    return text;
  }

  Workload workload_{.columns = {"x", "note"}, .publishers = {{}}};
  TranscriptChecker checker_{workload_};
  Transcript& transcript_ = checker_.add_transcript();
  std::uint32_t sequence_ = 0;
};

TEST_F(TranscriptCheckerTest, FindsEachFaultAmongManyChunksAndRounds) {
  for (int round = 0; round < 3; ++round) {
    for (int count = 1; count <= 5'000; ++count) {
      event(count % 1'000 ? 1 : 0, std::string(count % 777 ? count % 20 : 50'000, '-') + "end");
      deliver(0);
      deliver(1);
    }
    deliver(1);
    EXPECT_EQ(verdict(), "1 duplicate;10 unwanted;");
  }
}

TEST_F(TranscriptCheckerTest, JudgesByTheFilterInForceWhenTheDeliveryCame) {
  event(1);
  deliver(0);
  change(0, "x > 5");
  change(1, "x > 5", /*accepted=*/false);
  event(2);
  deliver(0);
  deliver(1);
  change(0, "x > 0");
  EXPECT_EQ(verdict(), "1 unwanted;");
}

TEST_F(TranscriptCheckerTest, NoticesAChangeToAnyByteOfAnEventsShapeValuesOrStamp) {
  for (const char* note : {"end", "a long text, to its end"}) {
    std::size_t size = 0;
    event(1, note, [&](std::string& bytes) { size = EventView(bytes).payload().data() - bytes.data(); });
    for (std::size_t at = event_format::kHeaderBytes; at < size + sizeof(Stamp); ++at) {
      bool has_stamp = true;
      event(1, note, [&](std::string& bytes) {
        bytes[at] ^= 1;
        has_stamp = EventView(bytes).payload().size() >= sizeof(Stamp);
        if (!has_stamp) bytes[at] ^= 1;
      });
      deliver(0);
      EXPECT_EQ(verdict(), has_stamp ? "1 altered;" : "") << note << " at " << at;
    }
  }
}

}  // namespace
}  // namespace weir::bench
