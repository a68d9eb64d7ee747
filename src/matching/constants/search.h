#pragma once

#include <span>
#include <vector>

#include "base/sparse_array.h"
#include "matching/constants/kernels.h"
#include "matching/constants/term_reader.h"
#include "matching/constants/tree.h"

namespace weir::match::constants {

/// Asks which of a scope's entries an event of the group may pass.
struct Query {
  std::uint32_t scope;
  std::uint16_t event;
};

/// An event that may pass the tests that were added with that link.
struct Hit {
  std::uint32_t link;
  std::uint16_t event;
};

/// Searches trees for a group of events. All the events that reach a node visit it together, so it is read once. Many
/// trees are searched together, a level at a time, so that their cache misses overlap. It writes to nothing but itself.
class Search {
 public:
  /// The terms of an event that met a tree. The more work a tree takes, the more samples it gets.
  struct Sample {
    std::uint32_t scope, shape;
    std::vector<double> terms;
  };
  /// The mean work between two samples.
  static constexpr Work kWorkOfASample = 10'000;

  /// Every term's number is below `terms`.
  void begin(const Group& group, std::size_t terms, Vectors vectors, std::vector<Hit>& hits);
  /// Returns false if the search was given up.
  bool run(std::span<const Query> queries, const SparseArray<Forest>& forests);

  /// How often an event has been tested against a node, in all its searches.
  std::uint64_t visits() const { return visits_; }
  /// The caller may clear them.
  std::vector<Sample>& samples() { return samples_; }

 private:
  /// Some events' search of one tree.
  struct Probe {
    const Tree* tree;
    const Query* queries;
    Layout layout;
    std::uint32_t first_placed, first_lacking;
    std::uint16_t count, dimensions, sampled = 0;
  };
  /// Some of a probe's events, which have reached a node.
  struct Visit {
    const Node* node;
    std::uint32_t probe, first, count;
  };
  /// Visits, and the numbers that their events have in their probes.
  struct Queue {
    void push(const Node* node, std::uint32_t probe, std::size_t count);
    Lane* room(std::size_t more);
    void clear();

    std::vector<Visit> visits;
    std::vector<Lane> lanes;  ///< It has room beyond `used`.
    std::size_t used = 0;
  };
  struct Found {
    const Node* leaf;
    std::uint16_t slot, event, lacking;
  };

  void add_probe(const Tree& tree, std::span<const Query> queries);
  void walk();
  void visit_leaves();
  /// Counts the work of a visit, and samples it if that is due.
  void charge(const Visit& visit, std::size_t columns, std::size_t hits);
  void take_samples(const Node& node, Probe& probe);

  const Group* group_ = nullptr;
  const Kernels* kernels_ = nullptr;
  std::vector<Hit>* hits_ = nullptr;
  TermReader reader_;

  std::vector<Probe> probes_;
  std::vector<Inexact<float>> placed_;  ///< It has room beyond `placed_used_`.
  std::size_t placed_used_ = 0;
  std::vector<std::uint16_t> lacking_;  ///< For each event of each probe, a bit for each term that it lacks.
  Queue inner_, leaves_;
  std::vector<Found> found_;

  std::uint64_t visits_ = 0;
  std::int64_t until_sample_ = kWorkOfASample;
  bool is_given_up_ = false;
  SplitMix random_{1};
  std::vector<Sample> samples_;
};

}  // namespace weir::match::constants
