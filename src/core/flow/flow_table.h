#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/flow/messages.h"
#include "core/flow/replay_allowance.h"

namespace weir {

class ChildEnd;

/// What the child ends of a broker's flows share, and where a parent's message finds the one that it is for.
struct FlowTable {
  Context& context;
  Peers& peers;
  Placements& placements;

  boost::unordered_flat_map<flow::Id, ChildEnd*> ends;
  flow::Id last_flow = 0;
  ReplayAllowance replay_allowance{context.settings.chunk_bytes};

  /// A malformed batch costs its link. Each flow on that then starts again from its cursor, so nothing is lost.
  void receive(Link from, const flow::Batch& batch);
  template <class Message>
  void receive(Link from, const Message& message);
};

/// The child's end of a flow. It outlives any one attachment.
class ChildEnd {
 public:
  explicit ChildEnd(FlowTable& flows) : flows_(flows) {}
  ChildEnd(const ChildEnd&) = delete;
  virtual ~ChildEnd() { detach(); }

  bool is_attached() const { return flows_.peers.is_alive(link_); }
  Link link() const { return link_; }
  flow::Id id() const { return id_; }

  virtual void on(const flow::Batch& batch) = 0;
  virtual void on(const flow::Advertisement&) {}
  virtual void on(const flow::ShortOfRoom&) {}
  void on(const flow::Dismiss&);

 protected:
  /// The link to the stream's primary, once there is one that is worth trying.
  Link find_primary(flow::Stream stream);
  void attach(Link link, std::uint32_t tier, flow::Stream stream, Offset from, Offset until);
  /// Fills in the request's flow.
  template <class Request>
  void attach(Link link, Request request) {
    detach();
    link_ = link;
    request.flow = id_ = ++flows_.last_flow;
    flows_.ends[id_] = this;
    send(request);
  }
  void detach();
  /// False for a moment after a dismissal.
  bool may_retry() { return flows_.context.clock.due(retry_at_); }

  template <class Message>
  void send(const Message& message) {
    flows_.peers.send(link_, message);
  }

  FlowTable& flows_;

 private:
  flow::Id id_ = 0;
  Link link_;
  Instant retry_at_;
  bool was_dismissed_ = false;
};

template <class Message>
void FlowTable::receive(Link from, const Message& message) {
  const auto found = ends.find(message.flow);
  if (found != ends.end() && found->second->link() == from) found->second->on(message);
}

}  // namespace weir
