#pragma once

#include <deque>
#include <memory>

#include "core/cluster/peers.h"
#include "core/flow/batch_matcher.h"
#include "core/flow/entries.h"
#include "core/flow/match_bypass.h"
#include "core/flow/messages.h"

namespace weir {

/// What a parent knows of one child.
struct Child {
  Link link;
  flow::Id flow = 0;
  std::uint32_t slot = 0;

  flow::EventWriter events;  ///< Chosen for the batch being made.
  Buffer deferred;           ///< Its frames that are waiting to be handled.
  std::uint64_t forwarded = 0, offered = 0;
  std::size_t entry_count = 0;

  /// Fences not yet answered, each with what it is waiting for.
  struct Waiting {
    flow::FenceNumber fence;
    std::uint64_t condition;
  };
  std::deque<Waiting> waiting;
  void wait(flow::FenceNumber fence, std::uint64_t condition);

  /// A place in its deferred frames: the end, as it is now.
  std::uint64_t mark() const { return deferred_bytes_handled + deferred.size(); }
  bool has_reached(std::uint64_t mark) const { return deferred_bytes_handled >= mark; }
  std::uint64_t deferred_bytes_handled = 0;
  std::uint64_t overtaken = 0;  ///< Until this mark is reached, its entries are not complete for its fences.

  virtual ~Child() = default;

 private:
  friend class Downstream;
  struct Entry {
    Index::Handle handle = kNone;
    Summary::Member member = 0;
  };
  static constexpr Index::Handle kNone = ~0u;
  std::vector<Entry> entries_;
  std::uint64_t forwarded_at_choice_ = 0;
  MatchBypass match_bypass_;
};

/// The children of a stream's primary or of a relay, with all their summaries in one index.
class Downstream {
 public:
  /// A relay passes its own summary, to be kept covering its children's entries.
  Downstream(Context& context, Peers& peers, Summary* summary) : context_(context), peers_(peers), summary_(summary) {}

  /// Null where a child has gone.
  const std::vector<std::unique_ptr<Child>>& children() const { return children_; }
  bool is_idle() const { return free_slots_.size() == children_.size(); }
  Child* find(Link link, flow::Id flow) const;
  Child& add(std::unique_ptr<Child> child, Link link, flow::Id flow);
  void remove(Child& child);
  void apply(Child& child, const flow::Entries& entries);

  /// Includes the child in the next calls of offer(), until clear_choice().
  void choose(Child& child, bool unfiltered);
  void clear_choice();
  /// Copies each event that `next` yields for each chosen child that wants it, or for all if they want nearly all.
  template <class Next>
  void offer(Next next) {
    const auto forward = [this](const flow::Event& event, const BatchMatcher::Tags& slots) {
      this->forward(event, slots);
    };
    if (is_worth_matching_) return match(next, forward);
    for (flow::Event event; next(event); ++events_, ++events_wanted_)
      for (Child* child : chosen_) copy(event, *child);
  }

  /// Only calls visit(event, slots) for each. A slot may be listed more than once.
  template <class Next, class Visit>
  void match(Next next, Visit visit) {
    matcher_.run(
        index_, next, [](const auto&) {}, visit);
  }

  std::uint64_t offered() const { return events_; }
  std::uint64_t wanted() const { return events_wanted_; }

  /// Whether the child's summary, as it stands here, admits the event. For explanations.
  bool wants(const Child& child, EventView event);

  /// Lets go of children whose links have died, and of their entries a slice at a time.
  void work();

 private:
  struct Seat {
    Child* filtered = nullptr;
    std::uint64_t last_event = 0;
  };
  void prefetch_entries(const Child& child, std::span<const Summary::EntryId> ids);
  static void copy(const flow::Event& event, Child& child) { child.events.add(event), ++child.forwarded; }
  void drop(Child::Entry& entry);
  void forward(const flow::Event& event, const BatchMatcher::Tags& slots);

  Context& context_;
  Peers& peers_;
  Summary* const summary_;
  Index index_;
  MemoryReservation spare_;  ///< The spare bytes of the index, in the total that the Context keeps.
  std::vector<std::unique_ptr<Child>> children_;
  std::deque<std::unique_ptr<Child>> leaving_;  ///< Each keeps its slot until its entries are out of the index.
  std::vector<std::uint32_t> free_slots_;
  std::vector<Seat> seats_;  ///< By slot.
  std::vector<Child*> chosen_, unfiltered_;
  bool is_worth_matching_ = false;  ///< For the sake of any that is chosen.
  std::uint64_t events_ = 0, events_wanted_ = 0, events_at_choice_ = 0;
  BatchMatcher matcher_;
  Term scratch_;
};

}  // namespace weir
