#pragma once

#include <span>
#include <vector>

#include "matching/index/bit_table.h"
#include "matching/index/check_writer.h"
#include "matching/index/filter_reader.h"
#include "matching/index/matches.h"
#include "matching/index/plan.h"
#include "matching/index/tree_writer.h"

namespace weir::match {

/// Stores a handle's filter as the plan says, in rows or in the bit table and in a check, and removes them again. The
/// Index owns it.
class Placer {
 public:
  static constexpr std::uint32_t kNoHandle = UINT32_MAX;

  Placer(Pool& pool, Catalog& catalog, Records& records, BitTable& bits, const Kernels& kernels)
      : pool_(pool), catalog_(catalog), records_(records), bits_(bits), kernels_(kernels) {}

  Plan& plan() { return *plan_; }
  /// Filters stay where they are until they are replaced.
  void adopt(std::unique_ptr<Plan> plan);
  /// After this no filter of the bit table is as planned until it has been stored again.
  void outdate_programs() { ++bit_edition_; }
  /// The first is quick, and is false for many filters of which the second is true.
  bool is_surely_as_planned(std::uint32_t handle) const;
  bool is_as_planned(std::uint32_t handle);

  /// See Index::describe().
  std::string describe(const Filter& filter);

  void prefetch(std::span<const std::uint32_t> handles, Intent intent = {});
  /// The rows of `similar` are likely to be much like the new ones, so its leaves are tried first.
  void place(std::uint32_t handle, Filter filter, std::uint32_t similar = kNoHandle);
  void replace(std::uint32_t handle, Filter filter);
  /// Also releases the handle.
  void remove(std::uint32_t handle, Sparse sparse);

 private:
  /// A row on its way into a table.
  struct Placing {
    Table* table;
    std::uint64_t key;
    Row row;
    Digest digest;
    Box box;
  };
  /// The rows of one term, or of several that have been merged.
  struct Listed {
    const Table* table;
    std::array<const Condition*, kMaxCuts> taken;  ///< By cut.
    Tested tested;
    std::size_t first, end;  ///< In `placings_`.
    Digest digest;
  };

  /// These are about the filter that has been read.
  bool belongs_in_bits();
  void place_in_bits(std::uint32_t handle);
  void place_in_rows(std::uint32_t handle, std::uint32_t similar);

  bool has_outdated_programs(const Record& record) const;

  Table& table_for(Conditions term);
  void list_rows(Conditions term);
  /// Leaves out the bands that the table is cut by, whose tests differ from cell to cell.
  Digest digest_of(Table& table, Conditions term);
  void note_usage(Table& table, Conditions term);
  bool merge(Listed& earlier, const Listed& added);
  void retest(Listed& listed, std::size_t index, std::optional<Test> test);
  Table& with_room_for(Table& table, Conditions term, const Condition& tested);
  /// Replaces the rows from `first` on by a copy for each of the condition's keys or cells.
  void multiply(std::size_t first, const Cut& cut, const Condition& taken, const Tested& tested);
  bool may_repeat() const;
  /// Spares the check the sets that keys and tests decide. Returns whether keys and boxes decide everything.
  bool note_what_rows_decide();
  void note_common_key();
  void insert(const Placing& placing, Owner owner, std::uint32_t target, std::uint32_t similar);
  void read_filter(const Filter& filter);
  void forget_filter();
  void erase(Owner owner, Sparse sparse);
  void prefetch_rows(std::span<const Location> locations, Intent intent) const;

  Pool& pool_;
  Catalog& catalog_;
  Records& records_;
  BitTable& bits_;
  const Kernels& kernels_;
  std::unique_ptr<Plan> plan_ = std::make_unique<Plan>(catalog_);
  std::uint32_t plan_number_ = 0;
  std::uint8_t bit_edition_ = 0;
  FilterReader reader_{catalog_};
  CheckWriter checks_{pool_, catalog_};

  // These last while one filter is placed.
  Holder<Axis> unplanned_axes_{catalog_};
  Holder<Table> unplanned_tables_{catalog_};
  std::vector<Placing> placings_;
  std::vector<Listed> listed_;
  std::vector<Location> prefetched_;
};

}  // namespace weir::match
