// A fence may overtake deferred summary entries, and so an earlier fence that waits behind them.

#include <gtest/gtest.h>

#include "core/flow/batch_frames.h"
#include "core/transit/stream/stream_entry.h"
#include "core/transit/stream/stream_sender.h"
#include "matching/filter/filter.h"
#include "protocol/source.h"
#include "tests/support/test_primary.h"

namespace weir {
namespace {

class OvertakenFence : public testing::Test, protected TestPrimary {
 protected:
  static constexpr flow::Id kFlow = 100;

  OvertakenFence() {
    primary.work = [this] { sender.work(); };
    sender.on(link, flow::Attach{.flow = kFlow, .from = replica.local_log().head()});
    sender.receive(link, flow::SummarySynced{kFlow, 0});
    run_for(50ms);
  }

  void send_many_entries() {
    for (Summary::EntryId id = 0; id < 5000;) {
      Buffer changes;
      for (; changes.size() < flow::kEntriesFrameBytes; ++id)
        flow::write_put(changes, id, Filter::parse("n = " + std::to_string(id))->terms()[0]);
      sender.receive(link, flow::Entries{kFlow, changes.view()});
    }
  }

  void widen_advertisement() {
    Buffer term, notes;
    encode_term(term, Filter::parse("n > 100")->terms()[0]);
    wire::write(notes, PublisherTable::Advertised{term.view()});
    replica.append(encoded(notes.view()));
  }

  flow::FenceNumber highest_marker() {
    run_for(2s);
    Buffer frames;
    primary.peers().take_loopback(frames);
    flow::FenceNumber highest = 0;
    Bytes rest = frames.view();
    for (Bytes frame; wire::split_frame(rest, frame, rest.size()) == wire::Split::frame;)
      wire::dispatch<flow::Batch>(frame, [&](const flow::Batch& batch) { highest = std::max(highest, batch.marker); });
    return highest;
  }

  /// Logs a key's new value with the one that it replaces, and returns how many of the two the child is sent.
  std::size_t events_sent_for_a_new_value() {
    const Event event = Event().set("n", 1);
    flow::EventWriter events;
    wire::Dictionary dictionary;
    for (const auto kind : {wire::Source::Kind::value, wire::Source::Kind::replaced}) {
      std::string source;
      const wire::Publication publication{wire::Source::write(source, "feed", 1, kind, Bytes("\0", 1)), 1,
                                          event.bytes()};
      events.add({0, publication, dictionary.of(publication)});
    }
    Buffer notes, entry, frames;
    wire::write(notes, PublisherTable::Stamp{.time = 1, .has_keys = true});
    StreamEntry::write(entry, notes.view(), events);
    replica.append(entry.view());
    run_for(50ms);
    primary.peers().take_loopback(frames);
    flow::EventList sent;
    Bytes rest = frames.view();
    for (Bytes frame; wire::split_frame(rest, frame, rest.size()) == wire::Split::frame;)
      wire::dispatch<flow::Batch>(frame, [&](flow::Batch batch) {
        ASSERT_TRUE(flow::complete(primary.peers(), link, batch));
        sent.add(batch);
      });
    return sent.size();
  }

  Replica& replica = *primary.replica;
  const Link link = primary.peers().self();
  MembershipWatcher membership_watcher{
      primary.context(), primary.directory(), primary.context().cluster.membership.members[0], {}};
  StreamSender sender{primary.context(), primary.peers(), membership_watcher, replica};
};

TEST_F(OvertakenFence, BothAreAnsweredIfTheAdvertisementStaysAsItIs) {
  send_many_entries();
  sender.receive(link, flow::Fence{kFlow, 1});
  sender.receive(link, flow::Fence{kFlow, 2});
  EXPECT_EQ(highest_marker(), 2u);
}

TEST_F(OvertakenFence, TheFenceThatOvertookIsAnswered) {
  send_many_entries();
  sender.receive(link, flow::Fence{kFlow, 1});
  widen_advertisement();
  backup.is_paused = true;  // Its confirmation takes a little longer than the entries do.
  sender.receive(link, flow::Fence{kFlow, 2});
  run_for(20ms);
  backup.is_paused = false;
  EXPECT_EQ(highest_marker(), 2u);
}

TEST_F(OvertakenFence, DoesNotStopTheReplacedValuesThatALaterOneAskedFor) {
  send_many_entries();
  sender.receive(link, flow::Fence{.flow = kFlow, .number = 1, .omits_replaced = true});
  widen_advertisement();
  sender.receive(link, flow::Fence{.flow = kFlow, .number = 2, .omits_replaced = false});
  ASSERT_EQ(highest_marker(), 2u);
  EXPECT_EQ(events_sent_for_a_new_value(), 2u);
  sender.receive(link, flow::Fence{.flow = kFlow, .number = 3, .omits_replaced = true});
  EXPECT_EQ(events_sent_for_a_new_value(), 1u);
}

}  // namespace
}  // namespace weir
