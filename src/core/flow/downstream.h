#pragma once

#include <deque>
#include <memory>

#include "core/cluster/peers.h"
#include "core/flow/batch_matcher.h"
#include "core/flow/entries.h"
#include "core/flow/match_bypass.h"
#include "core/flow/messages.h"

namespace weir {

/// A parent's state for one child's flow. The parent's Downstream owns it, and each kind of parent derives from it to
/// add its own fields.
struct Child {
  Link link;
  flow::Id flow = 0;
  std::uint32_t slot = 0;  ///< Its place in Downstream::children(), and the tag of its entries in the index.

  flow::EventWriter events;  ///< The events of the batch that is being built for it.
  Buffer deferred;           ///< Frames from it that the parent has not handled yet. See Parent::handle_deferred().
  std::uint64_t forwarded = 0, offered = 0;
  std::size_t entry_count = 0;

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
  friend class Downstream;
  struct Entry {
    Index::Handle handle = kNone;
    Summary::Member member = 0;
  };
  static constexpr Index::Handle kNone = ~0u;
  std::vector<Entry> entries_;  ///< By the child's entry id.
  std::uint64_t forwarded_before_offer_ = 0;
  flow::FenceNumber highest_fence_ = 0;
  MatchBypass match_bypass_;
};

/// The children of one Parent, which owns this. It keeps the entries of all their summaries in one index, so that each
/// event is matched once however many children there are.
///
/// To forward events, call add_recipient() for each child that is to get them, then offer(), then clear_recipients().
/// No child may be removed in between.
class Downstream {
 public:
  /// A relay passes its own summary, which is then kept covering its children's entries. A primary passes null.
  Downstream(Context& context, Peers& peers, Summary* summary) : context_(context), peers_(peers), summary_(summary) {}

  /// Indexed by slot. A slot is null if it has no child.
  const std::vector<std::unique_ptr<Child>>& children() const { return children_; }
  bool is_idle() const { return free_slots_.size() == children_.size(); }
  Child* find(Link link, flow::Id flow) const;
  Child& add(std::unique_ptr<Child> child, Link link, flow::Id flow);
  void remove(Child& child);
  /// Applies changes to the child's summary. Malformed changes close the child's link.
  void apply(Child& child, const flow::Entries& entries);

  /// Includes the child in calls of offer() until clear_recipients(). An `unfiltered` child gets every event.
  void add_recipient(Child& child, bool unfiltered);
  void clear_recipients();
  /// Adds each event that `next` yields to the batch of every recipient whose summary matches it. If all the recipients
  /// want nearly everything, matching is skipped and they all get every event.
  template <class Next>
  void offer(Next next) {
    const auto forward = [this](const flow::Event& event, const BatchMatcher::Tags& slots) {
      this->forward(event, slots);
    };
    if (is_worth_matching_) return match(next, forward);
    for (flow::Event event; next(event);) {
      for (Child* child : recipients_) copy(event, *child);
      ++events_;
      ++events_wanted_;
    }
  }

  /// Calls visit(event, slots) with the slots of the children that match each event, and forwards nothing. A slot may
  /// be listed more than once.
  template <class Next, class Visit>
  void match(Next next, Visit visit) {
    matcher_.run(
        index_, next, [](const auto&) {}, visit);
  }

  /// How many events have been offered so far, and how many of those matched some child or were not matched at all.
  std::uint64_t offered() const { return events_; }
  std::uint64_t wanted() const { return events_wanted_; }

  /// Whether our copy of the child's summary matches the event. It is slow, and is meant for `weir explain`.
  bool wants(const Child& child, EventView event);

  /// Removes the children whose links have died. The entries of removed children leave the index a few hundred in each
  /// turn.
  void work();

 private:
  struct SlotState {
    Child* filtered = nullptr;     ///< Set while the slot's child is a filtered recipient.
    std::uint64_t last_event = 0;  ///< The number of the last event that it was given, which it must not get twice.
  };
  void prefetch_entries(const Child& child, std::span<const Summary::EntryId> ids);
  static void copy(const flow::Event& event, Child& child) {
    child.events.add(event);
    ++child.forwarded;
  }
  void drop(Child::Entry& entry);
  void forward(const flow::Event& event, const BatchMatcher::Tags& slots);

  Context& context_;
  Peers& peers_;
  Summary* const summary_;
  Index index_;
  MemoryReservation spare_;  ///< Counts the index's spare bytes in the broker's total.
  std::vector<std::unique_ptr<Child>> children_;
  std::deque<std::unique_ptr<Child>> removed_;  ///< Each keeps its slot until its entries are out of the index.
  std::vector<std::uint32_t> free_slots_;
  std::vector<SlotState> slot_states_;  ///< By slot.
  std::vector<Child*> recipients_, unfiltered_;
  bool is_worth_matching_ = false;  ///< Whether some recipient needs events to be matched.
  std::uint64_t events_ = 0, events_wanted_ = 0, events_before_offer_ = 0;
  BatchMatcher matcher_;
  Term scratch_;
};

}  // namespace weir
