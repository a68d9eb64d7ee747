#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/slots.h"
#include "matching/index/catalog.h"
#include "matching/index/edges.h"
#include "matching/pieces/dictionary.h"

namespace weir::match {

/// The number of a *bitmap*, which has a bit for each event of a group that passes some test.
using Bitmap = std::uint16_t;
inline constexpr Bitmap kNoEvents = 0, kEveryEvent = 1;

/// A test, as the events that are in both of two bitmaps. Usually the second is kEveryEvent.
struct BitPair {
  Bitmap first = kEveryEvent, second = kEveryEvent;

  bool is_one() const { return second == kEveryEvent; }
  bool operator==(const BitPair&) const = default;
};

/// A string that is too long to be its own key. A table of them can be searched by the hash alone, which leaves the
/// cache miss of comparing the strings for later.
struct LongText {
  struct Hash {
    using is_transparent = void;
    using is_avalanching = void;

    std::size_t operator()(std::uint64_t hash) const { return hash; }
    std::size_t operator()(const LongText& text) const { return text.hash; }
  };

  explicit LongText(Bytes text) : bytes(text), hash(keyed_hash(text)) {}
  bool operator==(const LongText& other) const { return hash == other.hash && bytes == other.bytes; }
  bool operator==(std::uint64_t other) const { return hash == other; }

  Bytes bytes;
  std::uint64_t hash;
};

/// One way of reading one attribute, with all the tests that filters make on it. An event is looked up in it once,
/// however many those are.
struct BitColumn {
  enum class Kind : std::uint8_t {
    present,   ///< One test, of whether there is a value on the facet.
    bands,     ///< No event is looked up in it. It only notes the bands that filters have.
    value,     ///< A test for each value of the facet. A prefix or suffix may have a `mask`.
    integer,   ///< A test for each integer_key().
    cell,      ///< A test for each cell of a grid over the numbers.
    at_least,  ///< A test for each of some lower bounds, which are its *edges*.
    at_most,   ///< The same for upper bounds, whose edges are negated.
  };
  struct View {
    Kind kind;
    Facet facet;
    std::uint8_t length = 0;
    std::int16_t level = 0;  ///< A cell is two to the power of this wide.
    std::uint64_t mask = 0;  ///< A bit for each place of a prefix or suffix that may hold any character.

    bool has_texts() const {
      return kind == Kind::value && facet != Facet::order && can_have_value(Type::string, facet);
    }
    bool operator==(const View&) const = default;
  };
  struct Found {
    std::uint32_t test;
    BitPair bitmaps;
  };

  /// This never reverses the order of two numbers. `cells_in_one` is two to the power of minus the level.
  static std::int64_t cell_of(double number, double cells_in_one) {
    return std::int64_t(lanes::clamp(number * cells_in_one, -0x1p60, 0x1p60));
  }

  Attribute* attribute;
  View view;
  std::size_t uses = 0;  ///< Of all its tests.
  std::size_t own_bitmaps = 0, hashed_keys = 0;

  boost::unordered_flat_map<Key, Found, KeyedHash> by_key;
  boost::unordered_flat_map<LongText, Found, LongText::Hash, std::equal_to<>> by_long_text;
  std::unique_ptr<PieceDictionary> pieces;  ///< On Facet::infix it has the same strings as those two.

  Edges edges;
  std::vector<Found> by_edge;
  std::uint32_t rounded_to_nothing = 0;  ///< How many bounds below the first edge have lately gone untested.

  // For Kind::bands.
  double last_band = NAN;
  float band_spacing = NAN;  ///< A running mean of the logarithm of the distance from one to the next.
};

/// The distinct tests that the filters of a BitTable make, and the bitmap of each. A test is forgotten with its last
/// use. Bitmaps are few, so that a program can name one in two bytes and all of them stay in the cache. If a column has
/// too many values, the later ones each get two *shared* bitmaps, which pass a few other events as well.
class BitTests {
 public:
  static constexpr std::size_t kFirstShared = 48 << 10, kBitmaps = 64 << 10;

  /// Until some event has been seen.
  static constexpr float kGuessedShareOfABound = 0.625F;

  /// One use of a test.
  struct Use {
    std::uint32_t test;
    BitPair bitmaps;
    float share;    ///< Of all events, about how many pass.
    bool is_exact;  ///< Otherwise more events pass than were asked for.
  };
  /// The events that are in one of the parts or, if there is a base, those of the base that are in none.
  struct Combination {
    Bitmap bitmap, base;
    std::uint32_t test;
    std::vector<Bitmap> parts;
    std::vector<std::uint32_t> tests;  ///< Those of the base and the parts, of which it has a use.
  };

  explicit BitTests(Catalog& catalog) : catalog_(catalog) {}

  /// The column stays at least until release_columns(). It is null if the attribute has too many already.
  BitColumn* column(Bytes attribute, BitColumn::View view);
  void release_columns();
  /// Only values that are common among events are worth it, and those are common among filters too.
  bool is_worth_negating(const BitColumn& column, Key key, Bytes text);
  bool is_worth_negating(const Use& piece, Bytes pattern);
  /// Whether so many filters have the expression that it is worth computing for every event.
  bool is_worth_a_column(Bytes expression, bool has_no_other_index);

  // Each of these adds a use. Those that are optional give nothing if no bitmap can be spared.
  std::optional<Use> presence(BitColumn& column);
  Use value(BitColumn& column, Key key);
  Use text(BitColumn& column, Bytes text);
  /// The events that are at or above the bound. It may be rounded down to an edge that others use.
  std::optional<Use> bound(BitColumn& column, double bound);
  /// The parts must be exact. Many parts are combined only if other filters have lately asked for the same.
  std::optional<Use> combination(const Use* base, std::span<const Use> parts);
  void release(std::uint32_t test);
  void prefetch(std::uint32_t test) const { prefetch_to_write(&tests_[test]); }

  /// Adds to the estimates of shares. `passed` is by bitmap.
  void learn(std::size_t events, std::span<const std::uint16_t> passed);
  void forget_shares() { std::ranges::fill(tallies_, Tally{}); }

  std::span<const std::unique_ptr<BitColumn>> columns_of(AttributeId attribute) const {
    return attribute < columns_.size() ? std::span(columns_[attribute]) : std::span<const std::unique_ptr<BitColumn>>();
  }
  std::span<const Combination> combinations() const { return combinations_; }
  /// Every bitmap in use is below this.
  std::size_t limit() const { return sharing_tests_ > 0 ? kBitmaps : tallies_.size(); }
  std::size_t size() const { return tests_.size(); }
  std::size_t memory_bytes() const;

 private:
  struct Test {
    BitColumn* column = nullptr;  ///< Null for a combination.
    Key key = 0;                  ///< An edge's number, or a combination's index.
    std::uint32_t uses = 0;
    std::uint32_t rounded = 0;  ///< About how many bounds have been rounded to this edge.
    BitPair bitmaps;
    std::uint32_t text_bytes = 0;
    std::unique_ptr<char[]> text;  ///< A long string, or the name of a combination.

    Bytes name() const { return {text.get(), text_bytes}; }
  };
  struct Tally {
    float events = 0, passed = 0;
  };

  bool are_bitmaps_scarce() const;
  std::optional<Bitmap> take_bitmap();
  BitColumn::Found add_value(BitColumn& column, Key key, Bytes long_text);
  Use use(BitColumn::Found found, BitColumn& column, bool is_exact);
  float share_of(BitPair bitmaps, float guess) const;
  void keep_text(Test& test, Bytes text);
  bool is_common(Bytes name);
  void forget_in_column(const Test& test);
  void forget_combination(const Test& test);
  void release(BitColumn& column);

  Catalog& catalog_;
  std::vector<std::vector<std::unique_ptr<BitColumn>>> columns_;  ///< By attribute.
  std::vector<BitColumn*> held_columns_;
  Slots<Test> tests_;
  std::size_t column_count_ = 0, text_bytes_ = 0, sharing_tests_ = 0;
  SplitMix sharing_{1};

  std::vector<Combination> combinations_;
  boost::unordered_flat_map<Bytes, std::uint32_t, KeyedHash> combinations_by_name_;
  std::vector<std::uint8_t> sightings_;  ///< Of combinations and expressions that have no bitmap, by a hash.
  std::size_t sightings_counted_ = 0;
  std::vector<Bitmap> name_;

  std::vector<Tally> tallies_ = std::vector<Tally>(2);  ///< By bitmap.
  std::vector<Bitmap> free_bitmaps_;
};

}  // namespace weir::match
