// A record is the id, then zero for a removal or one more than the selector's length, and then the selector.

#include "session/selectors.h"

namespace weir {
namespace {

/// A block is made with room for a third more than it holds, and kept while it has room for an eighth. A change so pays
/// for moving a few records, and a session whose filters only change stays where it is.
constexpr std::size_t kSpareShare = 3, kLeastSpareShare = 8;

struct Record {
  wire::SubscriptionId id;
  Bytes whole;
  std::optional<Bytes> selector;

  static Record read(Reader& in) {
    const char* start = in.rest().data();
    Record record{unzigzag(in.varint())};
    if (const std::uint64_t length = in.varint()) record.selector = in.bytes(length - 1);
    record.whole = Bytes(start, in.rest().data() - start);
    return record;
  }
};

/// The last word on each subscription, by ascending id.
std::vector<Record> latest_of(Bytes records) {
  std::vector<Record> all;
  all.reserve(records.size() / 32);
  for (Reader in(records); !in.empty();) all.push_back(Record::read(in));
  std::ranges::sort(all, [](const Record& a, const Record& b) {
    return a.id != b.id ? a.id < b.id : a.whole.data() > b.whole.data();
  });
  all.erase(std::unique(all.begin(), all.end(), [](const Record& a, const Record& b) { return a.id == b.id; }),
            all.end());
  return all;
}

}  // namespace

Selectors::Iterator& Selectors::Iterator::operator++() {
  if ((is_done_ = rest_.empty())) return *this;
  const Record record = Record::read(rest_);
  item_ = {record.id, *record.selector};
  return *this;
}

void Selectors::append(wire::SubscriptionId id, std::optional<Bytes> selector) {
  const Bytes text = selector.value_or(Bytes{});
  const std::size_t most = 2 * kMaxVarintBytes + text.size();
  if (block_.capacity - block_.used < most) rewrite(most);
  char* to = store_varint(store_varint(block_.bytes.get() + block_.used, zigzag(id)), selector ? text.size() + 1 : 0);
  block_.used = std::copy(text.begin(), text.end(), to) - block_.bytes.get();
}

std::optional<Bytes> Selectors::find(wire::SubscriptionId id) const {
  for (const Item& item : *this)
    if (item.id == id) return item.selector;
  return std::nullopt;
}

const Selectors::Block& Selectors::tidy() const {
  if (block_.sorted < block_.used) rewrite(0);
  return block_;
}

void Selectors::rewrite(std::size_t room) const {
  weir::prefetch(block_.bytes.get(), std::min<std::size_t>(block_.used, 16 << 10));
  const std::vector<Record> news = latest_of(block_.records().substr(block_.sorted));
  Buffer kept;
  kept.room(block_.used);
  block_.count = block_.text_bytes = 0;
  const auto keep = [&](const Record& record) {
    if (!record.selector) return;
    kept.append(record.whole);
    ++block_.count, block_.text_bytes += record.selector->size();
  };
  auto next = news.begin();
  for (Reader in(block_.records().substr(0, block_.sorted)); !in.empty();) {
    const Record old = Record::read(in);
    for (; next != news.end() && next->id < old.id; ++next) keep(*next);
    if (next == news.end() || next->id != old.id) keep(old);
  }
  std::for_each(next, news.end(), keep);

  const std::size_t size = block_.used = block_.sorted = kept.size();
  const std::size_t least = room ? size + size / kLeastSpareShare + room : size;
  if (block_.capacity < least || block_.capacity > 2 * least) {
    block_.capacity = size + size / kSpareShare + room;
    block_.bytes = std::make_unique_for_overwrite<char[]>(block_.capacity);
  }
  std::ranges::copy(kept.view(), block_.bytes.get());
}

}  // namespace weir
