#include "core/edge/delivery/use_counts.h"

#include <utility>

#include "base/check.h"

namespace weir {
namespace {
constexpr std::size_t kFewestSlots = 8;
}

std::uint32_t UseCounts::of(std::uint64_t hash) const {
  const Shard& shard = shards_[hash >> kShardShift];
  return shard.slots.empty() ? 0 : shard.slots[shard.find(hash)].uses;
}

std::uint32_t UseCounts::add(std::uint64_t hash) {
  Shard& shard = shards_[hash >> kShardShift];
  if (3 * shard.occupied >= 2 * shard.slots.size()) shard.resize(std::max(kFewestSlots, 2 * shard.slots.size()));
  Slot& slot = shard.slots[shard.find(hash)];
  shard.occupied += slot.uses == 0;
  slot.hash = hash;
  return ++slot.uses;
}

std::uint32_t UseCounts::remove(std::uint64_t hash) {
  Shard& shard = shards_[hash >> kShardShift];
  WEIR_CHECK(shard.occupied > 0);
  const std::size_t index = shard.find(hash);
  std::uint32_t& uses = shard.slots[index].uses;
  WEIR_CHECK(uses > 0);
  if (--uses > 0) return uses;
  shard.vacate(index);
  if (shard.slots.size() > kFewestSlots && shard.occupied < shard.slots.size() / 8)
    shard.resize(shard.slots.size() / 2);
  return 0;
}

std::size_t UseCounts::Shard::find(std::uint64_t hash) const {
  const std::size_t mask = slots.size() - 1;
  std::size_t index = hash & mask;
  while (slots[index].uses != 0 && slots[index].hash != hash) index = (index + 1) & mask;
  return index;
}

/// Later slots of the same run move into the hole, unless that would put one before its own home.
void UseCounts::Shard::vacate(std::size_t hole) {
  const std::size_t mask = slots.size() - 1;
  for (std::size_t next = (hole + 1) & mask; slots[next].uses != 0; next = (next + 1) & mask) {
    if (((next - slots[next].hash) & mask) < ((next - hole) & mask)) continue;
    slots[hole] = slots[next];
    hole = next;
  }
  slots[hole] = {};
  --occupied;
}

void UseCounts::Shard::resize(std::size_t size) {
  for (const Slot& slot : std::exchange(slots, std::vector<Slot>(size)))
    if (slot.uses != 0) slots[find(slot.hash)] = slot;
}

}  // namespace weir
