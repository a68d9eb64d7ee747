// A record is the id, then zero for a removal or one more than the selector's length, and then the selector.
// Snapshots store records, so that must not change.

#include "core/edge/sessions/selectors.h"

namespace weir {
namespace {

/// A block is allocated a third larger than what it holds, and is reused while an eighth is free. Each change therefore
/// pays for copying only a few records, and a session that only modifies its filters needs no new allocation.
constexpr std::size_t kSpareShare = 3, kLeastSpareShare = 8;
/// A block that is full and holds more is split.
constexpr std::size_t kLargeBlockBytes = 1 << 20;
/// Removals are too short to fill a block, so it is also rewritten once they undo an eighth of its records. There must
/// be enough of them to pay for the copying.
constexpr std::size_t kRemovedShare = 8, kFewestRemovals = 16;

struct SelectorRecord {
  wire::SubscriptionId id;
  Bytes whole;
  std::optional<Bytes> selector;

  static SelectorRecord read(Reader& in) {
    const char* start = in.rest().data();
    SelectorRecord record{unzigzag(in.varint())};
    if (const std::uint64_t length = in.varint()) record.selector = in.bytes(length - 1);
    record.whole = Bytes(start, in.rest().data() - start);
    return record;
  }
};

/// Returns the latest record for each subscription, by ascending id.
std::vector<SelectorRecord> latest_of(Bytes records) {
  std::vector<SelectorRecord> all;
  all.reserve(records.size() / 32);
  for (Reader in(records); !in.empty();) all.push_back(SelectorRecord::read(in));
  std::ranges::sort(all, [](const SelectorRecord& a, const SelectorRecord& b) {
    return a.id != b.id ? a.id < b.id : a.whole.data() > b.whole.data();
  });
  all.erase(std::unique(all.begin(), all.end(),
                        [](const SelectorRecord& a, const SelectorRecord& b) { return a.id == b.id; }),
            all.end());
  return all;
}

}  // namespace

Selectors::Iterator& Selectors::Iterator::operator++() {
  for (; rest_.empty() && !later_.empty(); later_ = later_.subspan(1)) rest_ = Reader(later_.front().records());
  is_done_ = rest_.empty();
  if (is_done_) return *this;
  const SelectorRecord record = SelectorRecord::read(rest_);
  item_ = {record.id, *record.selector};
  return *this;
}

void Selectors::append(wire::SubscriptionId id, std::optional<Bytes> selector) {
  const Bytes text = selector.value_or(Bytes{});
  const std::size_t most = 2 * kMaxVarintBytes + text.size();
  Block* block = &block_for(id);
  if (block->capacity - block->used < most ||
      block->removals >= std::max(kFewestRemovals, block->count / kRemovedShare)) {
    block->rewrite(most);
    if (block->used > kLargeBlockBytes && block->count > 1) {
      split(*block);
      block = &block_for(id);
      block->rewrite(most);
    }
  }
  char* to = store_varint(store_varint(block->bytes.get() + block->used, zigzag(id)), selector ? text.size() + 1 : 0);
  block->used = std::copy(text.begin(), text.end(), to) - block->bytes.get();
  if (!selector) ++block->removals;
}

Selectors::Block& Selectors::block_for(wire::SubscriptionId id) {
  if (blocks_.size() == 1) return blocks_.front();
  return *std::prev(std::ranges::upper_bound(blocks_, id, {}, &Block::first_id));
}

void Selectors::split(Block& block) {
  Reader in(block.records());
  SelectorRecord::read(in);
  for (std::size_t left = block.count - 1; left > 1 && in.rest().size() > block.used / 2; --left)
    SelectorRecord::read(in);
  const Bytes moving = in.rest();

  Block upper{.bytes = std::make_unique_for_overwrite<char[]>(moving.size()), .first_id = SelectorRecord::read(in).id};
  upper.used = upper.capacity = upper.sorted = moving.size();
  store_bytes(upper.bytes.get(), moving);
  block.used = block.sorted = block.used - moving.size();
  // Rewriting sets each block's `count`.
  block.rewrite(0);
  upper.rewrite(0);
  blocks_.insert(blocks_.begin() + (&block - blocks_.data()) + 1, std::move(upper));
}

Selectors::Iterator Selectors::after(std::size_t count) const {
  std::span<const Block> blocks = compact();
  for (; !blocks.empty() && blocks.front().count <= count; blocks = blocks.subspan(1)) count -= blocks.front().count;
  Iterator next(blocks);
  for (; count > 0 && next != end(); --count) ++next;
  return next;
}

std::optional<wire::SubscriptionId> Selectors::visit_from(wire::SubscriptionId first,
                                                          const std::function<bool(const Item&)>& visit) const {
  auto block = std::prev(std::ranges::upper_bound(blocks_, first, {}, &Block::first_id));
  for (; block != blocks_.end(); ++block) {
    if (block->sorted < block->used) block->rewrite(0);
    for (Iterator next({&*block, 1}); next != end(); ++next)
      if (next->id >= first && !visit(*next)) return next->id;
  }
  return std::nullopt;
}

Selectors::Run Selectors::run_from(wire::SubscriptionId first, std::size_t bytes) const {
  const auto next_block = std::ranges::upper_bound(blocks_, first, {}, &Block::first_id);
  Block& block = *std::prev(next_block);
  if (block.sorted < block.used) block.rewrite(0);
  Run run{block.records(), next_block == blocks_.end() ? std::nullopt : std::optional(next_block->first_id)};
  if (first == block.first_id && block.used <= bytes) return run;
  std::size_t length = 0;
  for (Reader in(block.records()); !in.empty();) {
    const SelectorRecord record = SelectorRecord::read(in);
    if (length >= bytes) return {run.records.substr(0, length), record.id};
    if (record.id < first)
      run.records = in.rest();
    else
      length += record.whole.size();
  }
  return run;
}

std::optional<std::size_t> Selectors::count_run(Bytes records) {
  std::size_t count = 0;
  wire::SubscriptionId last = 0;
  for (Reader in(records); !in.empty(); ++count) {
    const SelectorRecord record = SelectorRecord::read(in);
    if (!in.ok() || !record.selector || (count > 0 && record.id <= last)) return std::nullopt;
    last = record.id;
  }
  return count;
}

bool Selectors::put_run(Bytes records) {
  const std::optional<std::size_t> count = count_run(records);
  if (!count) return false;
  Block& block = blocks_.front();
  if (blocks_.size() > 1 || block.used > 0) {
    for (Iterator next(records); next != end(); ++next) put(next->id, next->selector);
    return true;
  }
  block.count = *count;
  block.used = block.sorted = records.size();
  block.capacity = records.size() + records.size() / kSpareShare;
  block.bytes = std::make_unique_for_overwrite<char[]>(block.capacity);
  store_bytes(block.bytes.get(), records);
  return true;
}

std::size_t Selectors::size() const {
  std::size_t count = 0;
  for (const Block& block : compact()) count += block.count;
  return count;
}

bool Selectors::empty() const {
  for (const Block& block : blocks_)
    if (block.count > block.removals) return false;
  return size() == 0;
}

std::size_t Selectors::bytes_held() const {
  std::size_t bytes = blocks_.capacity() * sizeof(Block);
  for (const Block& block : blocks_) bytes += block.capacity;
  return bytes;
}

std::optional<Bytes> Selectors::find(wire::SubscriptionId id) const {
  for (const Item& item : *this)
    if (item.id == id) return item.selector;
  return std::nullopt;
}

std::span<const Selectors::Block> Selectors::compact() const {
  for (Block& block : blocks_)
    if (block.sorted < block.used) block.rewrite(0);
  const auto is_empty = [](const Block& block) { return block.used == 0; };
  blocks_.erase(std::remove_if(blocks_.begin() + 1, blocks_.end(), is_empty), blocks_.end());
  return {blocks_.data(), blocks_.size()};
}

void Selectors::Block::rewrite(std::size_t room) {
  weir::prefetch(bytes.get(), std::min<std::size_t>(used, 16 << 10));
  const std::vector<SelectorRecord> appended = latest_of(records().substr(sorted));
  Buffer kept;
  kept.room(used);
  count = removals = 0;
  const auto keep = [&](const SelectorRecord& record) {
    if (!record.selector) return;
    kept.append(record.whole);
    ++count;
  };
  auto next = appended.begin();
  for (Reader in(records().substr(0, sorted)); !in.empty();) {
    const SelectorRecord old = SelectorRecord::read(in);
    for (; next != appended.end() && next->id < old.id; ++next) keep(*next);
    if (next == appended.end() || next->id != old.id) keep(old);
  }
  std::for_each(next, appended.end(), keep);

  const std::size_t size = kept.size();
  used = sorted = size;
  const std::size_t least = room ? size + size / kLeastSpareShare + room : size;
  if (capacity < least || capacity > size + size / 2 + 2 * room) {
    capacity = size + size / kSpareShare + room;
    bytes = std::make_unique_for_overwrite<char[]>(capacity);
  }
  store_bytes(bytes.get(), kept.view());
}

}  // namespace weir
