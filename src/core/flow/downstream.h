#pragma once

#include <deque>
#include <memory>

#include "core/cluster/peers.h"
#include "core/flow/match_bypass.h"
#include "core/flow/messages.h"
#include "core/flow/selection.h"
#include "core/flow/summary_index.h"

namespace weir {

/// A parent's state for one child's flow. The parent's Downstream owns it, and each kind of parent derives from it to
/// add its own fields.
struct Child : ChildSummary {
  Link link;
  flow::Id flow = 0;
  std::uint32_t slot = 0;  ///< Its place in Downstream::children(), and the tag of its entries in the index.

  flow::EventWriter events;  ///< The events of the batch that is being built for it.
  Buffer deferred;           ///< Frames from it that the parent has not handled yet. See Parent::handle_deferred().
  std::uint64_t forwarded = 0, offered = 0;
  bool is_too_dear = false;  ///< Its entries have made the parent bypass matching. The parent may clear this.

  /// A fence from the child that the parent has not answered yet.
  struct PendingFence {
    flow::FenceNumber number;
    /// What must happen first: at a primary a round of Replica::confirm(), and at a relay one of its own fences.
    std::uint64_t condition;
  };
  std::deque<PendingFence> pending_fences;
  /// A fence that has been overtaken is queued under the number of the one that overtook it, so numbers never fall.
  void queue_fence(flow::FenceNumber fence, std::uint64_t condition);

  /// The position of the current end of `deferred`. Pass it to has_handled() later, to learn whether all the frames
  /// that are deferred now have been handled.
  std::uint64_t deferred_end() const { return deferred_bytes_handled + deferred.size(); }
  bool has_handled(std::uint64_t position) const { return deferred_bytes_handled >= position; }
  std::uint64_t deferred_bytes_handled = 0;
  /// The deferred_end() at the moment when a fence last overtook deferred frames. Until has_handled() that position,
  /// the index lacks entries that the fence stands for.
  std::uint64_t overtaken_until = 0;

  virtual ~Child() = default;

 private:
  flow::FenceNumber highest_fence_ = 0;
};

/// The children of one Parent, which owns this. It selects the events for each.
///
/// To forward batches, call offer(), and then take() for each child and batch. No child's summary may be changed in
/// between, and a child that is added meanwhile must take nothing.
class Downstream {
 public:
  /// `summary` is as for SummaryIndex.
  Downstream(Context& context, Peers& peers, summary::SwitchingSummary* summary)
      : context_(context), peers_(peers), summaries_(summary) {}

  /// Indexed by slot. A slot is null if it has no child.
  const std::vector<std::unique_ptr<Child>>& children() const { return children_; }
  bool is_idle() const { return free_slots_.size() == children_.size(); }
  /// The children that pass the test, and have asked for any events.
  std::vector<const Child*> subscribers(const std::function<bool(const Child&)>& test) const;
  Child* find(Link link, flow::Id flow) const;
  Child& add(std::unique_ptr<Child> child, Link link, flow::Id flow);
  void remove(Child& child);
  /// Applies changes to the child's summary. Malformed changes close the child's link.
  void apply(Child& child, const flow::Entries& entries) { on_indexed(child, index(child, entries)); }
  /// The same in two steps, of which a worker may take the first. That returns whether the changes are well formed.
  [[nodiscard]] bool index(Child& child, const flow::Entries& entries);
  void on_indexed(Child& child, bool is_well_formed);

  /// Selects from the batches what each of the `filtered` children wants. Nothing is decoded or matched if they all
  /// want everything.
  void offer(std::span<const flow::Batch> batches, std::span<Child* const> filtered);
  /// The same in two steps, between which the workers select if that is worth it. The batches must outlive that, and
  /// only find(), add() and remove() may be called meanwhile.
  void begin_offer(std::span<const flow::Batch> batches, std::span<Child* const> filtered, bool may_start_job = true);
  const Selection& selection() const { return selection_; }
  void end_offer();
  /// Gives the child its share of `batch`, which was offered in that place. Returns true if that is the batch as it is.
  /// Otherwise the events that were selected are added to `child.events`. Either way `withheld` is raised by the events
  /// of the range that the child does not get.
  bool take(Child& child, const flow::Batch& batch, std::size_t place, std::uint64_t& withheld);

  /// Calls visit(event, slots) with the slots of the children that may match each event, and forwards nothing. A slot
  /// may be listed more than once. It runs on the caller's thread, so it matches only for as long as that pays, given
  /// that the events are for so many `recipients`. The remaining events get every slot, and nobody is blamed.
  template <class Visit>
  void match(const flow::EventList& events, std::size_t recipients, Visit visit) {
    constexpr Duration kToWarmCaches = 500us;
    if (bypass_.is_active(context_.clock.now)) return BatchMatcher::pass_all(children_.size(), events.each(), visit);
    const std::size_t bytes_of_each = events.bytes() / std::max<std::size_t>(events.size(), 1);
    matcher_.run(index_, children_.size(), context_.work_clock, events.each(), visit,
                 {kToWarmCaches, MatchBypass::worthwhile(1, bytes_of_each * recipients)});
    matcher_.report_to(index_);
  }

  /// Whether it has just been selecting events for some child.
  bool is_selecting() const { return context_.clock.now < selecting_until_; }
  /// How many events have been offered so far, and how many of those matched some child or were not matched at all.
  std::uint64_t offered() const { return events_; }
  std::uint64_t wanted() const { return events_wanted_; }

  /// Whether our copy of the child's summary matches the event. It is slow, and is meant for `weir explain`.
  bool wants(const Child& child, EventView event);

  /// Removes the children whose links have died. The entries of removed children leave the index a few hundred in each
  /// turn.
  void work();
  /// Gives the index a twentieth of the time to adapt, or less if processors are short. Call it if nothing is waiting.
  void use_spare_time();

 private:
  void begin_bypass();

  Context& context_;
  Peers& peers_;
  SummaryIndex summaries_;
  Index& index_ = summaries_.index();
  MemoryReservation spare_;  ///< Counts the index's spare bytes in the broker's total.
  std::vector<std::unique_ptr<Child>> children_;
  std::deque<std::unique_ptr<Child>> removed_;  ///< Each keeps its slot until its entries are out of the index.
  std::vector<std::uint32_t> free_slots_;
  std::vector<bool> selected_slots_;  ///< The children for which the last offer() selected events.
  MatchBypass bypass_;
  std::vector<Work> work_by_slot_;  ///< Of late.
  struct Offer {
    std::uint64_t events = 0, bytes_to_select = 0;
    bool is_selected = false;
    Duration work{};
  } offer_;
  Selection selection_{context_.workers};
  std::uint64_t events_ = 0, events_wanted_ = 0;
  Instant selecting_until_, next_adaptation_;
  BatchMatcher matcher_;
};

}  // namespace weir
