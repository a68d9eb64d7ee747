#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "matching/filter/filter.h"
#include "matching/filter/term.h"
#include "matching/index/matches.h"

namespace weir {

namespace match {
struct Kernels;
}  // namespace match

/// Finds the filters that accept an event. An edge keeps its subscriptions in one, and a parent of flows its children's
/// summary entries. Each term of a filter is stored in a hash table under the values of its most selective sets, and
/// there as a row in an R-tree of its other conditions. What that leaves undecided goes in a short check. Which sets
/// and conditions those are is decided by a plan, which the index makes from samples of its filters and events, and
/// renews as they change. README.md in this folder has the map.
///
/// Any number of threads may call its const methods at once, while nobody calls another. It is deterministic: the same
/// calls give the same handles and matches. It copies what it needs, so the caller need keep nothing alive.
class Index {
 public:
  /// Identifies a filter in the index. Handles are small numbers, and are reused after remove().
  using Handle = std::uint32_t;

  /// One thread's working memory for matching against one index. Keep it between calls, because it holds caches.
  class Scratch {
   public:
    Scratch();
    Scratch(Scratch&&) noexcept;
    Scratch& operator=(Scratch&&) noexcept;
    ~Scratch();

    MatchCounts counts() const;

   private:
    friend class Index;
    struct State;
    std::unique_ptr<State> state_;
  };

  Index();
  /// For tests and benchmarks, which try every instruction set.
  explicit Index(const match::Kernels& kernels);
  Index(Index&&) noexcept;
  Index& operator=(Index&&) noexcept;
  ~Index();

  /// `tag` is any number of the caller's, which match() reports for this filter.
  Handle add(const Filter& filter, std::uint32_t tag);
  Handle add(const Term& term, std::uint32_t tag);

  /// As add(), but much quicker if the filter is that of `like` with its bounds moved a little.
  Handle add_beside(Handle like, const Filter& filter, std::uint32_t tag);

  /// Keeps the handle and its tag.
  void replace(Handle handle, const Filter& filter);
  void replace(Handle handle, const Term& term);

  void remove(Handle handle);
  /// Does the same, but never moves other filters to keep the trees compact. Use it when most of them are about to go.
  void remove_one_of_many(Handle handle);

  /// Prefetches what it will take to add beside these handles, remove them, or both. A change is mostly a chain of
  /// cache misses, and this lets the chains of a dozen or two overlap. Numbers that are not handles are ignored.
  void prefetch(std::span<const Handle> handles, match::Intent intent = {});

  /// Appends the tag of each handle that accepts the event, once for each such handle. Safe on any bytes.
  void match(Bytes event, std::vector<std::uint32_t>& tags);

  /// The same for up to Matches::kMaxEvents. Their cache misses overlap, so prefer this.
  /// With an observer it may match only the first few (see Matches::events()): it stops when the observer says so, or
  /// after at least one event if there are very many matches, or very much of the index has to be read.
  void match(std::span<const Bytes> events, Matches& matches, Scratch& scratch,
             CheckObserver* observer = nullptr) const;

  /// Takes the events that `scratch` has sampled, and adapts for a share of the time that they took to match. Call it
  /// between rounds of matching. Adding a filter adapts a little too.
  void absorb(Scratch& scratch);
  /// Adapts for about a fifth of a millisecond. Call it while is_adapting(), when there is time to spare.
  void adapt();
  /// Whether it is making a plan, or moving filters to where the plan wants them.
  bool is_adapting() const;
  /// For people to read: a line for each way in which the plan stores terms.
  std::string describe_plan() const;
  /// Likewise, how it would store the filter now. The words can follow "it is".
  std::string describe(const Filter& filter);

  std::size_t size() const;
  /// The memory of its trees, tables and records. Filters themselves are not counted.
  std::size_t memory_bytes() const;
  /// About what its axes take, which memory_bytes() leaves out. See DimensionCounts.
  std::size_t axis_bytes() const;
  /// The memory that it has reserved for later filters.
  std::size_t spare_bytes() const;
  /// The part of memory_bytes() that is the records of handles that have been removed. Later filters use it again.
  std::size_t vacant_bytes() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir
