#pragma once

#include "core/flow/delivered.h"
#include "core/flow/indexing_job.h"

namespace weir {

/// The base class for the parent's end of flows: StreamSender at a stream's primary, and Relay. It passes each message
/// from a child to the subclass, and limits how many summary entries are indexed in one turn.
///
/// Once one of a child's messages has been deferred, its later ones are deferred too, so that they are handled in
/// order. The exceptions are Detach, Pause, Delivered, and a fence from a child that gets every event.
class Parent {
 public:
  Parent(Context& context, Peers& peers) : context_(context), peers_(peers) {}
  virtual ~Parent() = default;

  virtual Downstream& downstream() = 0;
  virtual void on(Link from, const flow::Attach& attach) = 0;
  virtual void on(Child& child, const flow::Fence& fence) = 0;
  virtual void on(Child& child, const flow::LowWatermarks& low_watermarks) = 0;
  virtual void on(Child&, const flow::SummarySynced&) {}
  virtual void on(Child&, const flow::ReplayCredit&) {}
  virtual void on(Child&, const flow::Streams&) {}
  virtual void on(Child&, const flow::Pause&) {}
  virtual void on(Child&, const flow::Delivered&) {}

  /// Returns false if the message is for a flow that this parent does not have.
  template <class Message>
  bool receive(Link from, const Message& message) {
    Child* child = downstream().find(from, message.flow);
    if (!child) return false;
    if (must_defer(*child, message))
      wire::write(child->deferred, message);
    else
      handle(*child, message);
    return true;
  }

 protected:
  /// Call once in each turn. Indexing entries takes far longer than receiving them, so the entries of a child that
  /// sends thousands are handled over many turns, with its fences behind them. Events and the other children's fences
  /// are not held up meanwhile.
  void handle_deferred();

  /// A parent that calls these two instead leaves entries to a worker, if there are enough to be worth it. It calls the
  /// first in each turn, and the second if that has returned true.
  [[nodiscard]] bool handle_deferred_unless_worth_a_job();
  std::unique_ptr<IndexingJob> start_indexing();
  /// The job must be done.
  void finish_indexing(const IndexingJob& indexing);
  /// While it is, all messages are deferred that may be.
  virtual bool is_busy() const { return false; }

  /// Whether events are sent to the child without matching. If this returns true, it must go on doing so until
  /// `child.has_handled(child.overtaken_until)`.
  virtual bool gets_every_event(const Child&) const { return false; }

  Context& context_;
  Peers& peers_;

 private:
  template <class Message>
  bool must_defer(Child& child, const Message&) {
    return !child.deferred.empty() || is_busy();
  }
  bool must_defer(Child& child, const flow::Entries&) {
    return !child.deferred.empty() || entry_budget_ <= 0 || is_busy();
  }
  bool must_defer(Child& child, const flow::Fence&);
  bool must_defer(Child&, const flow::Detach&) { return false; }
  bool must_defer(Child&, const flow::Pause&) { return false; }
  bool must_defer(Child&, const flow::Delivered&) { return false; }

  /// Calls take(frame) for the first frames that each child has deferred, which together have about `entry_budget_`
  /// bytes of entries, and then done(child, bytes).
  void share_out_budget(auto take, auto done);
  std::int64_t deferred_bytes();
  void forget_deferred(Child& child, std::size_t bytes);

  template <class Message>
  void handle(Child& child, const Message& message) {
    on(child, message);
  }
  void handle(Child& child, const flow::Detach&) { downstream().remove(child); }
  void handle(Child& child, const flow::Entries& entries) {
    entry_budget_ -= entries.changes.size();
    downstream().apply(child, entries);
  }

  std::ptrdiff_t entry_budget_ = 0;  ///< How many more bytes of entries may be indexed in this turn.
  Instant up_to_date_at_;            ///< When nothing was last left deferred.
  std::size_t next_deferred_ = 0;    ///< Rotates, so that each child in turn is first to use the budget.
};

}  // namespace weir
