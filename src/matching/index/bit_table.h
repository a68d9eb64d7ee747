#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "matching/constants/constant_trees.h"
#include "matching/index/bit_program.h"
#include "matching/index/bitmaps.h"
#include "matching/index/pool.h"

namespace weir::match {

/// The programs that have one guard and one shape, side by side in pages.
struct BitShelf {
  static constexpr std::size_t kFullPage = 128;
  struct Owner {
    Link link;
    std::uint32_t place;
  };

  std::size_t pages() const { return (first_page != nullptr) + (later_pages ? later_pages->size() : 0); }
  char* page(std::size_t number) const { return number == 0 ? first_page : (*later_pages)[number - 1]; }
  /// A page has its programs, and then their owners.
  BitWord* program(std::size_t index) const {
    return reinterpret_cast<BitWord*>(page(index / kFullPage)) + index % kFullPage * words;
  }
  Owner* owner(std::size_t index) const {
    return reinterpret_cast<Owner*>(page(index / kFullPage) + capacity * words * sizeof(BitWord)) + index % kFullPage;
  }
  std::size_t lines_of_a_page() const { return Pool::lines_for(capacity * (words * sizeof(BitWord) + sizeof(Owner))); }

  BitShape shape;
  std::uint32_t size = 0;
  std::uint8_t words = 0, capacity = 0;  ///< Of each program, and of each page.
  Bitmap guard = 0;
  char* first_page = nullptr;
  std::unique_ptr<std::vector<char*>> later_pages;
};

/// Holds the filters that the other tables would be slow on, whatever their form. Each distinct test is worked out once
/// for a group of up to 512 events, as a bitmap, and a filter is a few short programs of ANDs and ORs over those. The
/// cost is a few nanoseconds for each group and each program whose guard some event has passed. Selective
/// arithmetic goes to ConstantTrees instead. BitScan does the matching. The Index owns it.
class BitTable {
 public:
  /// Leads to all that the table keeps for one filter. It is never zero.
  using Entry = Pool::Line;

  BitTable(Pool& pool, Catalog& catalog) : pool_(pool), catalog_(catalog), tests_(catalog) {}
  BitTable(const BitTable&) = delete;
  ~BitTable();

  struct Prepared {
    bool is_exact;    ///< The filter's check need test nothing.
    bool may_repeat;  ///< An event may pass several of its programs.
  };
  /// Each call must be followed by add(), which takes the link to the filter's check.
  Prepared prepare(const Filter& filter);
  Entry add(Link link);
  static Work work_to_add(const Filter& filter) { return 2000 + 4 * filter.footprint().work_to_check(0); }
  void remove(Entry entry);
  /// See Index::describe().
  std::string describe(const Filter& filter);
  /// Each reads what the one before it has fetched.
  void prefetch(Entry entry) const { prefetch_line(pool_[entry]); }
  void prefetch_places(Entry entry) const;
  void prefetch_leaf(Entry entry) const;

  /// Counts how many of these events pass each test, which makes later programs better. There may be kGroupSize.
  void learn(std::span<const std::string> events);
  void forget_shares() { tests_.forget_shares(); }

  std::size_t size() const { return filters_; }
  /// How many filters it has ever been given.
  std::size_t additions() const { return additions_; }
  std::size_t programs() const { return places_.size(); }
  const BitTests& tests() const { return tests_; }
  std::span<const BitShelf> shelves_of(Bitmap guard) const {
    return guard < shelves_.size() ? std::span(shelves_[guard]) : std::span<const BitShelf>();
  }
  const ConstantTrees& trees() const { return trees_; }
  ConstantTrees& trees() { return trees_; }
  /// Whether the trees have anything for the events of this bitmap.
  bool is_scope(Bitmap bitmap) const { return bitmap < points_in_scope_.size() && points_in_scope_[bitmap] > 0; }
  const Catalog& catalog() const { return catalog_; }
  /// Apart from what the pool has.
  std::size_t memory_bytes() const;

 private:
  /// Where a program lies.
  struct Place {
    BitShape shape;
    std::uint32_t index = 0;
    Bitmap guard = 0;
  };
  /// It is followed by the numbers of its places, of its tests, of the scope and the entry of each of its points in the
  /// trees, and of the attributes that those read.
  struct Header {
    std::uint16_t places, tests, points, attributes;

    std::size_t lines() const {
      return Pool::lines_for(sizeof(Header) + (places + tests + 2 * points + attributes) * sizeof(std::uint32_t));
    }
  };

  std::span<std::uint32_t> places_of(Entry entry) const;
  std::optional<ConstantTrees::Entry> first_point_of(Entry entry) const;
  std::vector<BitShelf>::iterator find_shelf(Bitmap guard, BitShape shape);
  std::uint32_t insert(const BitProgramWriter::Program& program, Link link);
  void erase(Place place);
  void resize_page(BitShelf& shelf, std::size_t capacity);
  void add_page(BitShelf& shelf);
  void free_last_page(BitShelf& shelf);

  Pool& pool_;
  Catalog& catalog_;
  BitTests tests_;
  Formula formula_{tests_};
  BitProgramWriter writer_;
  std::vector<std::vector<BitShelf>> shelves_;  ///< By guard, in the order of their shapes.
  Slots<Place> places_;
  ConstantTrees trees_;
  std::vector<std::uint32_t> points_in_scope_;
  std::vector<AttributeId> attributes_;
  std::size_t filters_ = 0, additions_ = 0, shelf_count_ = 0;
};

}  // namespace weir::match
