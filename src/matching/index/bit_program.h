#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "matching/filter/cost.h"
#include "matching/index/formula.h"

namespace weir::match {

/// Four bitmaps, which is the unit of a program.
using BitWord = std::array<Bitmap, 4>;

/// The layout of a program. First come words whose bitmaps must all have an event, and then *clauses*. A clause is
/// words of which one bitmap must have it, and then words of which both bitmaps of one half must.
struct BitShape {
  struct Clause {
    static constexpr std::size_t kMostSingles = 31, kMostPairs = 7;

    std::uint8_t singles : 5, pairs : 3;  ///< In words.

    std::size_t words() const { return singles + pairs; }
  };
  static constexpr std::size_t kMostWords = 36;

  std::uint8_t required = 0;
  std::array<Clause, 7> clauses{};  ///< The unused ones are empty, and come last.

  std::uint64_t bits() const { return std::bit_cast<std::uint64_t>(*this); }
  std::size_t words() const {
    std::size_t words = required;
    for (const Clause clause : clauses) words += clause.words();
    return words;
  }
};

/// Turns a Formula into programs, which between them pass all the events that it does. Each is filed under a *guard*,
/// which is its rarest bitmap, and is run only if some event is in that. A program takes the formula's most selective
/// parts for as long as they cost less than the checks that they spare. An OR is divided into a program for each
/// alternative if those have much rarer guards, or if no clause can hold it.
class BitProgramWriter {
 public:
  struct Program {
    Bitmap guard;
    BitShape shape;
    std::size_t first;  ///< In words().
  };

  /// What goes to the trees of constants in place of a program. They search it for the events that are in the scope.
  struct Arithmetic {
    Bitmap scope;
    BitWord required;          ///< They report only events that are in these too.
    std::size_t first, count;  ///< In steps().
  };

  /// `check` is the work of checking the filter on one event. A *weak* guard skips programs only in small groups.
  void write(const Formula& formula, Work check, bool wants_weak_guards);

  std::span<const Program> programs() const { return programs_; }
  std::span<const BitWord> words() const { return words_; }
  std::span<const Arithmetic> arithmetic() const { return arithmetic_; }
  std::span<const Step> steps() const { return steps_; }
  /// Whether they pass only what the filter accepts.
  bool is_exact() const { return is_exact_; }

 private:
  using Node = Formula::Node;
  using Nodes = boost::container::small_vector<const Node*, 24>;

  /// What a program could test of one node.
  struct Part {
    const Node* node;
    float share;  ///< Of the events that pass, which may be more than pass the node.
    std::uint32_t first = 0, singles = 0, pairs = 0;  ///< In `alternatives_`, if it is a clause.
    BitPair bitmaps;                                  ///< Otherwise.
    bool is_exact = true, is_taken = false;
    float rank = 0;

    BitShape::Clause clause() const { return {std::uint8_t((singles + 3) / 4), std::uint8_t((pairs + 1) / 2)}; }
  };

  void add_required(const Node& node, Nodes& required) const;
  void write(const Nodes& required, std::size_t most_bytes);
  void list_parts(const Nodes& required);
  /// Returns the share of the events that pass, which is 1 if the node has no bitmap that they must all be in.
  float add_alternative(const Node& node, Part& clause);
  void choose_parts();
  /// Leaves the tests in `steps_` if so.
  bool is_arithmetic_more_selective(const Nodes& required, std::size_t most_bytes);
  /// The test or the OR of tests that makes the best scope, if any does.
  const Node* best_scope(const Nodes& required, std::size_t most_bytes) const;
  /// The rarest bitmaps that are required beside the scope, and the share of its events that are in them all.
  static std::pair<BitWord, float> rarest_beside(const Node* scope, const Nodes& required);
  const Node* worth_dividing(std::size_t most_bytes) const;
  float share_of_guard(const Node& alternative) const;
  void emit();

  const Formula* formula_ = nullptr;
  float check_ = 0, weakest_guard_ = 1;
  std::vector<Program> programs_;
  std::vector<BitWord> words_;
  std::vector<Arithmetic> arithmetic_;
  std::vector<Step> steps_;
  bool is_exact_ = true;

  // The program that is being weighed.
  Bitmap guard_ = kEveryEvent;
  float guard_share_ = 1;
  float candidates_ = 0;  ///< That it yields, each time it is run.
  std::size_t size_ = 0;  ///< In words.
  std::vector<Part> parts_;
  std::vector<BitPair> alternatives_;
};

}  // namespace weir::match
