#pragma once

#include <vector>

#include "matching/index/catalog.h"

namespace weir::match {

/// A decision tree that gives each term its Recipe, going by the features that it has. The Planner makes one from
/// samples. A term that is unlike those in the sample gets a recipe of its own, and so do all under the empty plan.
/// Any plan gives the same matches.
class Plan {
 public:
  /// Keys after the first may multiply a term's rows only up to this many.
  static constexpr std::size_t kMaxCopies = 32;

  struct Branch {
    Feature feature;
    bool is_key = false;
    std::uint32_t node = 0;
  };
  struct Node {
    std::vector<Branch> branches;  ///< A term takes the first that it can, and stays here if there is none.
    Recipe recipe;
    /// Whether so many events reach these terms that it matters if one has a selective feature that gets no column.
    bool is_busy = true;
    std::vector<std::uint64_t> known;  ///< Each Condition::kind() of the sampled terms that stay here, ascending.
    Layout* layout = nullptr;          ///< That of the recipe, once it has been needed.
  };

  explicit Plan(Catalog& catalog) : catalog_(catalog), attributes_(catalog) {}
  ~Plan();

  /// Whether a term that has this many rows so far can take the branch. If so, `copies` is updated.
  static bool can_take(const Branch& branch, Conditions term, bool has_key, std::size_t& copies);

  /// Returns the term's recipe, which is valid until the next call.
  const Recipe& recipe_for(Conditions term);
  /// The same as a layout, which the caller must release.
  Layout& acquire_layout(Conditions term);
  /// How many terms have been given recipes of their own.
  std::size_t unplanned() const { return unplanned_; }

  std::string describe() const;

  /// For the Planner. Node zero is the root.
  std::vector<Node> nodes = std::vector<Node>(1);
  void retain(AttributeId attribute) { attributes_.retain(attribute); }

 private:
  /// Null if the term needs a recipe of its own, which is then in `own_`.
  Node* find(Conditions term);
  void improvise(Conditions term, const Node& node);

  Catalog& catalog_;
  AttributeHolder attributes_;
  Recipe own_;
  std::size_t unplanned_ = 0;
};

}  // namespace weir::match
