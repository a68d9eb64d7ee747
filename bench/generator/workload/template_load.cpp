#include "bench/generator/workload/template_load.h"

#include <algorithm>
#include <sstream>

#include "bench/generator/workload/template_text.h"

namespace weir::bench::templates {
namespace {

using Kind = Attribute::Kind;

constexpr double kUsualFanOut = 20, kSkewOfEvents = 2, kMostValues = 4e6;
constexpr std::uint32_t kPayloadBytes = 32;

/// A load whose values have been made.
class Generator {
 public:
  Generator(const Load& load, std::uint64_t seed, double fanout) : load_(load) {
    vocabulary_.looseness = load.looseness * fanout / kUsualFanOut;
    for (const Attribute& attribute : load_.attributes) {
      Source source{.attribute = &attribute,
                    .addend = find_column(columns_, attribute.addend),
                    .factor = find_column(columns_, attribute.factor)};
      if (!attribute.pattern.empty()) make_values(attribute, Random(seed, Datum::hash(attribute.name)));
      if (attribute.is_hidden) continue;
      for (const std::string& value : vocabulary_.values[attribute.name])
        source.values.push_back(attribute.kind == Kind::text ? Datum::of_text(value)
                                                             : Datum::of_integer(std::stoll(value)));
      for (int copy = 0; copy < std::max(1, attribute.copies); ++copy) {
        columns_.push_back(attribute.name + (attribute.copies > 0 ? std::to_string(copy) : ""));
        sources_.push_back(source);
      }
    }
  }

  Generator(const Generator&) = delete;  // It points into itself.

  const ColumnNames& columns() const { return columns_; }

  void write_event(Random& random, std::span<Datum> row) const {
    for (std::size_t column = 0; column < sources_.size(); ++column)
      row[column] = random.chance(sources_[column].attribute->presence) ? draw(sources_[column], random, row) : Datum{};
  }

  void write_filter(Random identity, Micros when, std::string& out) const {
    const Random version(identity(), when);
    const std::string& selector = load_.selectors[identity.below(load_.selectors.size())];
    expand(selector, vocabulary_, identity, version, 0, out);
  }

 private:
  struct Source {
    const Attribute* attribute;
    std::optional<Column> addend, factor;
    std::vector<Datum> values;
  };

  void make_values(const Attribute& attribute, Random random) {
    std::vector<std::string>& values = vocabulary_.values[attribute.name];
    std::istringstream words(attribute.count == 0 ? attribute.pattern : "");
    for (std::string word; words >> word;) values.push_back(word);
    const double count =
        attribute.is_tuned ? std::clamp(attribute.count / vocabulary_.looseness, 2.0, kMostValues) : attribute.count;
    for (int rank = 0; rank < std::lround(count); ++rank)
      expand(attribute.pattern, vocabulary_, Random(random(), 'i'), Random(random(), 'v'), rank, values.emplace_back());
  }

  static Datum draw(const Source& source, Random& random, Row earlier) {
    const Attribute& attribute = *source.attribute;
    if (!source.values.empty()) return source.values[skewed_rank(random, source.values.size(), kSkewOfEvents)];
    if (attribute.kind == Kind::flag) return Datum::of_boolean(random.chance(0.5));
    if (attribute.kind == Kind::amount) return Datum::of_real(random.log_uniform(attribute.least, attribute.most));
    double number = std::lerp(attribute.least, attribute.most, (random.uniform() + random.uniform()) / 2);
    if (source.factor) number *= earlier[*source.factor].rounded();
    if (source.addend) number += earlier[*source.addend].rounded();
    return attribute.kind == Kind::whole ? Datum::of_integer(std::llround(number)) : Datum::of_real(number);
  }

  const Load load_;
  Vocabulary vocabulary_;
  ColumnNames columns_;
  std::vector<Source> sources_;  ///< By column.
};

}  // namespace

Attribute text(std::string_view name, int count, std::string_view pattern) {
  return {.name = std::string(name), .kind = Kind::text, .count = count, .pattern = std::string(pattern)};
}
Attribute identifier(std::string_view name, int count, std::string_view pattern) {
  return {.name = std::string(name), .kind = Kind::identifier, .count = count, .pattern = std::string(pattern)};
}
Attribute one_of(std::string_view name, std::string_view words) { return text(name, 0, words); }
Attribute real(std::string_view name, double least, double most) {
  return {.name = std::string(name), .kind = Kind::real, .least = least, .most = most};
}
Attribute whole(std::string_view name, double least, double most) {
  return {.name = std::string(name), .kind = Kind::whole, .least = least, .most = most};
}
Attribute amount(std::string_view name, double least, double most) {
  return {.name = std::string(name), .kind = Kind::amount, .least = least, .most = most};
}
Attribute flag(std::string_view name) { return {.name = std::string(name), .kind = Kind::flag}; }

const std::vector<Load>& loads() {
  static const std::vector<Load> all = [] {
    std::vector<Load> both = form_loads();
    std::ranges::move(industry_loads(), std::back_inserter(both));
    return both;
  }();
  return all;
}

const Load* find_load(std::string_view name) {
  const auto found = std::ranges::find(loads(), name, &Load::name);
  return found == loads().end() ? nullptr : &*found;
}

Shape shape_of(const Load& load, std::uint64_t seed, double fanout) {
  const auto generator = std::make_shared<const Generator>(load, seed, fanout);
  Shape shape{.columns = generator->columns()};
  shape.write_event = [generator](Random& random, Micros, std::span<Datum> row) {
    generator->write_event(random, row);
    return kPayloadBytes;
  };
  shape.write_filter = [generator](Random identity, Micros when, std::string& out) {
    generator->write_filter(identity, when, out);
  };
  for (const std::string& selector : load.selectors) shape.description += "Filters: " + selector + '\n';
  return shape;
}

}  // namespace weir::bench::templates
