// A peer with a bug sends a batch whose events cannot all be read.

#include "core/flow/messages.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class MalformedBatch : public Story {
 protected:
  /// Of the batches with events that arrive anywhere from now on, one loses its last byte.
  void spoil_batch_after(int sound_ones) {
    cluster->network().tamper = [sound_ones](std::string& frame) mutable {
      Buffer spoiled;
      wire::dispatch<flow::Batch>(frame, [&](flow::Batch batch) {
        if (batch.events.empty() || sound_ones-- != 0) return;
        batch.events.remove_suffix(1);
        wire::write(spoiled, batch);
      });
      if (!spoiled.empty()) frame = spoiled.view().substr(wire::kLengthBytes);
    };
  }

  void expect_refusal_by(Machine& machine) {
    cluster->on_notice = [this, &machine](Machine& noticing, std::string_view what) {
      refusals += what == "malformed_batch" && &noticing == &machine;
    };
  }

  void spoil_live_event(int hops, Machine& receiver) {
    Publisher& pub = publisher();
    Subscriber& sub = subscriber();
    acknowledged(sub.subscribe(1, topic_is("red")));
    expect_refusal_by(receiver);
    spoil_batch_after(hops);
    until_received(sub, pub.publish({"red"}));
    EXPECT_EQ(refusals, 1);
  }

  int refusals = 0;
};

TEST_F(MalformedBatch, IsRefusedByARelayAndSentAgain) {
  begin();
  spoil_live_event(0, relay());
}

TEST_F(MalformedBatch, IsRefusedByAnEdgeAndSentAgain) {
  begin();
  spoil_live_event(1, edge());
}

TEST_F(MalformedBatch, IsRefusedInAReplayAndSentAgain) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();
  pass(20s);
  const Publication& missed = acknowledged(pub.publish({"red"}));
  pass(1s);
  spoil_batch_after(0);
  until_received(successor(sub), missed);
  EXPECT_EQ(cluster->report().totals["malformed_batch"], 1);
}

}  // namespace
}  // namespace weir::sim
