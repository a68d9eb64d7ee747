#pragma once

// The attributes of a random load. Each knows how its values are distributed, so that a filter's selectivity can be
// computed and need not be measured.

#include <optional>

#include "bench/generator/workload/random.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// Numbers from 0 to `count` - 1 whose popularity follows a power law.
class Popularity {
 public:
  Popularity() = default;
  Popularity(Random& random, int count);

  int count() const { return count_; }
  int for_event(Random& random, Micros when) const;
  int for_filter(Random& random) const;
  /// The chance that an event has the number that for_filter() gave.
  double chance_of_meeting() const { return chance_of_meeting_; }
  std::string describe() const;

 private:
  int rank_at(double quantile) const;

  int count_ = 1;
  std::uint64_t salt_ = 0;
  double skew_ = 0, offset_ = 0, least_ = 0, most_ = 0;
  double following_ = 0;  ///< The share of filters that choose as events do. The others choose evenly.
  double hot_share_ = 0;  ///< Of events, for one number that is replaced every `hot_period_`.
  Micros hot_period_ = 1;
  double drift_per_second_ = 0;  ///< How fast numbers of about the same rank trade places.
  double chance_of_meeting_ = 1;
};

/// Identifies something, and is tested for equality or by a pattern.
struct KeyAttribute {
  enum class Style : std::uint8_t { integer, code, identifier, path, host, sentence };

  /// The last three styles have a word that about `count / groups` values share.
  bool has_groups() const { return style >= Style::path; }
  std::int64_t integer(int value) const { return first_integer + integer_step * value; }
  void write_text(int value, std::string& out) const;
  void write_group_word(int group, std::string& out) const;
  Datum datum(int value) const;

  Popularity popularity;
  Style style = Style::integer;
  std::int64_t first_integer = 0, integer_step = 1;
  int groups = 1, letters = 5, filler_words = 0;
  std::string affix;      ///< What all the texts begin with, or for a host end with.
  std::string all_texts;  ///< They all have the same length.
  std::size_t text_bytes = 0;
};

/// A quantity, which is a whole number of steps. It is drawn as a quantile between 0 and 1.
struct MeasureAttribute {
  enum class Curve : std::uint8_t { uniform, exponential, bell, long_tail };

  std::int64_t step_at(double quantile) const;
  /// The share of quantiles that give a smaller step.
  double quantile_of(std::int64_t step) const;
  /// If it has an anchor, the events with that value of the anchor lie between this quantile and `spread` more.
  double start_for(int anchor_value, Micros when) const;
  /// Writes that many steps as a number, without the origin. A `half` of 1 or -1 adds half a step to a double.
  void write(std::int64_t count, int half, std::string& out) const;
  Datum datum(std::int64_t step) const;

  Curve curve = Curve::uniform;
  double steps = 1;
  std::int64_t origin = 0;
  int decimals = 0;  ///< With none it is an integer.
  double steps_in_one = 1;
  /// The column of the key that it depends on, as a price does on a symbol, or kClusters.
  std::optional<int> anchor;
  double spread = 1, drift_per_second = 0;
  std::uint64_t salt = 0;
};

/// The anchor of measures that crowd together at places that no attribute names.
inline constexpr int kClusters = -1;

/// How a measure follows another, as an ask does a bid. The measure's own distribution is then that of the two's
/// difference, ratio or product, and filters test it by arithmetic. A score is a difference in units of a third
/// measure.
enum class Relation : std::uint8_t { none, difference, ratio, product, score };

struct RandomAttribute {
  enum class Kind : std::uint8_t { key, measure, flag, clock };

  Kind kind = Kind::key;
  std::string name;
  double presence = 1;
  KeyAttribute key;
  MeasureAttribute measure;
  Relation relation = Relation::none;
  int base = 0;        ///< The column that it is related to, which comes before it and is never absent.
  int unit = 0;        ///< Likewise, for a score.
  double truth = 0.5;  ///< How often a flag is true.
};

/// What a clock attribute holds: nanoseconds since 1970, which are too many for a double.
inline std::int64_t clock_reading(Micros when) { return 1'800'000'000'000'000'000 + 1000 * when; }

inline constexpr double kMostMeanEventBytes = 390;

/// The events of a random load. A key comes before the measures that are anchored to it.
class RandomSchema {
 public:
  explicit RandomSchema(Random random);

  /// Must be called before write_event(). It is apart because it takes far longer than drawing the schema.
  void make_texts();
  /// Returns the payload's length.
  std::uint32_t write_event(Random& random, Micros when, std::span<Datum> row) const;

  const std::vector<RandomAttribute>& attributes() const { return attributes_; }
  const Popularity& popularity_of(int anchor) const {
    return anchor == kClusters ? clusters_ : attributes_[anchor].key.popularity;
  }
  double mean_event_bytes() const;
  std::string describe() const;

 private:
  void anchor_measures(Random& random);
  void relate_measures(Random& random);

  std::vector<RandomAttribute> attributes_;
  Popularity clusters_;
  int least_payload_ = 0, most_payload_ = 0;
  double large_share_ = 0;  ///< Of payloads that have tens of kilobytes.
};

}  // namespace weir::bench
