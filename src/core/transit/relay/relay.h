#pragma once

#include "core/flow/intake.h"
#include "core/flow/parent.h"
#include "core/transit/relay/reruns.h"

namespace weir {

/// Pulls a lane (or a few) into a site once, under a summary of all its children's, and hands each child its share.
/// It keeps nothing that matters: any broker becomes a relay by being attached to, and stops when its last child
/// leaves.
class Relay : public Parent, private Consumer {
 public:
  Relay(Switchboard& board, std::uint32_t tier);

  Audience& audience() override { return audience_; }
  const Intake& intake() const { return intake_; }
  Reruns& reruns() { return reruns_; }
  bool is_idle() const { return audience_.is_idle(); }
  void on(Link from, const flow::Attach& attach) override;
  void on(Child& child, const flow::Fence& fence) override;
  void on(Child& child, const flow::Floors& floors) override;
  void on(Child& child, const flow::Strands& strands) override;
  flow::StrandSet strands_of(const Child& child) const { return static_cast<const Subscriber&>(child).strands; }
  void work();

 private:
  /// How far one child has got on one stream.
  struct Progress {
    /// Its next batch starts here. Zero until its first fence has passed: what we pulled before then was not pulled
    /// under its summary, so we cannot vouch for it.
    Position from = 0;
    flow::FenceNumber marker = 0;
    bool has_news = false;
  };
  struct Subscriber : Child {
    flow::StrandSet strands = 0;
    bool is_skipped = false, was_sent_events = false;
    std::vector<Progress> streams;
  };

  /// What has come on one stream since the last beat, as if it were one batch.
  struct Gathered {
    std::optional<flow::Batch> span;
    flow::EventList events;
    Position handed_out = 0;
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

  flow::StrandSet strand_of(flow::Stream stream) const {
    return flow::strand_of(stream, context_.roster.shape.strands());
  }
  void want_strands();
  Intake intake_;
  Audience audience_;
  std::vector<Gathered> gathered_ = std::vector<Gathered>(context_.roster.shape.streams);
  Instant next_beat_, most_backed_up_at_;
  Reruns reruns_;
  bool is_paused_ = false;
};

}  // namespace weir
