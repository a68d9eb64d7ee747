#include "bench/generator/workload/random_schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace weir::bench {
namespace {

using AttributeKind = RandomAttribute::Kind;
using KeyStyle = KeyAttribute::Style;
using Curve = MeasureAttribute::Curve;

constexpr int kMostAttributes = 40, kMostValues = 4'000'000;
constexpr double kMostBytesOfTexts = 40e6;  // For one attribute, in the generator's memory.
constexpr int kLeastLargePayload = 4'000, kMostLargePayload = 60'000;
constexpr double kLastQuantile = 1 - 1e-7;
/// How far an anchored measure drifts to and fro, as a share of its spread.
constexpr double kDriftShare = 0.3;

int log_between(Random& random, int least, int most) { return static_cast<int>(random.log_uniform(least, most + 1)); }

/// Different numbers below 26 to the power of `letters` give different words.
void write_letters(std::uint64_t number, int letters, std::string& out, char first = 'a') {
  std::uint64_t carried = 7;
  for (; letters > 0; --letters, number /= 26) {
    out += static_cast<char>(first + (carried % 26 + number % 26) % 26);
    carried = scramble(carried + number % 26);
  }
}

void write_digits(int number, int limit, std::string& out) {
  for (; limit > 0; limit /= 10, number /= 10) out += static_cast<char>('0' + number % 10);
}

KeyAttribute draw_key(Random& random, int most_values) {
  KeyAttribute key;
  int count = log_between(random, 3, most_values);
  key.style = static_cast<KeyStyle>(Weighted{2, 4, 2, 1, 1, 1}(random));
  key.first_integer = random.chance(0.15) ? std::int64_t{1} << 60 : random.below(2) * 100'000;
  key.integer_step = random.chance(0.5) ? 1 : log_between(random, 2, 1'000'000);
  key.letters = key.style == KeyStyle::code ? random.between(count < 17'000 ? 3 : 5, 7) : random.between(5, 9);
  key.filler_words = random.between(1, 8);
  if (key.style != KeyStyle::code) write_letters(random(), log_between(random, 2, 13), key.affix);
  if (key.style != KeyStyle::integer) {
    std::string longest;
    key.popularity = Popularity(random, count);
    key.write_text(0, longest);
    count = std::min(count, static_cast<int>(kMostBytesOfTexts / longest.size()));
  }
  key.popularity = Popularity(random, count);
  key.groups = std::max(3, count / log_between(random, 1, 100));
  if (key.style != KeyStyle::integer) {
    std::string any;
    key.write_text(0, any);
    key.text_bytes = any.size();
  }
  return key;
}

MeasureAttribute draw_measure(Random& random) {
  MeasureAttribute measure{.curve = static_cast<Curve>(random.below(4)), .steps = random.log_uniform(20, 1e8)};
  if (random.chance(0.4)) measure.origin = std::llround(measure.steps * random.uniform(-1, 20));
  if (random.chance(0.65)) measure.decimals = random.between(1, 7);
  measure.steps_in_one = std::round(std::pow(10, measure.decimals));
  measure.salt = random();
  return measure;
}

void make_positive(MeasureAttribute& measure) { measure.origin = std::max(measure.origin, 1 - measure.step_at(0)); }

Datum related(const RandomAttribute& attribute, const Datum& drawn, Row event) {
  const Datum& base = event[attribute.base];
  const Relation relation = attribute.relation;
  if (relation == Relation::score)
    return Datum::of_real(base.rounded() + drawn.real() * event[attribute.unit].rounded());
  if (drawn.kind == Datum::Kind::integer) return Datum::of_integer(base.integer() + drawn.integer());
  if (relation == Relation::difference) return Datum::of_real(base.rounded() + drawn.real());
  return Datum::of_real(relation == Relation::ratio ? base.rounded() * drawn.real() : drawn.real() / base.rounded());
}

std::string describe_attribute(const RandomAttribute& attribute, const std::vector<RandomAttribute>& all) {
  constexpr std::string_view kStyles[] = {"integer", "code", "identifier", "path", "host", "sentence"};
  constexpr std::string_view kCurves[] = {"uniform", "exponential", "bell-shaped", "long-tailed"};
  if (attribute.kind == AttributeKind::clock) return "the time, in nanoseconds";
  if (attribute.kind == AttributeKind::flag) return fmt::format("boolean, {:.0f}% true", 100 * attribute.truth);
  if (const KeyAttribute& key = attribute.key; attribute.kind == AttributeKind::key)
    return fmt::format("{}{}, {}", kStyles[static_cast<int>(key.style)],
                       key.text_bytes ? fmt::format(" of {} bytes", key.text_bytes) : "", key.popularity.describe());
  const MeasureAttribute& measure = attribute.measure;
  std::string text = fmt::format("{} {}, about {:.0f} values", kCurves[static_cast<int>(measure.curve)],
                                 measure.decimals ? "double" : "integer", measure.steps);
  constexpr std::string_view kRelations[] = {"", "difference from", "ratio to", "product with", "score against"};
  if (attribute.relation != Relation::none)
    text += fmt::format(", in its {} {}", kRelations[static_cast<int>(attribute.relation)], all[attribute.base].name);
  if (measure.anchor)
    text += fmt::format(", {:.2g}% of them for each {}{}", 100 * measure.spread,
                        measure.anchor == kClusters ? "cluster" : all[*measure.anchor].name,
                        measure.drift_per_second > 0 ? ", drifting" : "");
  return text;
}

}  // namespace

Popularity::Popularity(Random& random, int count) : count_(count), salt_(random()) {
  if (random.chance(0.8)) skew_ = random.uniform(0.3, 1.3);
  if (std::abs(skew_ - 1) < 0.01) skew_ = 0.99;
  offset_ = random.log_uniform(1, 10);
  least_ = std::pow(offset_, 1 - skew_);
  most_ = std::pow(offset_ + count, 1 - skew_);
  if (random.chance(0.5)) following_ = random.uniform();
  if (random.chance(0.2)) hot_share_ = random.uniform(0.05, 0.35);
  hot_period_ = random.between(2, 10) * kSecond;
  if (random.chance(0.4)) drift_per_second_ = random.log_uniform(0.005, 0.2);

  constexpr int kSamples = 1'000;
  double of_two_events = 0;
  for (int i = 0; i < kSamples; ++i) {
    const double from = offset_ + rank_at((i + 0.5) / kSamples);
    of_two_events += (std::pow(from + 1, 1 - skew_) - std::pow(from, 1 - skew_)) / (most_ - least_) / kSamples;
  }
  chance_of_meeting_ = std::lerp(1.0 / count, of_two_events, following_ * (1 - hot_share_));
}

int Popularity::rank_at(double quantile) const {
  const double rank =
      skew_ == 0 ? quantile * count_ : std::pow(least_ + quantile * (most_ - least_), 1 / (1 - skew_)) - offset_;
  return std::clamp(static_cast<int>(rank), 0, count_ - 1);
}

int Popularity::for_event(Random& random, Micros when) const {
  if (hot_share_ > 0 && random.chance(hot_share_)) return Random(salt_, when / hot_period_).below(count_);
  const int rank = rank_at(random.uniform());
  if (drift_per_second_ == 0) return rank;
  // Ranks rotate between one power of two and the next, so that filters on popular values stay about as busy.
  const int first = static_cast<int>(std::bit_floor(rank + 1u)) - 1, size = std::min(first + 1, count_ - first);
  return first + (rank - first + static_cast<std::int64_t>(drift_per_second_ * size * when / kSecond)) % size;
}

int Popularity::for_filter(Random& random) const {
  return random.chance(following_) ? rank_at(random.uniform()) : random.below(count_);
}

std::string Popularity::describe() const {
  std::string text = fmt::format("{} values, skew {:.2f}", count_, skew_);
  if (following_ > 0) text += fmt::format(", which {:.0f}% of filters follow", 100 * following_);
  if (drift_per_second_ > 0) text += ", drifting";
  if (hot_share_ > 0)
    text += fmt::format(", a new one takes {:.0f}% every {} s", 100 * hot_share_, hot_period_ / kSecond);
  return text;
}

void KeyAttribute::write_group_word(int group, std::string& out) const { write_letters(group, letters, out); }

void KeyAttribute::write_text(int value, std::string& out) const {
  if (style == Style::code) return write_letters(value, letters, out, 'A');
  if (style == Style::identifier) {
    out.append(affix) += '-';
    write_digits(value, kMostValues, out);
  } else if (style == Style::path) {
    out.append("/").append(affix) += '/';
    write_group_word(value % groups, out);
    out += '/';
    write_digits(value, popularity.count(), out);
  } else if (style == Style::host) {
    write_digits(value, popularity.count(), out);
    out += '_';
    write_group_word(value % groups, out);
    out.append(".").append(affix);
  } else {
    Random words(value);
    const int place = words.below(filler_words + 1);
    write_digits(value, popularity.count(), out);
    for (int word = 0; word <= filler_words; ++word) {
      out += ' ';
      if (word == place)
        write_group_word(value % groups, out);
      else
        write_letters(words.below(2'000), 4, out);
    }
    out.append(" ").append(affix);
  }
}

Datum KeyAttribute::datum(int value) const {
  if (style == Style::integer) return Datum::of_integer(integer(value));
  return Datum::of_text({all_texts.data() + value * text_bytes, text_bytes});
}

std::int64_t MeasureAttribute::step_at(double quantile) const {
  const double q = std::clamp(quantile, 1 - kLastQuantile, kLastQuantile);
  const double share = curve == Curve::uniform       ? q
                       : curve == Curve::exponential ? -std::log1p(-q) / 4
                       : curve == Curve::bell        ? std::log(q / (1 - q)) / 8
                                                     : std::sqrt(q / (1 - q)) / 8;
  return static_cast<std::int64_t>(std::floor(share * steps));
}

double MeasureAttribute::quantile_of(std::int64_t step) const {
  const double share = step / steps;
  if (curve == Curve::bell) return 1 / (1 + std::exp(-8 * share));
  if (share <= 0) return 0;
  if (curve == Curve::uniform) return std::min(share, 1.0);
  return curve == Curve::exponential ? -std::expm1(-4 * share) : 1 - 1 / (1 + 64 * share * share);
}

double MeasureAttribute::start_for(int anchor_value, Micros when) const {
  Random place(salt, anchor_value);
  const double start = place.uniform() * (1 - spread * (1 + kDriftShare));
  const double phase = place.uniform() + drift_per_second * when / kSecond;
  return start + spread * kDriftShare * std::abs(2 * (phase - std::floor(phase)) - 1);
}

void MeasureAttribute::write(std::int64_t count, int half, std::string& out) const {
  const int places = decimals + (decimals > 0 && half != 0);
  if (places > decimals) count = 10 * count + 5 * half;
  if (count < 0) out += '-';
  const fmt::format_int digits(std::abs(count));
  out.append(std::max(0, places + 1 - static_cast<int>(digits.size())), '0').append(digits.data(), digits.size());
  if (places > 0) out.insert(out.end() - places, '.');
}

Datum MeasureAttribute::datum(std::int64_t step) const {
  return decimals ? Datum::of_real((origin + step) / steps_in_one) : Datum::of_integer(origin + step);
}

RandomSchema::RandomSchema(Random random) : clusters_(random, log_between(random, 3, 300)) {
  const double key_share = random.uniform(), absent_share = random.chance(0.35) ? 0 : random.uniform();
  const int most_values = random.chance(0.25) ? log_between(random, 30, 3'000) : kMostValues;
  const int longest_name = log_between(random, 3, 13);
  attributes_.resize(log_between(random, 3, kMostAttributes));
  for (RandomAttribute& attribute : attributes_) {
    write_letters(random(), random.between(1, longest_name), attribute.name);
    attribute.name += std::to_string(&attribute - attributes_.data());
    if (random.chance(absent_share)) attribute.presence = random.uniform(0.1, 1);
    if (random.chance(0.12)) {
      attribute.kind = random.chance(0.7) ? AttributeKind::flag : AttributeKind::clock;
      attribute.truth = random.uniform(0.02, 0.98);
    } else if (random.chance(key_share)) {
      attribute.key = draw_key(random, random.chance(0.3) ? 30 : most_values);
    } else {
      attribute.kind = AttributeKind::measure;
      attribute.measure = draw_measure(random);
    }
  }
  anchor_measures(random);
  relate_measures(random);
  // Payloads take what room the attributes leave, so that wide events are not drawn less often than narrow ones.
  const auto room = [&] { return kMostMeanEventBytes - mean_event_bytes(); };
  constexpr int kLeastPayload = 16;
  if (random.chance(0.2) && room() > 2 * kLeastPayload)
    large_share_ = random.uniform(0.1, 1) * room() / (kLeastLargePayload + kMostLargePayload);
  const int mean_payload = log_between(random, kLeastPayload, std::max(kLeastPayload, static_cast<int>(room())));
  least_payload_ = random.chance(0.5) ? mean_payload : random.between(kLeastPayload, mean_payload);
  most_payload_ = 2 * mean_payload - least_payload_;
}

void RandomSchema::anchor_measures(Random& random) {
  const double anchored_share = random.chance(0.3) ? 0 : random.uniform();
  int anchor = kClusters;
  for (RandomAttribute& attribute : attributes_) {
    if (attribute.kind == AttributeKind::key && (anchor == kClusters || random.chance(0.3)))
      anchor = static_cast<int>(&attribute - attributes_.data());
    if (attribute.kind != AttributeKind::measure || !random.chance(anchored_share)) continue;
    MeasureAttribute& measure = attribute.measure;
    measure.anchor = anchor;
    measure.spread = random.log_uniform(0.002, 0.3);
    measure.steps = std::max(measure.steps, 100 / measure.spread);
    if (random.chance(0.7)) measure.drift_per_second = random.log_uniform(0.005, 0.1);
  }
}

void RandomSchema::relate_measures(Random& random) {
  const double related_share = random.chance(0.5) ? 0 : random.uniform(0.2, 0.8);
  RandomAttribute *base = nullptr, *earlier_base = nullptr;
  for (RandomAttribute& attribute : attributes_) {
    if (attribute.kind != AttributeKind::measure) continue;
    if (!base || !random.chance(related_share)) {
      earlier_base = std::exchange(base, &attribute);
      continue;
    }
    attribute.relation = static_cast<Relation>(Weighted{0, 3, 3, 1}(random));
    attribute.base = static_cast<int>(base - attributes_.data());
    base->presence = 1;
    MeasureAttribute &of_base = base->measure, &measure = attribute.measure;
    measure = draw_measure(random);
    if (earlier_base && measure.salt % 3 == 0) {
      attribute.relation = Relation::score;
      attribute.unit = static_cast<int>(earlier_base - attributes_.data());
      earlier_base->presence = 1;
      make_positive(earlier_base->measure);
      measure.decimals = static_cast<int>(std::log10(measure.steps));
      measure.origin = 0;
    } else if (attribute.relation == Relation::difference) {
      measure.decimals = of_base.decimals;
      measure.origin = 0;
    } else {
      make_positive(of_base);
      measure.decimals = std::max(measure.decimals, 1);
    }
    if (attribute.relation == Relation::ratio) {
      measure.decimals = random.between(3, 8);
      measure.origin = std::llround(std::pow(10, measure.decimals));
      measure.steps = measure.origin * random.log_uniform(0.02, 0.4);
    }
    measure.steps_in_one = std::round(std::pow(10, measure.decimals));
  }
}

void RandomSchema::make_texts() {
  for (RandomAttribute& attribute : attributes_) {
    KeyAttribute& key = attribute.key;
    if (key.text_bytes == 0) continue;
    key.all_texts.reserve(key.text_bytes * key.popularity.count());
    for (int value = 0; value < key.popularity.count(); ++value) key.write_text(value, key.all_texts);
  }
}

std::uint32_t RandomSchema::write_event(Random& random, Micros when, std::span<Datum> row) const {
  std::array<int, kMostAttributes> values;
  const int cluster = clusters_.for_event(random, when);
  for (std::size_t column = 0; column < attributes_.size(); ++column) {
    const RandomAttribute& attribute = attributes_[column];
    if (attribute.kind == AttributeKind::key) values[column] = attribute.key.popularity.for_event(random, when);
    if (attribute.presence < 1 && !random.chance(attribute.presence)) {
      row[column] = {};
    } else if (attribute.kind == AttributeKind::key) {
      row[column] = attribute.key.datum(values[column]);
    } else if (const MeasureAttribute& measure = attribute.measure; attribute.kind == AttributeKind::measure) {
      double quantile = random.uniform() * measure.spread;
      if (measure.anchor)
        quantile += measure.start_for(measure.anchor == kClusters ? cluster : values[*measure.anchor], when);
      row[column] = measure.datum(measure.step_at(quantile));
      if (attribute.relation != Relation::none) row[column] = related(attribute, row[column], row);
    } else if (attribute.kind == AttributeKind::flag) {
      row[column] = Datum::of_boolean(random.chance(attribute.truth));
    } else {
      row[column] = Datum::of_integer(clock_reading(when));
    }
  }
  return random.chance(large_share_) ? random.between(kLeastLargePayload, kMostLargePayload)
                                     : random.between(least_payload_, most_payload_);
}

double RandomSchema::mean_event_bytes() const {
  constexpr double kHeaderBytes = 16, kBytesForAnAttribute = 10;
  double bytes = kHeaderBytes + (least_payload_ + most_payload_) / 2.0 +
                 large_share_ * (kLeastLargePayload + kMostLargePayload) / 2;
  for (const RandomAttribute& attribute : attributes_) {
    const std::size_t text_bytes = attribute.key.text_bytes > 7 ? attribute.key.text_bytes : 0;
    bytes += attribute.presence * (kBytesForAnAttribute + attribute.name.size() + text_bytes);
  }
  return bytes;
}

std::string RandomSchema::describe() const {
  std::string text = fmt::format("Events of about {:.0f} bytes, with payloads of {} to {}", mean_event_bytes(),
                                 least_payload_, most_payload_);
  if (large_share_ > 0) text += fmt::format(", and one in {:.0f} of up to {}", 1 / large_share_, kMostLargePayload);
  text += ":\n";
  bool has_clusters = false;
  for (const RandomAttribute& attribute : attributes_) {
    text += fmt::format("  {}: {}", attribute.name, describe_attribute(attribute, attributes_));
    text += attribute.presence < 1 ? fmt::format(", {:.0f}% absent\n", 100 * (1 - attribute.presence)) : "\n";
    has_clusters |= attribute.measure.anchor == kClusters;
  }
  return has_clusters ? text + fmt::format("  (clusters: {})\n", clusters_.describe()) : text;
}

}  // namespace weir::bench
