#pragma once

#include "core/flow/parent.h"
#include "core/flow/upstream.h"
#include "core/transit/relay/relay_replays.h"

namespace weir {

/// Pulls a lane (or a few) into a site once, under a summary of all its children's, and hands each child its share.
/// It keeps nothing that matters: any broker becomes a relay by being attached to, and stops when its last child
/// leaves.
class Relay : public Parent, private BatchSink {
 public:
  Relay(FlowTable& flows, std::uint32_t tier);

  Downstream& downstream() override { return downstream_; }
  const Upstream& upstream() const { return upstream_; }
  RelayReplays& relay_replays() { return relay_replays_; }
  bool is_idle() const { return downstream_.is_idle(); }
  void on(Link from, const flow::Attach& attach) override;
  void on(Child& child, const flow::Fence& fence) override;
  void on(Child& child, const flow::LowWatermarks& low_watermarks) override;
  void on(Child& child, const flow::Sublanes& sublanes) override;
  flow::SublaneSet sublanes_of(const Child& child) const { return static_cast<const Subscriber&>(child).sublanes; }
  void work();

 private:
  /// How far one child has got on one stream.
  struct Progress {
    /// Its next batch starts here. Zero until its first fence has passed: what we pulled before then was not pulled
    /// under its summary, so we cannot vouch for it.
    Offset from = 0;
    flow::FenceNumber marker = 0;
    bool has_news = false;
  };
  struct Subscriber : Child {
    flow::SublaneSet sublanes = 0;
    bool is_skipped = false, was_sent_events = false;
    std::vector<Progress> streams;
  };

  /// What has come on one stream since the last beat, as if it were one batch.
  struct Gathered {
    std::optional<flow::Batch> span;
    flow::EventList events;
    Offset handed_out = 0;
  };

  void consume(const flow::Batch& batch) override;
  void on_shortage(flow::Stream stream, const Shortage& shortage) override;
  void beat();
  void hand_out(Gathered& gathered);
  void send(Subscriber& child, flow::Stream stream, bool lost = false);
  void send_news(Subscriber& child);
  bool is_congested(Subscriber& child) const;
  void push_back();
  template <class Visit>
  void for_each_child(Visit&& visit);

  flow::SublaneSet sublane_of(flow::Stream stream) const {
    return flow::sublane_of(stream, context_.cluster.membership.shape.sublanes());
  }
  void want_sublanes();
  Upstream upstream_;
  Downstream downstream_;
  std::vector<Gathered> gathered_ = std::vector<Gathered>(context_.cluster.membership.shape.streams);
  Instant next_beat_, most_backed_up_at_;
  RelayReplays relay_replays_;
  bool is_paused_ = false;
};

}  // namespace weir
