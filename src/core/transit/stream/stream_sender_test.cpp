#include "core/transit/stream/stream_sender.h"

#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "core/flow/batch_frames.h"
#include "matching/filter/filter.h"
#include "protocol/publication.h"
#include "tests/support/test_primary.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Term term_of(std::string_view selector) { return Filter::parse(selector)->terms()[0]; }

/// The test plays one child, on the primary's link to itself.
class StreamSenderTest : public testing::Test, protected TestPrimary {
 protected:
  static constexpr flow::Id kFlow = 100;

  StreamSenderTest() {
    sender.emplace(primary.context(), primary.peers(), membership_watcher, replica);
    primary.work = [this] {
      if (sender) sender->work();
    };
  }

  template <class Message>
  void send(const Message& message) {
    ASSERT_TRUE(sender->receive(link, message));
  }

  void attach(Offset from, Offset until = 0) {
    cursor = from;
    sender->on(link, flow::Attach{.flow = kFlow, .from = from, .until = until});
  }

  void send_entry(Summary::EntryId id, std::string_view selector) {
    Buffer changes;
    flow::write_put(changes, id, term_of(selector));
    send(flow::Entries{kFlow, changes.view()});
  }

  /// Appends one log entry for each event, whose ID and whose attribute `n` are both that number.
  void append(std::vector<std::int64_t> numbers) {
    for (const std::int64_t number : numbers) {
      const Event event = Event().set("n", number);
      const wire::Publication publication{"feed", static_cast<std::uint64_t>(number), event.bytes()};
      Buffer entry;
      encode(entry, Bytes());
      entry.append_varint(publication.size());
      publication.write(entry);
      replica.append(entry.view());
    }
  }

  void advertise(std::string_view selector) {
    Buffer term, notes;
    encode_term(term, term_of(selector));
    wire::write(notes, PublisherTable::Advertised{term.view()});
    replica.append(encoded(notes.view()));
  }

  /// Runs for a while, and returns the numbers of the events that the child has been sent since the last call.
  std::vector<std::uint64_t> received(Duration time = 50ms) {
    run_for(time);
    Buffer frames;
    primary.peers().take_loopback(frames);
    read_all<flow::Batch, flow::Advertisement, flow::FlowEnded>(frames, [this](const auto& message) { on(message); });
    std::vector<std::uint64_t> numbers;
    for (std::size_t index = 0; index < events.size(); ++index) numbers.push_back(events[index].publication.number);
    events.clear();
    return numbers;
  }

  void on(flow::Batch batch) {
    ASSERT_TRUE(flow::complete(primary.peers(), primary.peers().self(), batch));
    ASSERT_TRUE(flow::is_well_formed(batch));
    EXPECT_TRUE(cursor == 0 || batch.from == cursor) << "a gap or an overlap";
    cursor = batch.to;
    marker = batch.marker;
    if (batch.lost) lost_until = batch.to;
    events.add(batch);
  }
  void on(const flow::Advertisement& advertisement) { advertisement_version = advertisement.version; }
  void on(const flow::FlowEnded&) { was_dismissed = true; }

  /// Reports the offset as the low watermark of all the session groups but the last `silent`.
  void report_low_watermarks(Offset offset, std::uint32_t silent = 0) {
    const Membership& membership = primary.context().cluster.membership;
    flow::LowWatermarks message{kFlow};
    for (std::uint32_t group = membership.shape.streams; group < membership.log_count() - silent; ++group)
      message.low_watermarks.push_back({LogId{group}, raw(ReplicaGroup::kLog), offset});
    send(message);
  }

  Offset head() { return replica.local_log().head(); }

  Replica& replica = *primary.replica;
  const Link link = primary.peers().self();
  MembershipWatcher membership_watcher{
      primary.context(), primary.directory(), primary.context().cluster.membership.members[0], {}};
  std::optional<StreamSender> sender;

  // What the child has been told.
  flow::EventList events;
  Offset cursor = 0, lost_until = 0;
  flow::FenceNumber marker = 0;
  std::uint64_t advertisement_version = 0;
  bool was_dismissed = false;
};

TEST_F(StreamSenderTest, ANewFlowStartsAtItsFirstFence) {
  attach(0);
  append({1});
  EXPECT_THAT(received(), IsEmpty());
  send(flow::Fence{kFlow, 1});
  EXPECT_THAT(received(), IsEmpty());
  EXPECT_EQ(marker, 1u);
  append({2});
  EXPECT_THAT(received(), ElementsAre(2));
}

TEST_F(StreamSenderTest, AFlowResumesAfterItsCursor) {
  append({1});
  const Offset after_first = head();
  append({2, 3});
  run_for(50ms);
  attach(after_first);
  EXPECT_THAT(received(), ElementsAre(2, 3));
}

TEST_F(StreamSenderTest, SendsSeveralChunksInOneTurn) {
  const Offset before = head();
  const std::vector<std::int64_t> numbers(3 * primary.context().settings[setting::chunk_bytes] / 128, 1);
  append(numbers);
  run_for(50ms);
  attach(before);
  sender->work();
  sender.reset();
  EXPECT_EQ(received().size(), numbers.size());
}

TEST_F(StreamSenderTest, SendsNothingUntilItIsCommitted) {
  attach(head());
  backup.is_paused = true;
  append({1});
  EXPECT_THAT(received(), IsEmpty());
  backup.is_paused = false;
  EXPECT_THAT(received(), ElementsAre(1));
}

TEST_F(StreamSenderTest, AnswersAFenceOnlyOnceTheBackupHasConfirmedThatItIsStillThePrimary) {
  attach(head());
  backup.is_paused = true;
  send(flow::Fence{kFlow, 1});
  received();
  EXPECT_EQ(marker, 0u);
  backup.is_paused = false;
  received();
  EXPECT_EQ(marker, 1u);
}

TEST_F(StreamSenderTest, FiltersOnlyWhileTheSummaryIsSyncedForTheLatestAdvertisement) {
  attach(head());
  send_entry(0, "n < 10");
  append({1, 11});
  EXPECT_THAT(received(), ElementsAre(1, 11));

  send(flow::SummarySynced{kFlow, advertisement_version});
  append({2, 12});
  EXPECT_THAT(received(), ElementsAre(2));

  advertise("n > 100");
  append({3, 13});
  EXPECT_THAT(received(), ElementsAre(3, 13));

  send(flow::SummarySynced{kFlow, advertisement_version});
  append({4, 14});
  EXPECT_THAT(received(), ElementsAre(4));
}

TEST_F(StreamSenderTest, APausedFlowWaitsInTheLogAndSoDoesItsFence) {
  attach(head());
  send(flow::Pause{kFlow, true});
  append({1, 2});
  run_for(50ms);
  send(flow::Fence{kFlow, 1});
  EXPECT_THAT(received(), IsEmpty());
  EXPECT_EQ(marker, 0u);
  send(flow::Pause{kFlow, false});
  EXPECT_THAT(received(), ElementsAre(1, 2));
  EXPECT_EQ(marker, 1u);
}

TEST_F(StreamSenderTest, AReplayIsLimitedByItsCreditAndEndsAtItsRange) {
  static_assert(flow::kReplayWindow == 8);
  primary.context().settings[setting::chunk_bytes] = 1;  // Each log entry makes one batch.
  const Offset from = head();
  append({1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  attach(from, head());
  append({11});
  EXPECT_THAT(received(), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  send(flow::ReplayCredit{kFlow});
  EXPECT_THAT(received(), ElementsAre(9));
  for (int credit = 0; credit < 5; ++credit) send(flow::ReplayCredit{kFlow});
  EXPECT_THAT(received(), ElementsAre(10));
}

TEST_F(StreamSenderTest, TrimsOnlyOnceEverySessionGroupHasReportedItsLowWatermark) {
  attach(head());
  append({1});
  const Offset low_watermark = head();
  append({2});
  report_low_watermarks(low_watermark, /*silent=*/1);
  run_for(1s);
  EXPECT_EQ(replica.local_log().trimmed(), 0u);
  report_low_watermarks(low_watermark);
  run_for(1s);
  EXPECT_EQ(replica.local_log().trimmed(), low_watermark);
}

TEST_F(StreamSenderTest, DoesNotTrimWhileAChildKnowsOfABrokerThatItDoesNot) {
  attach(head());
  append({1});
  send(flow::Fence{.flow = kFlow, .number = 1, .membership_size = ReplicaGroup::kBrokers + 1});
  report_low_watermarks(head());
  run_for(1s);
  EXPECT_EQ(replica.local_log().trimmed(), 0u);
}

TEST_F(StreamSenderTest, ReportsARangeThatHasBeenTrimmedAsLost) {
  const Offset from = head();
  append({1, 2});
  const Offset trimmed = head();
  append({3});
  run_for(50ms);
  replica.trim(trimmed);
  attach(from);
  EXPECT_THAT(received(), ElementsAre(3));
  EXPECT_EQ(lost_until, trimmed);
}

TEST_F(StreamSenderTest, DismissesItsChildrenWhenItIsDestroyed) {
  attach(head());
  sender.reset();
  received();
  EXPECT_TRUE(was_dismissed);
}

}  // namespace
}  // namespace weir
