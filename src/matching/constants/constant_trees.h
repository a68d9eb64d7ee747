#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/sparse_array.h"
#include "matching/constants/search.h"

namespace weir::match {

/// Indexes arithmetic that has each subscriber's own constants, such as `0.3 * a - 0.7 * b > 5`. It finds every event
/// that passes, and a very few that narrowly fail, so the caller must make the exact test. README.md says how it works.
///
/// Any number of threads may call its const methods at once, while nobody calls another.
class ConstantTrees {
 public:
  using Entry = std::uint32_t;
  using Group = constants::Group;
  using Query = constants::Query;
  using Hit = constants::Hit;
  /// One thread's working memory. Keep it between calls.
  using Scratch = constants::Search;

  explicit ConstantTrees(constants::Vectors vectors = constants::widest_vectors()) : vectors_(vectors) {}

  /// Whether add() would use any of the tests.
  static bool takes(std::span<const Step> tests);
  /// An event must pass all the `tests`, of which it uses those that it can. It adds nothing if there are none. A scope
  /// is a small number, which may stand for a key that the filter also has. `link` is any number of the caller's.
  /// Only events that are in all the `required` bitmaps are reported, which is far cheaper than checking them.
  std::optional<Entry> add(std::uint32_t scope, std::span<const Step> tests, std::uint32_t link,
                           constants::Required required = {});
  void remove(Entry entry);
  /// Prefetches what it will take to remove the entry. The second reads what the first has fetched.
  void prefetch(Entry entry) const { weir::prefetch(&entries_[entry], sizeof(constants::Entry)); }
  void prefetch_leaf(Entry entry) const { entries_[entry].tree->boxes.prefetch_leaf(*entries_[entry].leaf); }

  /// It is quickest if the queries of each scope are together. It appends to `hits`, and returns false if
  /// Group::on_work made it give up, and some are then missing.
  bool find(std::span<const Query> queries, const Group& group, Scratch& scratch, std::vector<Hit>& hits) const;

  /// Learns from the events that `scratch` has sampled, which may give it some adapting to do.
  void absorb(Scratch& scratch);
  /// Whether it is moving points to a frame that suits the events better.
  bool is_adapting() const { return !emptying_.empty(); }
  /// Does about that much of it, and returns how much it did.
  Work adapt(Work most);

  std::size_t size() const { return entries_.size(); }
  std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  using Tree = constants::Tree;
  static std::uint64_t key_of(std::uint32_t scope, std::uint32_t shape) { return std::uint64_t{scope} << 32 | shape; }

  /// Makes the tree that takes a shape's new points in a scope.
  Tree& plant(std::uint32_t scope, constants::Shape& shape, constants::Frame frame);
  void fell(Tree& tree);
  /// The shape of the tree in which a new point belongs. It may widen a tree to make one.
  constants::Shape& host_for(std::uint32_t scope, constants::Shape& guest);
  /// Moves all the points of a small tree to a new one at once.
  Tree& replant(Tree& tree, constants::Shape& shape);
  void insert(Entry entry, std::uint32_t scope, constants::Shape& shape);
  void insert(Entry entry, Tree& tree);
  /// Takes the entry out of its tree, and if `is_moving` puts it in the newest one.
  void take_out(Entry entry, bool is_moving);
  void move_some_entry_of(const Tree& tree);
  void learn(Tree& tree, std::span<const double> terms);
  constants::Shape& acquire(Bytes name_of_shape);
  void release(constants::Shape& shape);

  constants::Vectors vectors_;
  Registry<constants::Term> terms_;
  Registry<constants::Shape> shapes_;  ///< Each tree and each entry is a use.
  constants::Entries entries_;
  SparseArray<constants::Forest> forests_;  ///< By scope.
  boost::unordered_flat_map<std::uint64_t, Tree*, KeyedHash> newest_;
  std::vector<Tree*> emptying_;  ///< The others.
  SplitMix random_{1};
  std::size_t memory_bytes_ = 0;
};

}  // namespace weir::match
