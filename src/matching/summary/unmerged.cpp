#include "matching/summary/unmerged.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/codec.h"
#include "base/shrink.h"
#include "matching/filter/constraint_view.h"

namespace weir::summary {
namespace {

constexpr std::size_t kMostTestsOfACoverer = 2, kMostValuesOfACoverer = 16;
constexpr std::size_t kCoverersForAValue = 2, kCoverersWithNoSet = 8;
constexpr std::uint64_t kNoSet = 0;

/// A parent may get updates from dozens of children at once, so a slice makes few.
constexpr int kUpdatesInASlice = 32, kNodesInASlice = 2048;
constexpr Duration kBetweenSlices = 1ms, kBetweenSweeps = 500ms;

bool is_band(const Constraint& constraint) {
  return !constraint.is_set() && std::isnormal(constraint.interval.high - constraint.interval.low);
}

/// A threshold gets no slack, since nothing says what its scale is.
void round_outwards(Term& term, int grid_bits) {
  // The effects of slack on several bands multiply, so each gets less.
  grid_bits += std::ranges::count_if(term.constraints, is_band) - 1;
  for (Constraint& constraint : term.constraints) {
    if (!is_band(constraint)) continue;
    auto& [low, high] = constraint.interval;
    const double step = std::ldexp(1.0, std::ilogb(high - low) - grid_bits);
    if (!std::isnormal(step)) continue;
    low = std::min(low, std::floor(low / step) * step);
    high = std::max(high, std::ceil(high / step) * step);
  }
}

std::uint64_t list_key(const Constraint& set, Key value) {
  return keyed_hash(value, KeyedHash()(Bytes(set.dimension.attribute)) + static_cast<int>(set.dimension.facet)) | 1;
}

/// Calls visit(key) for each list in which the term belongs, if it may be a coverer.
void for_each_list(const Term& term, auto visit) {
  if (term.constraints.size() > kMostTestsOfACoverer) return;
  const auto set = std::ranges::find_if(term.constraints, &Constraint::is_set);
  if (set == term.constraints.end()) return visit(kNoSet);
  if (set->keys.size() > kMostValuesOfACoverer || std::ranges::any_of(term.constraints, is_band)) return;
  for (const Key value : set->keys) visit(list_key(*set, value));
}

/// For what a Node holds. A parent indexes the alternatives, or the term if there are none.
DimensionCounts::Hashes dimensions_of(Bytes encoded) {
  Reader in(encoded);
  for (std::uint64_t left = in.varint(); left > 0; --left) ConstraintView::read(in);
  const Bytes term = encoded.substr(0, encoded.size() - in.rest().size()), alternatives = in.sized_bytes();
  return DimensionCounts::hashes_of(alternatives.empty() ? term : alternatives);
}

}  // namespace

Summary::Member UnmergedSummary::add(const Filter& filter) { return members_.insert(acquire(filter)); }

Summary::Member UnmergedSummary::add_beside(Member like, const Filter& filter) {
  return members_.insert(acquire(filter, members_[like]));
}

void UnmergedSummary::replace(Member member, const Term& term) {
  for (const NodeId id : std::exchange(members_[member], acquire(Filter::of(term)))) release(id);
}

void UnmergedSummary::remove(Member member) {
  for (const NodeId id : members_[member]) release(id);
  members_.erase(member);
}

UnmergedSummary::Nodes UnmergedSummary::acquire(const Filter& filter, const Nodes& similar) {
  Nodes nodes;
  filter.terms(terms_);
  remainder_.clear();
  write_remainder(remainder_, filter, terms_, remainders_);
  for (Term& term : terms_) round_outwards(term, grid_bits_);
  const auto next_similar = [&] { return nodes.size() < similar.size() ? similar[nodes.size()] : kNone; };
  if (!should_join_terms()) {
    for (const Term& term : terms_) nodes.push_back(acquire(term, next_similar()));
    return nodes;
  }
  alternatives_.clear();
  for (const Term& term : terms_) encode_term(alternatives_, term);
  const Term all = std::accumulate(terms_.begin() + 2, terms_.end(), weir::hull(terms_[0], terms_[1]), weir::hull);
  nodes.push_back(acquire(all, next_similar(), alternatives_.view()));
  return nodes;
}

/// As one entry, a filter's terms take one update, and about half the time. But only a
/// term that stands alone can cover or be covered.
bool UnmergedSummary::should_join_terms() const {
  const auto may_cover_many = [](const Term& term) {
    const bool has_set = std::ranges::any_of(term.constraints, &Constraint::is_set);
    return term.constraints.size() + has_set <= kMostTestsOfACoverer;
  };
  const auto is_covered = [this](const Term& term) { return find_coverer(term, remainder_.view()) != kNone; };
  return terms_.size() > 1 && (!remainder_.empty() || std::ranges::none_of(terms_, may_cover_many)) &&
         !std::ranges::all_of(terms_, is_covered);
}

UnmergedSummary::NodeId UnmergedSummary::acquire(const Term& term, NodeId similar, Bytes alternatives) {
  encoding_.clear();
  encode_term(encoding_, term);
  encode(encoding_, alternatives);
  encoding_.append(remainder_.view());
  const std::uint64_t hash = keyed_hash(encoding_.view());
  const auto [found, is_new] = by_hash_.try_emplace(hash, kNone);
  if (!is_new && nodes_[found->second].encoded == encoding_.view()) {
    const NodeId id = found->second;
    if (nodes_[id].members++ == 0) list(id, term, remainder_.view());
    return id;
  }
  const NodeId id = nodes_.insert({.encoded = std::string(encoding_.view()),
                                   .hash = hash,
                                   .members = 1,
                                   .similar = similar,
                                   .has_alternatives = !alternatives.empty()});
  found->second = id;
  place(id, term, remainder_.view());
  return id;
}

void UnmergedSummary::place(NodeId id, const Term& term, Bytes remainder) {
  const NodeId coverer = find_coverer(term, remainder);
  nodes_[id].coverer = coverer;
  if (coverer != kNone) {
    ++nodes_[coverer].covered;
    return;
  }
  const std::optional<EntryId> reused = take_unneeded(/*is_for_reuse=*/true);
  if (reused) tracker_.set_owner(*reused, id);
  nodes_[id].entry = reused ? tracker_.widen(*reused) : tracker_.open(id);
  encoded_bytes_ += nodes_[id].encoded.size();
  dimensions_.add(dimensions_of(nodes_[id].encoded));
  list(id, term, remainder);
}

void UnmergedSummary::release(NodeId id) {
  Node& node = nodes_[id];
  if (--node.members > 0) return;
  if (const NodeId coverer = node.coverer; coverer != kNone) {
    erase(id);
    --nodes_[coverer].covered;
    return on_unused(coverer);
  }
  unlist(id);
  must_uncover_ |= node.covered > 0;
  on_unused(id);
}

/// Does nothing if the entry is still in use.
void UnmergedSummary::on_unused(NodeId id) {
  Node& node = nodes_[id];
  if (node.members > 0 || node.covered > 0) return;
  node.needed_until = round_;
  if (!std::exchange(node.is_in_unneeded, true)) unneeded_.push_back(id);
}

std::optional<EntryId> UnmergedSummary::take_unneeded(bool is_for_reuse) {
  while (!unneeded_.empty()) {
    const NodeId id = unneeded_.front();
    // A put may come before that of the entry which has taken over from this one. A drop never does.
    if (is_for_reuse && nodes_[id].needed_until == round_) break;
    unneeded_.pop_front();
    overdue_ -= overdue_ > 0;
    Node& node = nodes_[id];
    node.is_in_unneeded = false;
    if (node.members > 0 || node.covered > 0) continue;
    const EntryId entry = node.entry;
    encoded_bytes_ -= node.encoded.size();
    dimensions_.remove(dimensions_of(node.encoded));
    erase(id);
    return entry;
  }
  return std::nullopt;
}

void UnmergedSummary::erase(NodeId id) {
  const auto found = by_hash_.find(nodes_[id].hash);
  if (found != by_hash_.end() && found->second == id) by_hash_.erase(found);
  nodes_.erase(id);
}

UnmergedSummary::NodeId UnmergedSummary::find_coverer(const Term& term, Bytes remainder) const {
  const auto search = [&](std::uint64_t key) {
    if (const auto found = coverers_.find(key); found != coverers_.end())
      for (const NodeId id : found->second)
        if (const Coverer& wide = *nodes_[id].listed;
            remainder_covers(wide.remainder, remainder) && covers(wide.term, term))
          return id;
    return kNone;
  };
  NodeId coverer = search(kNoSet);
  for (const Constraint& constraint : term.constraints)
    if (coverer == kNone && constraint.is_set()) coverer = search(list_key(constraint, constraint.keys.front()));
  return coverer;
}

/// In a full list it takes the place of the one that covers the fewest, which then covers no more. One with a remainder
/// seldom covers any, so it takes only a free place, or that of one which it covers.
void UnmergedSummary::list(NodeId id, const Term& term, Bytes remainder) {
  if (nodes_[id].has_alternatives) return;
  const auto worth = [&](NodeId other) {
    const Coverer& listed = *nodes_[other].listed;
    if (remainder_covers(remainder, listed.remainder) && covers(term, listed.term)) return 0u;
    return 1 + listed.remainder.empty() + nodes_[other].covered;
  };
  for_each_list(term, [&](std::uint64_t key) {
    Nodes& list = coverers_[key];
    if (list.size() < (key == kNoSet ? kCoverersWithNoSet : kCoverersForAValue)) {
      list.push_back(id);
    } else {
      NodeId& least = *std::ranges::min_element(list, {}, worth);
      if (!remainder.empty() && worth(least) > 0) return;
      least = id;
    }
    if (!nodes_[id].listed) nodes_[id].listed = std::make_unique<Coverer>(Coverer{term, std::string(remainder)});
  });
}

void UnmergedSummary::unlist(NodeId id) {
  const std::unique_ptr<Coverer> listed = std::move(nodes_[id].listed);
  if (!listed) return;
  for_each_list(listed->term, [&](std::uint64_t key) {
    const auto found = coverers_.find(key);
    if (found == coverers_.end()) return;
    Nodes& list = found->second;
    list.erase(std::remove(list.begin(), list.end(), id), list.end());
    if (list.empty()) coverers_.erase(found);
  });
}

bool UnmergedSummary::uncover(NodeId id) {
  const NodeId coverer = nodes_[id].coverer;
  if (coverer == kNone || nodes_[coverer].members > 0) return false;
  const SummaryEntry& entry = term_of(id);
  place(id, entry, entry.remainder);
  --nodes_[coverer].covered;
  on_unused(coverer);
  return nodes_[id].coverer == kNone;
}

Instant UnmergedSummary::work(Instant now) {
  if (cursor_ == kNone && overdue_ == 0) {
    if (!must_uncover_ && unneeded_.empty()) return kNever;
    if (now < next_sweep_) return next_sweep_;
    next_sweep_ = now + kBetweenSweeps;
    overdue_ = unneeded_.size();
    if (std::exchange(must_uncover_, false)) cursor_ = 0;
    shrink_if_sparse(by_hash_);
    shrink_if_sparse(coverers_);
  }
  if (now < next_slice_) return next_slice_;
  int updates = 0;
  for (; overdue_ > 0 && updates < kUpdatesInASlice; ++updates)
    if (const std::optional<EntryId> entry = take_unneeded(/*is_for_reuse=*/false)) tracker_.close(*entry);
  for (int visited = 0; cursor_ != kNone && visited < kNodesInASlice && updates < kUpdatesInASlice; ++visited) {
    if (cursor_ < nodes_.end())
      updates += uncover(cursor_++);
    else
      cursor_ = kNone;
  }
  return next_slice_ = now + kBetweenSlices;
}

std::size_t UnmergedSummary::unbounded_bytes() const {
  constexpr std::size_t kForAnEntry = 256, kForAnEncodedByte = 8;
  return kForAnEntry * entries() + kForAnEncodedByte * encoded_bytes_ + dimensions_.bytes();
}

const SummaryEntry& UnmergedSummary::term_of(NodeId id) const {
  Reader in(nodes_[id].encoded);
  read_term(in, decoded_);
  decoded_.alternatives = in.sized_bytes();
  decoded_.remainder = in.rest();
  const NodeId similar = nodes_[id].similar;
  const bool is_an_entry = similar < nodes_.end() && nodes_[similar].coverer == kNone;
  decoded_.similar = is_an_entry ? nodes_[similar].entry : SummaryEntry::kNoEntry;
  return decoded_;
}

}  // namespace weir::summary
