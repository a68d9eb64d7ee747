#pragma once

#include "core/flow/downstream.h"

namespace weir {

/// The parent end of flows: a stream's primary, or a relay.
class Parent {
 public:
  Parent(Context& context, Peers& peers) : context_(context), peers_(peers) {}
  virtual ~Parent() = default;

  virtual Downstream& downstream() = 0;
  virtual void on(Link from, const flow::Attach& attach) = 0;
  virtual void on(Child& child, const flow::Fence& fence) = 0;
  virtual void on(Child& child, const flow::LowWatermarks& low_watermarks) = 0;
  virtual void on(Child&, const flow::SummarySynced&) {}
  virtual void on(Child&, const flow::More&) {}
  virtual void on(Child&, const flow::Sublanes&) {}
  virtual void on(Child&, const flow::Pause&) {}

  /// Returns false if the message is for a flow that this parent does not have.
  template <class Message>
  bool receive(Link from, const Message& message) {
    Child* child = downstream().find(from, message.flow);
    if (!child) return false;
    if (must_wait(*child, message))
      wire::write(child->deferred, message);
    else
      handle(*child, message);
    return true;
  }

 protected:
  /// Call once a turn. Indexing entries takes far longer than receiving them, so a child that sends thousands is made
  /// to wait, with its fences behind them, while events and the other children's fences go on.
  void handle_deferred();

  /// Whether the child is being sent everything. It must stay so until it has_reached() its `overtaken` mark.
  virtual bool is_flooded(const Child&) const { return false; }

  Context& context_;
  Peers& peers_;

 private:
  template <class Message>
  bool must_wait(Child& child, const Message&) {
    return !child.deferred.empty();
  }
  bool must_wait(Child& child, const flow::Entries&) { return !child.deferred.empty() || entry_budget_ <= 0; }
  bool must_wait(Child& child, const flow::Fence&);
  bool must_wait(Child&, const flow::Detach&) { return false; }
  bool must_wait(Child&, const flow::Pause&) { return false; }

  template <class Message>
  void handle(Child& child, const Message& message) {
    on(child, message);
  }
  void handle(Child& child, const flow::Detach&) { downstream().remove(child); }
  void handle(Child& child, const flow::Entries& entries) {
    entry_budget_ -= entries.changes.size();
    downstream().apply(child, entries);
  }

  std::ptrdiff_t entry_budget_ = 0;  ///< In bytes.
  std::size_t next_deferred_ = 0;
};

}  // namespace weir
