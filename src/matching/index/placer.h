#pragma once

#include <span>
#include <vector>

#include "matching/index/check_writer.h"
#include "matching/index/filter_reader.h"
#include "matching/index/plan.h"
#include "matching/index/records.h"

namespace weir::match {

/// Stores a handle's filter as the plan says, in rows and a check, and removes them again. The Index owns it.
class Placer {
 public:
  Placer(Pool& pool, Catalog& catalog, Records& records) : pool_(pool), catalog_(catalog), records_(records) {}

  Plan& plan() { return *plan_; }
  /// Filters stay where they are until they are replaced.
  void adopt(std::unique_ptr<Plan> plan) {
    plan_ = std::move(plan);
    ++plan_number_;
  }
  bool is_as_planned(std::uint32_t handle) const { return records_[handle].plan == plan_number_; }

  void prefetch(std::span<const std::uint32_t> handles);
  void place(std::uint32_t handle, Filter filter);
  void replace(std::uint32_t handle, Filter filter);
  /// Also releases the handle.
  void remove(std::uint32_t handle);

 private:
  /// A row on its way into a table.
  struct Placing {
    Table* table;
    std::uint64_t hash;
    Row row;
  };
  /// For each of a row's tests, its condition or null.
  using Tested = std::array<const Condition*, Row::kTests>;

  void list_rows(Conditions term);
  Table& with_room_for(Table& table, Conditions term, const Condition& tested);
  /// Replaces the rows from `first` on by a copy for each of the condition's keys or cells.
  void multiply(std::size_t first, const Cut& cut, const Condition& taken, const Tested& tested);
  bool may_repeat() const;
  void erase_rows_and_check(Locations rows, Link check);
  void prefetch_rows(std::span<const Location> locations) const;

  Pool& pool_;
  Catalog& catalog_;
  Records& records_;
  std::unique_ptr<Plan> plan_ = std::make_unique<Plan>(catalog_);
  std::uint32_t plan_number_ = 0;
  FilterReader reader_{catalog_};
  CheckWriter checks_{pool_, catalog_};

  // These last while one filter is placed.
  Holder<Axis> unplanned_axes_{catalog_};
  Holder<Table> unplanned_tables_{catalog_};
  std::vector<Placing> placings_;
  std::vector<Location> prefetched_;
};

}  // namespace weir::match
