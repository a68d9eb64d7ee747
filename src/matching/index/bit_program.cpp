#include "matching/index/bit_program.h"

#include <algorithm>

#include "matching/constants/constant_trees.h"

namespace weir::match {
namespace {

// Costs are in nanoseconds for each group of events.
constexpr float kCostOfAProgram = 1, kCostOfAWord = 1.5F;
/// This stands for the memory and the time of changes.
constexpr float kCostOfACopy = 0.15F;
/// Groups are not always full, and guards skip more in smaller ones.
constexpr float kEventsInAGroup = 512, kEventsInAUsualGroup = 256;
/// Tests may depend on each other, so none is trusted to rule out more than this leaves, or taken to rule out nothing.
constexpr float kLeastShare = 0.004F, kMostShare = 0.97F;
constexpr std::size_t kBytesBesideAProgram = 28;

float chance_of_a_run(float guard_share) { return std::min(guard_share * kEventsInAUsualGroup, 1.0F); }

/// Appends to the words that begin at `first`, and pads the last.
class WordFiller {
 public:
  WordFiller(std::vector<BitWord>& words, Bitmap padding) : words_(words), padding_(padding) {}

  void add(Bitmap bitmap) {
    if (count_ % 4 == 0) words_.push_back({padding_, padding_, padding_, padding_});
    words_.back()[count_++ % 4] = bitmap;
  }

 private:
  std::vector<BitWord>& words_;
  Bitmap padding_;
  std::size_t count_ = 0;
};

}  // namespace

void BitProgramWriter::write(const Formula& formula, Work check, bool wants_weak_guards) {
  constexpr std::size_t kBytesOfAnyFilter = 1024, kBytesOfATest = 64, kMostBytes = 32 << 10;
  formula_ = &formula;
  check_ = check;
  weakest_guard_ = wants_weak_guards ? 1 : 1 / kEventsInAUsualGroup;
  programs_.clear();
  words_.clear();
  arithmetic_.clear();
  steps_.clear();
  is_exact_ = formula.is_exact();
  Nodes required;
  add_required(formula.root(), required);
  write(required, std::min(kBytesOfAnyFilter + kBytesOfATest * formula.tests().size(), kMostBytes));
}

void BitProgramWriter::add_required(const Node& node, Nodes& required) const {
  if (node.kind != Node::Kind::all) return required.push_back(&node);
  for (const Node& child : formula_->children_of(node)) required.push_back(&child);
}

void BitProgramWriter::write(const Nodes& required, std::size_t most_bytes) {
  if (std::ranges::any_of(required, [](const Node* node) { return node->kind == Node::Kind::any && node->count == 0; }))
    return;
  list_parts(required);
  choose_parts();
  const std::size_t first_step = steps_.size();
  const bool is_for_trees = is_arithmetic_more_selective(required, most_bytes);
  const Node* const divided = is_for_trees ? best_scope(required, most_bytes) : worth_dividing(most_bytes);
  if (is_for_trees && (!divided || divided->kind == Node::Kind::test))
    return arithmetic_.push_back({divided ? divided->bitmaps.first : kEveryEvent,
                                  rarest_beside(divided, required).first, first_step, steps_.size() - first_step});
  steps_.resize(first_step);
  if (!divided) return emit();
  for (const Node& alternative : formula_->children_of(*divided)) {
    Nodes narrower;
    std::ranges::remove_copy(required, std::back_inserter(narrower), divided);
    add_required(alternative, narrower);
    write(narrower, most_bytes / divided->count);
  }
}

void BitProgramWriter::list_parts(const Nodes& required) {
  parts_.clear();
  alternatives_.clear();
  const Node* guard = nullptr;
  for (const Node* node : required)
    if (node->kind == Node::Kind::test && (!guard || node->share_of_first < guard->share_of_first)) guard = node;
  if (guard && guard->share_of_first > weakest_guard_) guard = nullptr;
  guard_ = guard ? guard->bitmaps.first : kEveryEvent;
  guard_share_ = guard ? guard->share_of_first : 1;

  for (const Node* node : required) {
    Part part{node, node->share, std::uint32_t(alternatives_.size())};
    if (node->kind == Node::Kind::test) {
      part.bitmaps = node->bitmaps;
      if (node->bitmaps.first == guard_) {
        if (node->bitmaps.is_one()) continue;
        part.bitmaps = {node->bitmaps.second};
        part.share /= node->share_of_first;
      }
    } else {
      part.share = add_alternative(*node, part);
    }
    const std::size_t bitmaps = part.singles + 2 * part.pairs + (part.bitmaps != BitPair{}) + !part.bitmaps.is_one();
    part.rank = bitmaps / (1 - std::min(part.share, kMostShare));
    parts_.push_back(part);
  }
}

// An AND is represented by its two rarest bitmaps, or else by its rarest OR. So that a long list fits, a value that has
// two shared bitmaps is represented by one.
float BitProgramWriter::add_alternative(const Node& node, Part& clause) {
  const auto add = [&](BitPair bitmaps, float share) {
    alternatives_.push_back(bitmaps);
    ++(bitmaps.is_one() ? clause.singles : clause.pairs);
    return share;
  };
  if (node.kind == Node::Kind::test) {
    if (node.is_bound || node.bitmaps.is_one()) return add(node.bitmaps, node.share);
    clause.is_exact = false;
    return add({node.bitmaps.first}, node.share_of_first);
  }
  const auto children = node.kind == Node::Kind::arithmetic ? std::span<const Node>() : formula_->children_of(node);
  if (node.kind == Node::Kind::any) {
    float sum = 0;
    for (const Node& child : children) sum += add_alternative(child, clause) * (1 - sum);
    return sum;
  }
  const Node *best = nullptr, *next = nullptr;
  for (const Node& child : children) {
    if (child.kind == Node::Kind::arithmetic) continue;
    const bool is_test = child.kind == Node::Kind::test;
    const Node* loser = !best || child.share < best->share ? std::exchange(best, &child) : &child;
    if (loser && (loser == &child ? is_test : loser->kind == Node::Kind::test) && (!next || loser->share < next->share))
      next = loser;
  }
  if (best && next && best->kind == Node::Kind::test && best->bitmaps.is_one()) {
    clause.is_exact &= children.size() == 2 && next->bitmaps.is_one();
    return add({best->bitmaps.first, next->bitmaps.first}, best->share * next->share_of_first);
  }
  clause.is_exact = false;
  return best ? add_alternative(*best, clause) : add({kEveryEvent}, 1);
}

void BitProgramWriter::choose_parts() {
  std::ranges::sort(parts_,
                    [](const Part& a, const Part& b) { return std::tie(a.rank, a.node) < std::tie(b.rank, b.node); });
  candidates_ = std::max(guard_share_ * kEventsInAGroup, 1.0F);
  size_ = 0;
  std::size_t required = 0, clauses = 0;
  for (Part& part : parts_) {
    const bool is_clause = part.bitmaps == BitPair{};
    const std::size_t more = is_clause ? 0 : 2 - part.bitmaps.is_one();
    const std::size_t words =
        is_clause ? (part.singles + 3) / 4 + (part.pairs + 1) / 2 : (required + more + 3) / 4 - (required + 3) / 4;
    const float share = std::clamp(part.share, kLeastShare, kMostShare);
    // A new word of required bitmaps has room for the next few too.
    const float cost = words * kCostOfAWord / (is_clause ? 1 : 3);
    if (size_ + words > BitShape::kMostWords || candidates_ * (1 - share) * check_ < cost) continue;
    if (is_clause && (clauses == BitShape().clauses.size() || part.pairs > 2 * BitShape::Clause::kMostPairs ||
                      part.singles > 4 * BitShape::Clause::kMostSingles || (part.share >= 1 && !part.is_exact)))
      continue;
    part.is_taken = true;
    candidates_ *= share;
    size_ += words;
    required += more;
    clauses += is_clause;
  }
}

// Nothing says how selective arithmetic is. It is taken to make the filter as selective as a usual one.
bool BitProgramWriter::is_arithmetic_more_selective(const Nodes& required, std::size_t most_bytes) {
  constexpr float kShareOfAUsualFilter = 2e-5F, kShareWorthATree = 0.002F, kChecksInAHit = 0.08F;
  const auto is_unseen = [](const Node* node) { return node->kind == Node::Kind::arithmetic && node->share < 1; };
  if (std::ranges::none_of(required, is_unseen)) return false;
  float of_others = 1;
  for (const Node* node : required) of_others *= node->kind == Node::Kind::arithmetic ? 1 : node->share;
  const Node* const scope = best_scope(required, most_bytes);
  const float checks_in_trees =
      kShareOfAUsualFilter / of_others * (kChecksInAHit + rarest_beside(scope, required).second);
  if (of_others / (scope ? scope->share : 1) < checks_in_trees + kShareWorthATree) return false;
  const std::size_t first = steps_.size();
  for (const Node* node : required)
    if (node->kind == Node::Kind::arithmetic) steps_.push_back(formula_->step_of(*node));
  return ConstantTrees::takes(std::span(steps_).subspan(first));
}

const Formula::Node* BitProgramWriter::best_scope(const Nodes& required, std::size_t most_bytes) const {
  constexpr float kMostShareOfAScope = 0.6F;
  constexpr std::size_t kBytesOfAPoint = 200;
  const auto can_be_scope = [](const Node& node) { return node.kind == Node::Kind::test && !node.is_bound; };
  const Node* best = nullptr;
  float least = kMostShareOfAScope;
  for (const Node* node : required) {
    const bool is_list = node->kind == Node::Kind::any && node->count * kBytesOfAPoint <= most_bytes &&
                         std::ranges::all_of(formula_->children_of(*node), can_be_scope);
    const float share = is_list ? node->share * node->count : can_be_scope(*node) ? node->share_of_first : 1;
    if (share >= least) continue;
    least = share;
    best = node;
  }
  return best;
}

std::pair<BitWord, float> BitProgramWriter::rarest_beside(const Node* scope, const Nodes& required) {
  Nodes tests;
  for (const Node* node : required)
    if (node->kind == Node::Kind::test && node != scope) tests.push_back(node);
  std::ranges::sort(tests, {}, [](const Node* node) { return std::pair(node->share, node); });
  BitWord rarest{kEveryEvent, kEveryEvent, kEveryEvent, kEveryEvent};
  std::size_t count = 0;
  float share = 1;
  if (scope && scope->kind == Node::Kind::test && !scope->bitmaps.is_one()) rarest[count++] = scope->bitmaps.second;
  for (const Node* test : tests) {
    if (count == rarest.size()) break;
    rarest[count++] = test->bitmaps.first;
    const bool has_room = count < rarest.size() && !test->bitmaps.is_one();
    if (has_room) rarest[count++] = test->bitmaps.second;
    share *= has_room ? test->share : test->share_of_first;
  }
  return {rarest, share};
}

float BitProgramWriter::share_of_guard(const Node& alternative) const {
  float least = alternative.kind == Node::Kind::test ? alternative.share_of_first : 1;
  if (alternative.kind == Node::Kind::all)
    for (const Node& child : formula_->children_of(alternative)) least = std::min(least, share_of_guard(child));
  // It may be divided in its turn.
  if (alternative.kind == Node::Kind::any) {
    float sum = 0;
    for (const Node& child : formula_->children_of(alternative)) sum += share_of_guard(child);
    least = std::min(least, sum);
  }
  return std::min(least, guard_share_);
}

const Formula::Node* BitProgramWriter::worth_dividing(std::size_t most_bytes) const {
  const Node* best = nullptr;
  float best_saving = 0;
  for (const Part& part : parts_) {
    const Node& node = *part.node;
    if (node.kind != Node::Kind::any) continue;
    const std::size_t rest = size_ - (part.is_taken ? part.clause().words() : 0);
    // Each node that would be weighed again for every alternative counts as a byte, which bounds the time too.
    const std::size_t weighed = parts_.size() + alternatives_.size() - part.singles - part.pairs;
    if (node.count * (sizeof(BitWord) * (rest + 1) + kBytesBesideAProgram + weighed) > most_bytes) continue;
    const float in_vain =
        part.is_taken ? 1 - std::min(node.share / part.share, 1.0F) : 1 - std::min(node.share, kMostShare);
    float saving =
        chance_of_a_run(guard_share_) * (kCostOfAProgram + size_ * kCostOfAWord + candidates_ * in_vain * check_);
    for (const Node& alternative : formula_->children_of(node))
      saving -= chance_of_a_run(share_of_guard(alternative)) * (kCostOfAProgram + (rest + 0.5F) * kCostOfAWord) +
                kCostOfACopy;
    if (saving <= best_saving) continue;
    best_saving = saving;
    best = &node;
  }
  return best;
}

// Clauses come in the order of their sizes, so that many programs have the same shape.
void BitProgramWriter::emit() {
  Program program{guard_, {}, words_.size()};
  WordFiller required(words_, kEveryEvent);
  boost::container::static_vector<const Part*, BitShape().clauses.size()> clauses;
  for (const Part& part : parts_) {
    is_exact_ &= part.is_taken && part.is_exact;
    if (!part.is_taken) continue;
    if (part.bitmaps == BitPair{}) {
      const auto larger = [&](const Part* other) { return other->clause().words() > part.clause().words(); };
      clauses.insert(std::ranges::find_if(clauses, larger), &part);
      continue;
    }
    required.add(part.bitmaps.first);
    if (!part.bitmaps.is_one()) required.add(part.bitmaps.second);
  }
  program.shape.required = words_.size() - program.first;
  for (std::size_t i = 0; i < clauses.size(); ++i) {
    program.shape.clauses[i] = clauses[i]->clause();
    const auto alternatives =
        std::span(alternatives_).subspan(clauses[i]->first, clauses[i]->singles + clauses[i]->pairs);
    WordFiller singles(words_, kNoEvents), pairs(words_, kNoEvents);
    for (const BitPair bitmaps : alternatives)
      if (bitmaps.is_one()) singles.add(bitmaps.first);
    for (const BitPair bitmaps : alternatives) {
      if (bitmaps.is_one()) continue;
      pairs.add(bitmaps.first);
      pairs.add(bitmaps.second);
    }
  }
  programs_.push_back(program);
}

}  // namespace weir::match
