#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/cluster/settings.h"
#include "core/flow/messages.h"
#include "core/flow/replay_allowance.h"

namespace weir {

class ChildEnd;

/// The flows in which this broker is the child. It passes each message from a parent to the ChildEnd that it is for,
/// and holds what all child ends share. The broker's Roles own it, and it must outlive every ChildEnd.
struct FlowTable {
  Context& context;
  Peers& peers;
  Placements& placements;

  boost::unordered_flat_map<flow::Id, ChildEnd*> ends;  ///< Each adds and removes itself.
  /// Transit and the shard have a table each. The ids of one are odd, and those of the other even.
  flow::Id last_flow = 0;
  ReplayAllowance replay_allowance{context.settings[setting::chunk_bytes]};

  bool has_issued(flow::Id id) const { return id % 2 == last_flow % 2; }
  /// Checks a batch that is being reported, and gives it its count and owner. A malformed one closes its link. Every
  /// flow on that link then resumes from its cursor, so nothing is lost.
  [[nodiscard]] bool complete(Link from, flow::Batch& batch);
  template <class Message>
  void pass_on(Link from, const Message& message);
  /// Does both.
  void receive(Link from, flow::Batch batch) {
    if (complete(from, batch)) pass_on(from, batch);
  }
  /// Call it at every round of housekeeping. A link that nobody wants is closed, whatever flows on it.
  void keep_links();
};

/// The base class for the child's end of a flow. It attaches to one parent at a time, and can attach to another when
/// that one fails. Each attachment has a new flow id, so late messages for an earlier one are ignored.
/// Its link stays open for as long as it is attached.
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
  virtual void on(const flow::FloodGrant&) {}
  virtual void on(const flow::QueryAnswer&) {}
  void on(const flow::FlowEnded&);

 protected:
  /// Returns the link to the stream's primary, or a null link if there is none yet or it is too soon to try again.
  Link find_primary(flow::Stream stream);
  void attach(Link link, std::uint32_t tier, flow::Stream stream, Offset from, Offset until);
  /// Detaches from the current parent, and sends the request on the link with a new flow id.
  template <class Request>
  void attach(Link link, Request request) {
    detach();
    link_ = link;
    flows_.last_flow += 2;
    id_ = flows_.last_flow;
    request.flow = id_;
    flows_.ends[id_] = this;
    send(request);
  }
  void detach();
  /// Returns false for a short while after a parent has dismissed the flow.
  bool may_retry() { return flows_.context.clock.due(retry_at_); }

  template <class Message>
  void send(const Message& message) {
    flows_.peers.send(link_, message);
  }
  template <class Message>
  void send_soon(const Message& message) {
    flows_.peers.send_soon(link_, message);
  }

  FlowTable& flows_;

 private:
  flow::Id id_ = 0;
  Link link_;
  Instant retry_at_;
  bool was_dismissed_ = false;
};

template <class Message>
void FlowTable::pass_on(Link from, const Message& message) {
  const auto found = ends.find(message.flow);
  if (found != ends.end() && found->second->link() == from) found->second->on(message);
}

}  // namespace weir
