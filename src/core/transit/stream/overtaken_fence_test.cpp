// A fence may overtake deferred summary entries, and so an earlier fence that waits behind them.

#include <gtest/gtest.h>

#include "core/transit/stream/stream_sender.h"
#include "matching/filter/filter.h"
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

}  // namespace
}  // namespace weir
