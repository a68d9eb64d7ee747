#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/keyed_hash.h"
#include "matching/filter/dimension_counts.h"
#include "matching/summary/change_tracker.h"
#include "matching/summary/remainder.h"

namespace weir::summary {

/// The most precise policy: a member's terms are an entry as they are, with its remainder. A change
/// therefore costs about one update, and a busy key or a dozen tests cost no precision.
///
/// A range is rounded outwards to a grid, which is its slack, and equal terms share a *node*. A term with few tests is
/// a *coverer*: later terms that it covers are not sent, if their remainders have all the steps of its own. If its own
/// members leave, it stays upstream until a sweep has placed those terms again, in slices. An entry that nobody needs
/// is kept for a moment, so that the next new term can take its id, and one update does for both.
class UnmergedSummary final : public Summary {
 public:
  /// The grid has at least 2^`grid_bits` steps in a range's width.
  explicit UnmergedSummary(int grid_bits = 2) : grid_bits_(grid_bits) {}
  explicit UnmergedSummary(Remainders remainders) : UnmergedSummary() { remainders_ = remainders; }

  Member add(const Filter& filter) override;
  Member add_beside(Member like, const Filter& filter) override;
  bool finds_similar_entries() const override { return true; }
  Member add(const Term& term) override { return add(Filter::of(term)); }
  void replace(Member member, const Term& term) override;
  void remove(Member member) override;

  void take_changes(const Put& put, const Drop& drop) override {
    tracker_.take_changes(renderer(), put, drop);
    ++round_;
  }
  void for_each_entry(const Put& put) const override { tracker_.for_each_entry(renderer(), put); }
  bool inspect(EntryId first, EntryId end, const Put& put) const override {
    return tracker_.inspect(first, end, renderer(), put);
  }
  Instant work(Instant now) override;

  std::size_t entries() const override { return tracker_.entries(); }
  std::size_t members() const override { return members_.size(); }
  std::size_t unbounded_bytes() const override;
  std::size_t spare_bytes() const override {
    return members_.spare_bytes() + nodes_.spare_bytes() + tracker_.spare_bytes();
  }
  Counters counters() const override { return tracker_.counters(); }

 private:
  using NodeId = std::uint32_t;
  using Nodes = boost::container::small_vector<NodeId, 2>;
  static constexpr NodeId kNone = ~NodeId{0};

  struct Coverer {
    Term term;
    std::string remainder;
  };
  struct Node {
    std::string encoded;  ///< The term, its alternatives and its remainder.
    std::uint64_t hash = 0;
    std::uint32_t members = 0, covered = 0;
    NodeId coverer = kNone;  ///< Without one, the node is an entry.
    EntryId entry = 0;
    NodeId similar = kNone;          ///< The term that it was added to replace. That node may since have gone.
    std::uint32_t needed_until = 0;  ///< The round in which it was last needed.
    bool is_in_unneeded = false, has_alternatives = false;
    std::unique_ptr<Coverer> listed;  ///< It is null unless the node is listed as one.
  };

  Nodes acquire(const Filter& filter, const Nodes& similar = {});
  bool should_join_terms() const;
  NodeId acquire(const Term& term, NodeId similar, Bytes alternatives = {});
  void release(NodeId id);
  void place(NodeId id, const Term& term, Bytes remainder);
  void on_unused(NodeId id);
  std::optional<EntryId> take_unneeded(bool is_for_reuse);
  void erase(NodeId id);

  NodeId find_coverer(const Term& term, Bytes remainder) const;
  void list(NodeId id, const Term& term, Bytes remainder);
  void unlist(NodeId id);
  /// Returns whether it had to open an entry.
  bool uncover(NodeId id);

  const SummaryEntry& term_of(NodeId id) const;
  ChangeTracker::Render renderer() const {
    return [this](NodeId id, EntryId) -> const SummaryEntry& { return term_of(id); };
  }

  const int grid_bits_;
  ChangeTracker tracker_;
  Slots<Nodes> members_;
  Slots<Node> nodes_;
  std::size_t encoded_bytes_ = 0;  ///< Of the nodes that are entries.
  DimensionCounts dimensions_;     ///< Likewise.
  boost::unordered_flat_map<std::uint64_t, NodeId, KeyedHash> by_hash_;
  /// A coverer is listed under each value of its set, or under zero if it has none.
  boost::unordered_flat_map<std::uint64_t, Nodes, KeyedHash> coverers_;

  std::deque<NodeId> unneeded_;  ///< Entries that nobody needed when they were put here, oldest first.
  std::size_t overdue_ = 0;      ///< How many of those were there already when the last sweep began.
  bool must_uncover_ = false;    ///< Whether a coverer has lost its members since then.
  NodeId cursor_ = kNone;
  std::uint32_t round_ = 0;  ///< Counts the calls of take_changes().
  Instant next_slice_, next_sweep_;

  Remainders remainders_ = Remainders::whole;
  std::vector<Term> terms_;
  Buffer encoding_, remainder_, alternatives_;
  mutable SummaryEntry decoded_;
};

}  // namespace weir::summary
