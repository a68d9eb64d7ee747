#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "bench/generator/workload/random_form.h"

namespace weir::bench {

/// Writes one filter. Each function appends a condition, and returns the chance that an event meets it. That is a mean
/// over the values that a key might have had, so a few hundred filters give a form's selectivity however skewed it is.
class RandomForm::Writer {
 public:
  Writer(const RandomForm& form, Random identity, Micros when, std::string& out)
      : form_(form), keys_(identity()), places_(identity()), nudges_(identity(), when), when_(when), out_(out) {
    if (form.modify_ != Modify::nudges_bounds) places_ = Random(nudges_());
    if (form.modify_ == Modify::replaces_all) keys_ = Random(nudges_());
  }

  double write(const FormPart& part, double tightness) {
    switch (part.kind) {
      case Kind::all:
        return all(part, tightness);
      case Kind::any:
        return any(part, tightness);
      case Kind::one_of:
        return write(part.children[keys_.below(part.children.size())], tightness);
      case Kind::near:
        return near(part, tightness);
      default:
        return test(part, tightness);
    }
  }

 private:
  using Kind = FormPart::Kind;
  using Style = KeyAttribute::Style;

  /// The quantiles in which a range is placed.
  struct Window {
    double start = 0, width = 1;
  };

  /// How the range that is being written shows its measure and its bounds.
  struct Sides {
    const MeasureAttribute* measure = nullptr;
    std::string subject;
    std::int64_t origin = 0;
    bool has_arithmetic = false;
    std::string before_bound, after_bound;
    int multiple = 1;
  };

  const RandomAttribute& attribute_of(const FormPart& part) const { return form_.schema_->attributes()[part.column]; }

  template <class... Pieces>
  void put(const Pieces&... pieces) {
    ((out_ += pieces), ...);
  }

  double wanted_share(const FormPart& part, double tightness) {
    const double variation = keys_.log_uniform(1 / form_.variety_, form_.variety_);
    return std::min(0.95, std::max(part.tightest, part.loosest * std::exp(-tightness)) * variation);
  }

  double all(const FormPart& part, double tightness) {
    double chance = 1;
    for (const FormPart& child : part.children) {
      if (!keys_.chance(child.use)) continue;
      if (&child != part.children.data()) put(" AND ");
      chance *= write(child, tightness * child.weight);
    }
    return chance;
  }

  double any(const FormPart& part, double tightness) {
    if (part.children.size() == 1) return write(part.children[0], tightness);
    const bool uses_not = part.spelling % 8 == 0;
    double chance_of_none = 1;
    for (const FormPart& child : part.children) {
      if (&child == part.children.data())
        put(uses_not ? "NOT (NOT (" : "(");
      else
        put(uses_not ? ") AND NOT (" : " OR ");
      chance_of_none *= 1 - write(child, tightness);
    }
    put(uses_not ? "))" : ")");
    return 1 - chance_of_none;
  }

  double near(const FormPart& part, double tightness) {
    const Popularity& popularity = form_.schema_->popularity_of(part.column);
    const int value = popularity.for_filter(keys_);
    double of_its_own = popularity.chance_of_meeting(), of_others = part.column == kClusters ? 1 - of_its_own : 0;
    if (part.column != kClusters) {
      put(attribute_of(part).name, " = ");
      literal(attribute_of(part).key, value);
      of_its_own *= attribute_of(part).presence;
    }
    for (const FormPart& child : part.children) {
      if (part.column != kClusters || &child != part.children.data()) put(" AND ");
      const MeasureAttribute& measure = attribute_of(child).measure;
      const Window window{measure.start_for(value, when_), measure.spread};
      const double chance = attribute_of(child).presence * range(child, tightness * child.weight, window);
      of_its_own *= chance;
      of_others *= chance * measure.spread;
    }
    return of_its_own + of_others;
  }

  double test(const FormPart& part, double tightness) {
    const RandomAttribute& attribute = attribute_of(part);
    double chance = 1;
    if (part.kind == Kind::presence) {
      put(attribute.name, part.spelling % 2 ? " IS NULL" : " IS NOT NULL");
      return part.spelling % 2 ? 1 - attribute.presence : attribute.presence;
    } else if (part.kind == Kind::flag) {
      chance = flag(part);
    } else if (part.kind == Kind::since) {
      put(attribute.name, " >= ", std::to_string(clock_reading(when_ - nudges_.below(kSecond))));
    } else if (part.kind == Kind::against_base) {
      put(attribute.name, keys_.chance(0.5) ? " < " : " >= ", form_.schema_->attributes()[attribute.base].name);
      chance = 0.5;
    } else if (part.kind == Kind::shard) {
      const int shards = 2 << part.spelling % 3;
      put(attribute.name, " % ", std::to_string(shards), " = ", std::to_string(keys_.below(shards)));
      chance = 1.0 / shards;
    } else if (part.kind == Kind::among) {
      chance = among(part, tightness);
    } else if (part.kind == Kind::pattern) {
      chance = pattern(part);
    } else {
      chance = range(part, tightness, {});
    }
    return attribute.presence * (part.is_negated && part.kind >= Kind::among ? 1 - chance : chance);
  }

  double flag(const FormPart& part) {
    const RandomAttribute& attribute = attribute_of(part);
    const bool wanted = keys_.chance(0.5);
    if (part.spelling % 4 == 0)
      put(attribute.name, wanted ? " <> FALSE" : " <> TRUE");
    else if (part.spelling % 4 == 1)
      put(wanted ? "" : "NOT ", attribute.name);
    else
      put(attribute.name, wanted ? " = TRUE" : " = FALSE");
    return wanted ? attribute.truth : 1 - attribute.truth;
  }

  void literal(const KeyAttribute& key, int value) {
    if (key.style == Style::integer) return put(fmt::format_int(key.integer(value)).c_str());
    put('\'');
    key.write_text(value, out_);
    put('\'');
  }

  double among(const FormPart& part, double tightness) {
    const RandomAttribute& attribute = attribute_of(part);
    const Popularity& popularity = attribute.key.popularity;
    const double wanted = wanted_share(part, tightness), most = keys_.log_uniform(1, part.longest_list + 1);
    const double needed = (part.is_negated ? 1 - wanted : wanted) * popularity.count() + keys_.uniform();
    const int draws = std::max(1, static_cast<int>(std::min(needed, most)));
    boost::container::small_vector<int, 40> values{popularity.for_filter(keys_)};
    for (int i = 1; i < draws; ++i)
      if (const int value = keys_.below(popularity.count()); std::ranges::count(values, value) == 0)
        values.push_back(value);

    const bool is_list = part.longest_list > 4 || (part.longest_list > 1 && part.spelling % 4 != 0);
    if (is_list) put(attribute.name, part.is_negated ? " NOT IN " : " IN ");
    if (part.longest_list > 1) put('(');
    for (const int& value : values) {
      if (&value != values.data()) put(is_list ? ", " : part.is_negated ? " AND " : " OR ");
      if (!is_list) put(attribute.name, !part.is_negated ? " = " : part.spelling & 0x10 ? " <> " : " != ");
      literal(attribute.key, value);
    }
    if (part.longest_list > 1) put(')');
    return 1 - (1 - popularity.chance_of_meeting()) * std::pow(1 - 1.0 / popularity.count(), draws - 1);
  }

  double pattern(const FormPart& part) {
    const KeyAttribute& key = attribute_of(part).key;
    std::string word;
    key.write_group_word(keys_.below(key.groups), word);
    const unsigned spelling = part.spelling % 6;
    put(attribute_of(part).name, part.is_negated ? " NOT" : "");
    if (key.style == Style::path && spelling == 0) {
      put(" BETWEEN '/", key.affix, '/', word, "/' AND '/", key.affix, '/', word, "0'");
    } else if (spelling == 1) {
      put(" LIKE '%", word, "%'");
    } else if (key.style == Style::path) {
      put(" LIKE '/", spelling == 2 ? "%" : key.affix, '/', word, spelling == 3 ? "/_%'" : "/%'");
    } else if (key.style == Style::host) {
      put(spelling == 2 ? " LIKE '%!_" : " LIKE '%", word, '.', key.affix, spelling == 2 ? "' ESCAPE '!'" : "'");
    } else {
      put(" LIKE '%", spelling == 2 ? '_' : ' ', word, " %", spelling == 3 ? key.affix : "", '\'');
    }
    return 1.0 / key.groups;
  }

  /// Returns the share of the window that lies in the range, whether or not it is negated.
  double range(const FormPart& part, double tightness, Window window) {
    const MeasureAttribute& measure = attribute_of(part).measure;
    const double wanted = wanted_share(part, tightness), width = part.is_negated ? 1 - wanted : wanted;
    const double nudge = nudges_.uniform(-0.2, 0.2) * width;
    double from = std::clamp(places_.uniform() * (1 - width) + nudge, 0.0, 1 - width), to = from + width;
    const bool is_tail = part.kind == Kind::tail;
    const bool is_upper = is_tail && (part.spelling & 0x30 ? part.spelling & 0x40 : keys_.chance(0.5));
    if (is_tail) {
      from = is_upper ? 1 - width + std::abs(nudge) : 0;
      to = is_upper ? 1 : width - std::abs(nudge);
    }
    const std::int64_t least = measure.step_at(window.start + from * window.width);
    const std::int64_t most = measure.step_at(window.start + to * window.width);
    choose_sides(part);
    if (is_tail)
      tail(part, is_upper, is_upper ? least : most);
    else
      band(part, least, most);
    const auto share_below = [&](std::int64_t step) {
      return std::clamp((measure.quantile_of(step) - window.start) / window.width, 0.0, 1.0);
    };
    return share_below(most + 1) - share_below(least);
  }

  void choose_sides(const FormPart& part) {
    const RandomAttribute& attribute = attribute_of(part);
    const MeasureAttribute& measure = attribute.measure;
    const std::string& base = form_.schema_->attributes()[attribute.base].name;
    const unsigned spelling = part.spelling >> 8 & 15;
    sides_ = {&measure, attribute.name, measure.origin, attribute.relation != Relation::none || spelling == 0};
    if (attribute.relation == Relation::product) {
      if (spelling < 4) sides_.subject += " * " + std::to_string(sides_.multiple = keys_.between(5, 99));
      sides_.subject += " * " + base;
    } else if (const std::string& unit = form_.schema_->attributes()[attribute.unit].name;
               attribute.relation == Relation::score && spelling < 10) {
      sides_.before_bound = base + " + ";
      sides_.after_bound = " * " + unit;
    } else if (attribute.relation == Relation::score) {
      sides_.subject = fmt::format("({} - {}) / {}", attribute.name, base, unit);
    } else if (attribute.relation != Relation::none && spelling < 8) {
      sides_.before_bound = base + (attribute.relation == Relation::ratio ? " * " : " + ");
    } else if (attribute.relation == Relation::difference) {
      sides_.subject += " - " + base;
    } else if (attribute.relation == Relation::ratio && spelling < 13) {
      sides_.subject += " / " + base;
    } else if (attribute.relation == Relation::ratio) {
      sides_.subject = fmt::format("({0} - {1}) / {1}", attribute.name, base);
      sides_.origin = 0;
    } else if (sides_.has_arithmetic) {
      sides_.origin = -measure.step_at(keys_.uniform());
      measure.write(measure.origin - sides_.origin, 0, sides_.subject += " - ");
    }
  }

  /// Arithmetic on doubles rounds, so its bounds lie half a step off the values, on the `side` that means the same.
  void bound(std::int64_t step, int side) {
    put(sides_.before_bound);
    sides_.measure->write(sides_.multiple * (sides_.origin + step), sides_.has_arithmetic ? side : 0, out_);
    put(sides_.after_bound);
  }

  void compare(std::string_view comparison, std::int64_t step, int side) {
    put(sides_.subject, comparison);
    bound(step, side);
  }

  void tail(const FormPart& part, bool is_upper, std::int64_t last) {
    const int inward = is_upper ? 1 : -1;
    if (part.is_negated) put("NOT ");
    if (part.spelling % 8 == 0) {
      bound(last - inward, inward);
      put(is_upper ? " < " : " > ", sides_.subject);
    } else if (part.spelling % 2) {
      compare(is_upper ? " > " : " < ", last - inward, inward);
    } else {
      compare(is_upper ? " >= " : " <= ", last, -inward);
    }
  }

  void band(const FormPart& part, std::int64_t least, std::int64_t most) {
    if (part.spelling % 4 != 0) {
      compare(part.is_negated ? " NOT BETWEEN " : " BETWEEN ", least, -1);
      put(" AND ");
      bound(most, 1);
    } else if (part.is_negated) {
      put('(');
      compare(" < ", least, -1);
      put(" OR ");
      compare(" > ", most, 1);
      put(')');
    } else {
      compare(" >= ", least, -1);
      put(" AND ");
      compare(" < ", most + 1, -1);
    }
  }

  const RandomForm& form_;
  Random keys_, places_, nudges_;
  Micros when_;
  Sides sides_;
  std::string& out_;
};

double RandomForm::write(Random identity, Micros when, std::string& out) const {
  if (distinct_filters_) {
    identity = Random(distinct_filters_, identity.below(distinct_filters_));
    when -= when % (10 * kSecond);
  }
  if (begins_with_tautology_) out += "1 = 1 AND ";
  return Writer(*this, identity, when, out).write(root_, tightness_);
}

}  // namespace weir::bench
