// Draws forms, and scales them to a selectivity. random_form_writer.cpp writes their filters.

#include "bench/generator/workload/random_form.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace weir::bench {
namespace {

using PartKind = FormPart::Kind;

/// Most loads have little or none of a feature, and some have a great deal.
double liking(Random& random, double most) { return random.chance(0.4) ? 0 : most * random.uniform(); }

/// Draws one conjunction, in which no attribute is tested twice.
class ConjunctionDrawer {
 public:
  ConjunctionDrawer(const RandomSchema& schema, const FormTaste& taste, Random& random)
      : attributes_(schema.attributes()), taste_(taste), random_(random), unused_(attributes_.size()) {
    std::iota(unused_.begin(), unused_.end(), 0);
  }

  FormPart draw(int tests) {
    tests_left_ = tests;
    FormPart all = conjunction(tests, false);
    // One set of weights tightens all alternatives alike.
    double total = 0;
    for (const FormPart& child : all.children) total += child.weight;
    for (FormPart& child : all.children) child.weight /= std::max(total, 1e-9);
    all.weight = 1;
    return all;
  }

 private:
  bool has_more() const { return tests_left_ > 0 && !unused_.empty(); }

  FormPart conjunction(int parts, bool is_nested) {
    FormPart all;
    do {
      const bool is_mild = !all.children.empty() && random_.chance(0.4);
      FormPart part = is_nested ? test(is_mild) : clause(is_mild);
      part.weight = is_mild ? 0 : random_.log_uniform(0.3, 1);
      if (is_mild && !is_nested && random_.chance(taste_.optional)) part.use = random_.uniform(0.2, 0.8);
      all.children.push_back(std::move(part));
    } while (--parts > 0 && has_more());
    // The first is always there, so the others can be written after it with AND.
    if (const int other = random_.below(all.children.size()); all.children[other].use == 1)
      std::swap(all.children[0], all.children[other]);
    return all;
  }

  FormPart clause(bool is_mild) {
    const bool is_choice = random_.chance(taste_.choices);
    if (!is_choice && !random_.chance(taste_.nested_or)) return test(is_mild);
    FormPart group{.kind = is_choice ? PartKind::one_of : PartKind::any, .spelling = unsigned(random_())};
    const int after_one = tests_left_ - 1;
    for (int left = random_.between(2, is_choice ? 6 : 3); left > 0 && has_more(); --left) {
      group.children.push_back(!is_choice && random_.chance(0.25) ? conjunction(2, true) : test(is_mild));
      group.children.back().weight = 1;
      if (is_choice) tests_left_ = after_one + (left > 1);
    }
    return group;
  }

  bool take(int column) { return std::erase(unused_, column) > 0; }

  FormPart test(bool is_mild) {
    using Kind = RandomAttribute::Kind;
    --tests_left_;
    FormPart part{.column = unused_[random_.below(unused_.size())], .spelling = unsigned(random_())};
    take(part.column);
    part.loosest = random_.uniform(0.2, 0.9);
    part.is_negated = is_mild && random_.chance(taste_.negations);
    const RandomAttribute& attribute = attributes_[part.column];
    if (is_mild && attribute.presence < 1 && random_.chance(0.2)) {
      part.kind = PartKind::presence;
    } else if (is_mild && attribute.kind == Kind::key && attribute.key.text_bytes == 0 && random_.chance(0.15)) {
      part.kind = PartKind::shard;
    } else if (is_mild && attribute.relation != Relation::none && attribute.relation != Relation::product &&
               attribute.measure.curve == MeasureAttribute::Curve::bell) {
      part.kind = PartKind::against_base;
    } else if (attribute.kind == Kind::key) {
      part.kind = attribute.key.has_groups() && random_.chance(taste_.patterns) ? PartKind::pattern : PartKind::among;
      part.is_negated |= is_mild && attribute.key.popularity.count() > 300;
      if (random_.chance(0.6)) part.longest_list = static_cast<int>(random_.log_uniform(2, 41));
    } else if (attribute.kind == Kind::measure) {
      return range(std::move(part), is_mild);
    } else {
      part.kind = attribute.kind == Kind::flag ? PartKind::flag : PartKind::since;
    }
    return part;
  }

  FormPart range(FormPart part, bool is_mild) {
    const std::optional<int> anchor = attributes_[part.column].measure.anchor;
    const bool is_near = anchor && !is_mild && random_.chance(0.8) &&
                         (anchor == kClusters ? !std::exchange(has_cluster_, true) : take(*anchor));
    // How many events lie beyond a bound is known only where they are spread evenly.
    const bool may_be_tail = !anchor || is_mild || (is_near && anchor != kClusters);
    part.kind = may_be_tail && random_.chance(taste_.tails) ? PartKind::tail : PartKind::band;
    if (part.kind == PartKind::tail) part.tightest = taste_.tightest_tail;
    if (!is_near) return part;
    part.weight = 1;
    FormPart near{.kind = PartKind::near, .column = *anchor, .children = {part}};
    for (const int column : std::vector(unused_)) {
      if (attributes_[column].measure.anchor != anchor || tests_left_ <= 0 || random_.chance(0.3)) continue;
      take(column);
      --tests_left_;
      part.column = column;
      near.children.push_back(part);
    }
    for (FormPart& child : near.children) child.weight /= near.children.size();
    return near;
  }

  const std::vector<RandomAttribute>& attributes_;
  const FormTaste& taste_;
  Random& random_;
  std::vector<int> unused_;
  int tests_left_ = 0;
  bool has_cluster_ = false;
};

}  // namespace

FormTaste::FormTaste(Random& random)
    : most_tests(random.between(2, 12)),
      nested_or(liking(random, 0.5)),
      top_or(liking(random, 0.6)),
      choices(liking(random, 0.7)),
      optional(liking(random, 1)),
      negations(liking(random, 0.8)),
      patterns(random.uniform(0.2, 1)),
      tails(random.uniform(0, 0.8)),
      tightest_tail(random.chance(1.0 / 6) ? 0 : random.log_uniform(0.002, 0.05)) {}

RandomForm::RandomForm(const RandomSchema& schema, const FormTaste& taste, Random& random)
    : schema_(&schema),
      modify_(static_cast<Modify>(Weighted{3, 1, 1}(random))),
      variety_(random.log_uniform(1.1, 4)),
      distinct_filters_(random.chance(0.15) ? static_cast<int>(random.log_uniform(5'000, 200'000)) : 0) {
  const int tests = random.between(1, taste.most_tests);
  const int alternatives = random.chance(taste.top_or) ? std::min(tests, random.between(2, 4)) : 1;
  root_ = {.kind = PartKind::any, .spelling = 1};
  begins_with_tautology_ = random.chance(0.03);
  for (int i = 0; i < alternatives; ++i)
    root_.children.push_back(ConjunctionDrawer(schema, taste, random).draw((tests + i) / alternatives));
}

double RandomForm::mean_selectivity(int samples) const {
  double sum = 0;
  std::string text;
  for (int sample = 0; sample < samples; ++sample) {
    text.clear();
    sum += write(Random('c', sample), 0, text);
  }
  return sum / samples;
}

void RandomForm::aim_at(double selectivity) {
  constexpr double kTightest = 64;
  constexpr int kHalvings = 10, kQuickSamples = 100, kSamples = 1'000;
  double step = kTightest / 2;
  tightness_ = step;
  for (int i = 0; i < kHalvings; ++i) {
    step /= 2;
    tightness_ += mean_selectivity(kQuickSamples) > selectivity ? step : -step;
  }
  selectivity_ = mean_selectivity(kSamples);
}

std::string RandomForm::describe() const {
  constexpr std::string_view kModifies[] = {"nudges the bounds", "moves the ranges", "replaces every literal"};
  std::string text = fmt::format("each takes one event in {:.0f}, and a modify {}", 1 / selectivity_,
                                 kModifies[static_cast<int>(modify_)]);
  if (distinct_filters_) text += fmt::format(". Only {} are different", distinct_filters_);
  for (int example = 0; example < 2; ++example) write(Random('x', example), 0, text += "\n    ");
  return text;
}

}  // namespace weir::bench
