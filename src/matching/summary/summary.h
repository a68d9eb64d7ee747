#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/time.h"
#include "matching/filter/filter.h"

namespace weir {

/// An entry of a summary. Whoever treats it as a bare term only takes it to be wider than it is.
struct SummaryEntry : Term {
  static constexpr std::uint32_t kNoEntry = ~0u;

  /// Unless this is empty, the entry accepts only what one of these encoded terms does, and its own term is their hull.
  std::string alternatives;
  std::string remainder;  ///< See remainder.h.
  /// The id of an entry that probably differs little, beside which an index can store it. It may be any number.
  /// Whoever renumbers entries on their way renumbers this too.
  mutable std::uint32_t similar = kNoEntry;
};

/// What an edge or a relay tells its parents about all the filters below it: a set of *entries* that together cover
/// every *member*. An edge's members are filters, and a relay's are its children's entries. A summary may accept events
/// that no member wants, but never rejects one that some member does. It is single-threaded and deterministic, and does
/// no I/O.
///
/// Widening is immediate: once take_changes has been applied, the receiver covers every member. Narrowing is lazy and
/// done in work(), and nothing ever needs to wait for it. Changes are reported in make-before-break order, so a
/// receiver that has applied any prefix of them still covers each current member that it covered before.
class Summary {
 public:
  using Member = std::uint32_t;
  /// Small and dense, so that a receiver can keep its entries in a vector. Used again after a drop.
  using EntryId = std::uint32_t;
  /// Sets an entry, new or not. It lives only for the call.
  using Put = std::function<void(EntryId, const SummaryEntry&)>;
  using Drop = std::function<void(EntryId)>;

  struct Counters {
    std::uint64_t puts = 0;
    std::uint64_t drops = 0;
  };

  virtual ~Summary() = default;

  /// A summary may queue changes and apply many at once. This does so now if the next change would, so that whoever
  /// makes that change is not held to account for the others.
  virtual void prepare_to_add() {}
  /// Adds a subscription's filter. The summary keeps what it needs of it.
  virtual Member add(const Filter& filter) = 0;
  /// Does the same for a filter that is about to replace that member.
  virtual Member add_beside(Member, const Filter& filter) { return add(filter); }
  /// Whether that tells it anything.
  virtual bool finds_similar_entries() const { return false; }
  /// Adds an entry of a child's summary.
  virtual Member add(const Term& term) = 0;
  /// Changes a member that was added as a Term.
  virtual void replace(Member member, const Term& term) = 0;
  virtual void remove(Member member) = 0;
  /// Removes the member. If the summary has kept its filter, it returns that and does not touch it.
  virtual Filter take(Member member) {
    remove(member);
    return {};
  }
  /// The member's filter, or null if the summary does not keep it.
  virtual const Filter* filter_of(Member) const { return nullptr; }
  /// These fetch the place of a member, and of the one that will be added after so many others.
  virtual void prefetch_member(Member) const {}
  virtual void prefetch_upcoming(std::size_t /*after*/) const {}

  /// Reports each entry that changed since the last call, once, and all puts before any drop.
  virtual void take_changes(const Put& put, const Drop& drop) = 0;
  /// Reports entries that cover every member, for a receiver that starts from nothing. It may be called between two
  /// calls of take_changes; the next one can then drop an id that was not reported here, which the receiver ignores.
  virtual void for_each_entry(const Put& put) const = 0;
  /// Lists the entries with ids in [first, end), without marking them as sent. Returns whether there may be more.
  /// Straight after take_changes they are as a receiver should have them, so they can be sent to one in slices.
  virtual bool inspect(EntryId first, EntryId end, const Put& put) const = 0;

  /// Does one short slice of narrowing, and returns when to call again: kNever once nothing is left to narrow. Any
  /// change of members can end that, so call it again after one. Calling it early costs nothing and does nothing.
  virtual Instant work(Instant now) = 0;
  /// Whether work() is between two passes over all the members, so that the caller may put off the next.
  virtual bool is_between_sweeps() const { return false; }
  /// Whether a wide member, which took nearly all events of a key or more, has been removed since the last pass began.
  /// It is reported only while wide members are rare, since that is when narrowing is likely to save much traffic.
  virtual bool has_lost_a_wide_member() const { return false; }

  virtual std::size_t entries() const = 0;
  virtual std::size_t members() const = 0;
  /// About how much memory its entries take at a parent, or zero if the policy bounds that itself.
  virtual std::size_t unbounded_bytes() const { return 0; }
  /// The memory that it keeps for later members and entries.
  virtual std::size_t spare_bytes() const { return 0; }
  /// What take_changes has reported so far.
  virtual Counters counters() const = 0;
};

/// Returns null if the policy is none of these:
///   flood     one entry that admits everything, while there are members
///   merged    a few boxes for each key value, with slack, and a bound on their number. Relays use it
///   unmerged  the members' terms, with a little slack, unless a simple one covers them. Edges use it
///   exact     a term is sent unless any other covers it. Brokers do not use it: it is a yardstick for benchmarks
/// A merged summary becomes coarser rather than take much more than `most_bytes` at a broker, unless that is zero.
std::unique_ptr<Summary> make_summary(std::string_view policy, std::uint64_t most_bytes = 0);

}  // namespace weir
