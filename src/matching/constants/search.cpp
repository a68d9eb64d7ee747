#include "matching/constants/search.h"

#include <bit>
#include <cmath>

#include "base/prefetch.h"

namespace weir::match::constants {
namespace {

/// So many events search one tree together.
constexpr std::size_t kMostEvents = 512;
/// Trees are searched once so many are waiting, and leaves once so many events have reached them.
constexpr std::size_t kMostProbes = 256, kMostPlaced = 8192, kMostLanesAtLeaves = 8192;
constexpr std::size_t kMostSamples = 512;
constexpr std::size_t kVisitsAhead = 6;
constexpr Work kWorkOfAProbe = 20, kWorkOfALine = 3, kWorkOfAHit = 5;
constexpr std::size_t kColumnsInANanosecond = 2;

void prefetch_lines(const void* first, std::size_t lines) {
  for (std::size_t line = 0; line < lines; ++line) prefetch_line(static_cast<const Column*>(first) + line);
}

}  // namespace

inline Lane* Search::Queue::room(std::size_t more) {
  if (used + more + kSlots > lanes.size()) lanes.resize(2 * (used + more + kSlots));
  return lanes.data() + used;
}

inline void Search::Queue::push(const Node* node, std::uint32_t probe, std::size_t count) {
  visits.emplace_back() = {node, probe, std::uint32_t(used), std::uint32_t(count)};
  used += count;
}

void Search::Queue::clear() {
  visits.clear();
  used = 0;
}

void Search::begin(const Group& group, std::size_t terms, Vectors vectors, std::vector<Hit>& hits) {
  group_ = &group;
  kernels_ = &kernels_for(vectors);
  hits_ = &hits;
  reader_.begin(group, terms);
  is_given_up_ = false;
}

bool Search::run(std::span<const Query> queries, const SparseArray<Forest>& forests) {
  constexpr std::size_t kAhead = 2, kMostTreesAhead = 16;
  static const Forest kNone;
  const auto forest_of = [&](std::size_t query) -> const Forest& {
    return query < queries.size() && queries[query].scope < forests.end() ? forests[queries[query].scope] : kNone;
  };
  const auto first_trees = [&](std::size_t query) {
    return std::span(forest_of(query)).first(std::min(forest_of(query).size(), kMostTreesAhead));
  };
  for (std::size_t first = 0, count = 0; first < queries.size() && !is_given_up_; first += count) {
    std::array<std::uint16_t, kMostEvents> events;
    const std::size_t most = std::min(kMostEvents, queries.size() - first);
    for (count = 0; count < most && queries[first + count].scope == queries[first].scope; ++count) {
      const std::size_t query = first + count;
      events[count] = queries[query].event;
      const auto begins_scope = [&](std::size_t at) {
        return at < queries.size() && queries[at].scope != queries[at - 1].scope;
      };
      prefetch_line(&forest_of(query + 4 * kAhead));
      prefetch_line(forest_of(query + 3 * kAhead).data());
      if (begins_scope(query + 2 * kAhead))
        for (const auto& tree : first_trees(query + 2 * kAhead)) prefetch_line(tree.get());
      if (begins_scope(query + kAhead))
        for (const auto& tree : first_trees(query + kAhead)) tree->frame.prefetch();
    }
    reader_.choose(std::span(events).first(count));
    for (const auto& tree : forest_of(first)) {
      if (probes_.size() >= kMostProbes || placed_used_ >= kMostPlaced) walk();
      if (is_given_up_) break;
      add_probe(*tree, queries.subspan(first, count));
    }
  }
  walk();
  return !is_given_up_;
}

// An event that lacks a term passes no point that needs it.
void Search::add_probe(const Tree& tree, std::span<const Query> queries) {
  const Layout layout = tree.shape.layout;
  const std::size_t count = queries.size(), dimensions = layout.dimensions();
  const TermColumns columns = reader_.read(tree.shape);
  probes_.push_back({&tree, queries.data(), layout, std::uint32_t(placed_used_), std::uint32_t(lacking_.size()),
                     std::uint16_t(count), std::uint16_t(dimensions)});
  Queue& queue = tree.boxes.is_one_leaf() ? leaves_ : inner_;
  Lane* const lanes = queue.room(count);
  std::size_t kept = 0;
  for (std::size_t event = 0; event < count; ++event) {
    std::uint64_t lacking = 0;
    layout.for_each_test([&](Layout::Test test) {
      for (std::size_t term = test.first; term < test.bound(); ++term)
        lacking |= std::uint64_t{std::isnan(columns[term][event].value)} << term;
    });
    lacking_.push_back(lacking);
    lanes[kept] = event;
    kept += lacking == 0 || (tree.has_guests && lacking + 1 != std::uint64_t{1} << tree.shape.terms.size());
  }
  if (kept == 0) return;
  queue.push(tree.boxes.root(), probes_.size() - 1, kept);
  if (placed_used_ + count * dimensions > placed_.size()) placed_.resize(2 * (placed_used_ + count * dimensions));
  tree.frame.place(layout, columns, count, &placed_[placed_used_]);
  placed_used_ += count * dimensions;
}

void Search::walk() {
  if (probes_.empty()) return;
  for (Probe& probe : probes_) {
    until_sample_ -= kWorkOfAProbe + reader_.take_work() + probe.count * probe.dimensions * 2;
    if (until_sample_ < 0) take_samples(*probe.tree->boxes.root(), probe);
  }
  for (std::size_t at = 0, ahead = 0; at < inner_.visits.size() && !is_given_up_; ++at) {
    for (; ahead < std::min(at + kVisitsAhead, inner_.visits.size()); ++ahead) {
      const Visit& later = inner_.visits[ahead];
      prefetch_lines(later.node, 1 + sizeof(Node::children) / sizeof(Column));
      prefetch_lines(later.node->lows(), 2 * probes_[later.probe].dimensions);
    }
    const Visit visit = inner_.visits[at];
    const Probe& probe = probes_[visit.probe];
    inner_.room(kSlots * visit.count);
    leaves_.room(kSlots * visit.count);
    const std::span<Lane> lanes(&inner_.lanes[visit.first], visit.count);
    unsigned slots =
        kernels_->test_inner(visit.node, probe.layout, probe.dimensions, &placed_[probe.first_placed], lanes);
    for (; slots; slots &= slots - 1) {
      const unsigned slot = std::countr_zero(slots);
      Queue& below = *std::array{&inner_, &leaves_}[visit.node->notes[slot]];
      below.push(visit.node->children[slot], visit.probe, kernels_->keep(lanes, slot, &below.lanes[below.used]));
    }
    charge(visit, 2 * probe.dimensions, 0);
    if (leaves_.used >= kMostLanesAtLeaves) visit_leaves();
  }
  visit_leaves();
  inner_.clear();
  probes_.clear();
  lacking_.clear();
  placed_used_ = 0;
}

void Search::visit_leaves() {
  for (std::size_t at = 0, ahead = 0; at < leaves_.visits.size() && !is_given_up_; ++at) {
    for (; ahead < std::min(at + 2 * kVisitsAhead, leaves_.visits.size()); ++ahead)
      prefetch_lines(leaves_.visits[ahead].node->lows(), probes_[leaves_.visits[ahead].probe].dimensions);
    const Visit& visit = leaves_.visits[at];
    const Probe& probe = probes_[visit.probe];
    const std::span<Lane> lanes(&leaves_.lanes[visit.first], visit.count);
    const std::size_t found_before = found_.size();
    if (kernels_->test_leaf(visit.node, probe.layout, probe.dimensions, &placed_[probe.first_placed], lanes)) {
      prefetch_lines(&visit.node->points.links, 1 + sizeof(Node::Points::required) / sizeof(Column));
      for (const Lane lane : lanes)
        for (unsigned slots = lane >> kFirstSlotBit; slots; slots &= slots - 1)
          found_.push_back({visit.node, std::uint16_t(std::countr_zero(slots)),
                            probe.queries[std::uint16_t(lane)].event,
                            lacking_[probe.first_lacking + std::uint16_t(lane)]});
    }
    charge(visit, probe.dimensions, found_.size() - found_before);
  }
  for (const auto& [leaf, slot, event, lacking] : found_) {
    std::uint64_t passes = lacking == 0 || (leaf->notes[slot] & lacking) == 0;
    if (const std::uint64_t* const bitmaps = group_->bitmaps)
#pragma GCC unroll 4
      for (const std::size_t bitmap : leaf->points.required[slot])
        passes &= bitmaps[bitmap * group_->words_of_a_bitmap + event / 64] >> event % 64;
    if (passes) hits_->push_back({leaf->points.links[slot], event});
  }
  found_.clear();
  leaves_.clear();
}

inline void Search::charge(const Visit& visit, std::size_t columns, std::size_t hits) {
  visits_ += visit.count;
  until_sample_ -= kWorkOfALine * columns + visit.count * (1 + columns / kColumnsInANanosecond) + kWorkOfAHit * hits;
  if (until_sample_ < 0) [[unlikely]]
    take_samples(*visit.node, probes_[visit.probe]);
}

// The gaps are random, so that no order of filters can get one tenant's work charged to another.
void Search::take_samples(const Node& node, Probe& probe) {
  for (; until_sample_ < 0; until_sample_ += kWorkOfASample / 2 + random_.next() % kWorkOfASample) {
    if (group_->on_work) {
      const Node& leaf = some_leaf_under(node, random_);
      is_given_up_ |= !group_->on_work(leaf.points.links[random_.next() % leaf.count], kWorkOfASample);
    }
  }
  // A frame needs many different events, so a probe gives fewer than it has.
  if (samples_.size() == kMostSamples || 8 * std::uint32_t{probe.sampled} >= probe.count) return;
  ++probe.sampled;
  const Shape& shape = probe.tree->shape;
  const std::size_t event = probe.queries[random_.next() % probe.count].event;
  std::vector<double>& terms =
      samples_.emplace_back(Sample{probe.tree->scope, shape.id, std::vector<double>(probe.dimensions)}).terms;
  const Term* const* term = shape.terms.data();
  shape.layout.for_each_test([&](Layout::Test test) {
    for (std::size_t at = test.first; at < test.bound(); ++at) terms[at] = reader_.value_of(**term++, event).value;
  });
}

}  // namespace weir::match::constants
