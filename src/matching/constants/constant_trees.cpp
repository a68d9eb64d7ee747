#include "matching/constants/constant_trees.h"

#include <algorithm>

#include "base/per_thread.h"
#include "base/shrink.h"

namespace weir::match {
namespace {

using constants::Frame, constants::Point, constants::Shape;

constexpr Work kWorkToMoveAPoint = 1000;
/// A smaller tree has so few leaves that a frame would cost more than it saved.
constexpr std::size_t kFewestPointsFitted = 48;
constexpr std::size_t kMostTreesEmptying = 64, kMostPointsGuessedFrom = 256;

std::size_t bytes_of(const constants::Entry& entry) {
  return sizeof entry + (entry.point.size() > Point::static_capacity ? entry.point.capacity() * sizeof(double) : 0);
}

}  // namespace

bool ConstantTrees::takes(std::span<const Step> tests) { return per_thread<constants::ShapeReader>().read(tests); }

std::optional<ConstantTrees::Entry> ConstantTrees::add(std::uint32_t scope, std::span<const Step> tests,
                                                       std::uint32_t link, constants::Required required) {
  constants::ShapeReader& reader = per_thread<constants::ShapeReader>();
  if (!reader.read(tests)) return std::nullopt;
  Shape& shape = acquire(reader.name());
  const Entry entry = entries_.insert({.shape = &shape, .link = link, .required = required, .point = reader.point()});
  memory_bytes_ += bytes_of(entries_[entry]);
  insert(entry, scope, host_for(scope, shape));
  return entry;
}

void ConstantTrees::remove(Entry entry) {
  take_out(entry, /*is_moving=*/false);
  release(*entries_[entry].shape);
  memory_bytes_ -= bytes_of(entries_[entry]);
  entries_.erase(entry);
}

Shape& ConstantTrees::acquire(Bytes name_of_shape) {
  Shape& shape = shapes_.acquire(name_of_shape, name_of_shape, terms_);
  if (shape.uses == 1) memory_bytes_ += shape.memory_bytes();
  return shape;
}

void ConstantTrees::release(Shape& shape) {
  const std::unique_ptr<Shape> gone = shapes_.release(shape);
  if (!gone) return;
  memory_bytes_ -= gone->memory_bytes();
  for (constants::Term* term : gone->terms) terms_.release(*term);
}

// Every event in a scope meets each of its trees, so they must be few. Common shapes are likely to have come first, and
// to have trees of their own. The others share the narrowest that will do.
Shape& ConstantTrees::host_for(std::uint32_t scope, Shape& guest) {
  constexpr std::size_t kFewTrees = 8, kMostTreesTried = 64, kMostPointsWidened = 48;
  if (scope >= forests_.end() || forests_[scope].size() < kFewTrees || newest_.contains(key_of(scope, guest.id)))
    return guest;
  Tree* host = nullptr;
  std::pair<std::size_t, std::size_t> best;
  for (const auto& tree : std::span(forests_[scope]).last(std::min(forests_[scope].size(), kMostTreesTried))) {
    const std::optional<std::size_t> lacking = tree->shape.terms_lacking_for(guest);
    if (!lacking || (*lacking > 0 && (tree->boxes.size() > kMostPointsWidened || tree->is_fitted))) continue;
    if (const std::pair price(*lacking, tree->shape.terms.size()); !host || price < best) {
      host = tree.get();
      best = price;
    }
  }
  if (!host || best.first == 0) return host ? host->shape : guest;
  Shape& wider = acquire(host->shape.name_of_union(guest));
  if (!newest_.contains(key_of(scope, wider.id))) replant(*host, wider);
  release(wider);
  return wider;
}

ConstantTrees::Tree& ConstantTrees::replant(Tree& tree, Shape& shape) {
  std::vector<Entry> held;
  list_entries(*tree.boxes.root(), held);
  std::vector<Point> points;
  for (const Entry each : held) shape.widen(*entries_[each].shape, points.emplace_back(entries_[each].point));
  Tree& fresh =
      plant(tree.scope, shape, held.size() < constants::kSlots ? Frame() : Frame::guess(shape.layout, points));
  fresh.guessed_from = held.size() < constants::kSlots ? 0 : held.size();
  fell(tree);
  for (const Entry each : held) insert(each, fresh);
  return fresh;
}

ConstantTrees::Tree& ConstantTrees::plant(std::uint32_t scope, Shape& shape, Frame frame) {
  constants::Forest& forest =
      scope < forests_.end() && !forests_[scope].empty() ? forests_[scope] : forests_.occupy(scope);
  Tree& tree = *forest.emplace_back(std::make_unique<Tree>(scope, shape));
  tree.place_in_scope = forest.size() - 1;
  tree.frame = std::move(frame);
  ++shape.uses;
  memory_bytes_ += tree.memory_bytes();
  if (Tree* const older = std::exchange(newest_[key_of(scope, shape.id)], &tree)) emptying_.push_back(older);
  return tree;
}

void ConstantTrees::fell(Tree& tree) {
  if (std::erase(emptying_, &tree) == 0) newest_.erase(key_of(tree.scope, tree.shape.id));
  shrink_if_sparse(newest_);
  memory_bytes_ -= tree.memory_bytes();
  release(tree.shape);
  const std::uint32_t scope = tree.scope;
  constants::Forest& forest = forests_[scope];
  forest.back()->place_in_scope = tree.place_in_scope;
  std::swap(forest[tree.place_in_scope], forest.back());
  forest.pop_back();
  if (forest.empty()) forests_.vacate(scope);
}

// A tree needs a frame only to choose between leaves, so it gets its first when it outgrows one. It guesses
// again as it grows, while that is quick.
void ConstantTrees::insert(Entry entry, std::uint32_t scope, Shape& shape) {
  const auto found = newest_.find(key_of(scope, shape.id));
  Tree* tree = found == newest_.end() ? &plant(scope, shape, {}) : found->second;
  const std::size_t due = std::max<std::size_t>(4 * tree->guessed_from, constants::kSlots);
  if (!tree->is_fitted && tree->boxes.size() == due && due <= kMostPointsGuessedFrom) tree = &replant(*tree, shape);
  insert(entry, *tree);
}

void ConstantTrees::insert(Entry entry, Tree& tree) {
  constants::Entry& held = entries_[entry];
  held.tree = &tree;
  tree.has_guests |= held.shape != &tree.shape;
  Point point = held.point;
  const std::uint16_t terms_needed = tree.shape.widen(*held.shape, point);
  memory_bytes_ -= tree.memory_bytes();
  tree.boxes.insert(entry, terms_needed, tree.frame.place(tree.shape.layout, point),
                    tree.frame.costs_of_widths(tree.shape.layout), entries_);
  memory_bytes_ += tree.memory_bytes();
}

void ConstantTrees::take_out(Entry entry, bool is_moving) {
  Tree& tree = *entries_[entry].tree;
  constants::BoxTree::Evicted homeless;
  if (is_moving) homeless.push_back(entry);
  memory_bytes_ -= tree.memory_bytes();
  tree.boxes.erase(entry, entries_, homeless);
  memory_bytes_ += tree.memory_bytes();
  const std::uint32_t scope = tree.scope;
  Shape& shape = tree.shape;
  ++shape.uses;
  if (tree.boxes.size() == 0) fell(tree);
  for (const Entry each : homeless) insert(each, scope, shape);
  release(shape);
}

bool ConstantTrees::find(std::span<const Query> queries, const Group& group, Scratch& scratch,
                         std::vector<Hit>& hits) const {
  scratch.begin(group, terms_.limit(), vectors_, hits);
  return scratch.run(queries, forests_);
}

// A sample may be older than the shape that now has its number. It then makes a frame worse, but never wrong.
void ConstantTrees::absorb(Scratch& scratch) {
  for (const auto& [scope, shape, terms] : scratch.samples()) {
    const auto found = newest_.find(key_of(scope, shape));
    if (found != newest_.end() && terms.size() == found->second->shape.layout.dimensions())
      learn(*found->second, terms);
  }
  scratch.samples().clear();
}

// The first frame that is fitted to events comes as soon as it can. Later ones may take a tenth of the tree's time.
void ConstantTrees::learn(Tree& tree, std::span<const double> terms) {
  constexpr std::size_t kFewestSamples = 32, kSamplesOfATerm = 4, kMatchingForEachMove = 10;
  const Work due = tree.is_fitted ? kMatchingForEachMove * kWorkToMoveAPoint * tree.boxes.size() : 0;
  if (++tree.samples * Scratch::kWorkOfASample < due || tree.boxes.size() < kFewestPointsFitted ||
      emptying_.size() >= kMostTreesEmptying)
    return;
  memory_bytes_ -= tree.memory_bytes();
  std::vector<double> events;
  tree.sampled_events.insert(tree.sampled_events.end(), terms.begin(), terms.end());
  if (tree.sampled_events.size() >= terms.size() * (kFewestSamples + kSamplesOfATerm * terms.size()))
    events.swap(tree.sampled_events);
  memory_bytes_ += tree.memory_bytes();
  if (events.empty()) return;
  constants::blank_out_wild_values(terms.size(), events);
  Frame fitted = Frame::fit(tree.shape.layout, events);
  if (tree.frame.is_nearly_as_good(tree.shape.layout, fitted, events)) return;
  plant(tree.scope, tree.shape, std::move(fitted)).is_fitted = true;
  move_some_entry_of(tree);  // No tree may be empty.
}

// Points that came in the order of their places would make thin boxes and half-empty leaves.
void ConstantTrees::move_some_entry_of(const Tree& tree) {
  take_out(some_leaf_under(*tree.boxes.root(), random_).points.entries[0], /*is_moving=*/true);
}

Work ConstantTrees::adapt(Work most) {
  Work work = 0;
  for (; work < most && is_adapting(); work += kWorkToMoveAPoint) move_some_entry_of(*emptying_.front());
  return work;
}

}  // namespace weir::match
