#include "matching/index/bitmaps.h"

#include <algorithm>
#include <cmath>

#include "base/same_bytes.h"

namespace weir::match {
namespace {

using Kind = BitColumn::Kind;

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

/// The bytes of a text that a pattern's start or end compares, which are those at the places that the mask leaves open.
/// It steps over characters just as like() does. A suffix's places count from the end, and its bytes come reversed.
std::optional<Bytes> unmasked(Bytes text, BitColumn::View view, char* room) {
  const bool is_prefix = view.facet == Facet::prefix;
  const auto at = [&](std::size_t read) { return text[is_prefix ? read : text.size() - 1 - read]; };
  std::size_t read = 0, kept = 0;
  for (std::size_t place = 0; place < view.length; ++place) {
    if (read == text.size()) return std::nullopt;
    const char byte = at(read++);
    if (view.mask >> place & 1)
      while (read < text.size() && continues_character(at(is_prefix ? read : read - 1))) ++read;
    else
      room[kept++] = byte;
  }
  return Bytes(room, kept);
}

std::optional<Bytes> part_of(Bytes text, BitColumn::View view, char* room) {
  if (view.facet == Facet::text) return text;
  if (view.mask) return unmasked(text, view, room);
  if (text.size() < view.length) return std::nullopt;
  return text.substr(view.facet == Facet::prefix ? 0 : text.size() - view.length, view.length);
}

using OneWord [[gnu::vector_size(8)]] = std::uint64_t;
using TwoWords [[gnu::vector_size(16)]] = std::uint64_t;

template <std::size_t kWords>
struct [[gnu::may_alias]] Bits {
  using Vector = std::conditional_t<kWords == 1, OneWord, TwoWords>;
  static constexpr std::size_t kParts = (kWords + 1) / 2;

  void add(const Bits& other) {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kParts; ++i) parts[i] |= other.parts[i];
  }
  void complement_in(const Bits& all) {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kParts; ++i) parts[i] = all.parts[i] & ~parts[i];
  }
  bool has_any() const {
    Vector all{};
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kParts; ++i) all |= parts[i];
    return (all[0] | all[kWords > 1]) != 0;
  }

  Vector parts[kParts];
};

void for_width(std::size_t words, auto run) {
  if (words == 1) return run.template operator()<1>();
  if (words == 2) return run.template operator()<2>();
  if (words == 4) return run.template operator()<4>();
  run.template operator()<8>();
}

}  // namespace

void Bitmaps::fill(std::span<const EventReader> readers, std::size_t events) {
  events_ = events;
  words_ = std::bit_ceil((events + 63) / 64);
  lines_.resize(std::max(lines_.size(), tests_.limit() * words_ / std::size(Line().words) + 1));
  bits_ = reinterpret_cast<std::uint64_t*>(lines_.data());
  marks_.resize((tests_.limit() + 63) / 64);
  for (std::size_t first = 0; first < events; first += 64)
    of(kEveryEvent)[first / 64] = ~std::uint64_t{0} >> (64 - std::min<std::size_t>(events - first, 64));
  mark(kEveryEvent);

  with_edges_.clear();
  listed_from_ = nullptr;
  for (std::size_t first = 0; first < events; first += kGroupSize) {
    const Part part{readers[first / kGroupSize], first, std::min(events - first, kGroupSize)};
    for (const AttributeId attribute : part.reader.attributes())
      for (const auto& column : tests_.columns_of(attribute)) fill(*column, part);
  }
  std::ranges::sort(with_edges_);
  with_edges_.erase(std::unique(with_edges_.begin(), with_edges_.end()), with_edges_.end());
  for_width(words_, [&]<std::size_t kWords> { finish<kWords>(); });
}

template <std::size_t kWords>
void Bitmaps::finish() {
  Bits<kWords>* const bitmaps = reinterpret_cast<Bits<kWords>*>(bits_);
  // So far each edge has the events that lie between it and the next.
  for (const BitColumn* column : with_edges_) {
    auto edge = column->by_edge.rbegin();
    while (edge != column->by_edge.rend() && !is_marked(edge->bitmaps.first)) ++edge;
    for (Bits<kWords> above{}; edge != column->by_edge.rend(); ++edge) {
      above.add(bitmaps[edge->bitmaps.first]);
      bitmaps[edge->bitmaps.first] = above;
      mark(edge->bitmaps.first);
    }
  }
  for (const BitTests::Combination& combination : tests_.combinations()) {
    Bits<kWords> bits{};
    for (const Bitmap part : combination.parts) bits.add(bitmaps[part]);
    if (combination.base != kNoEvents) bits.complement_in(bitmaps[combination.base]);
    if (!bits.has_any()) continue;
    bitmaps[combination.bitmap] = bits;
    mark(combination.bitmap);
  }
}

void Bitmaps::clear() {
  for_width(words_, [&]<std::size_t kWords> {
    for_each_in_use([&](Bitmap bitmap) { reinterpret_cast<Bits<kWords>*>(bits_)[bitmap] = {}; });
  });
  std::ranges::fill(marks_, 0);
}

void Bitmaps::list_present(const BitColumn& column, Part part) {
  const AttributeId attribute = column.attribute->id;
  const Key* const keys = part.reader.keys(EventReader::source(attribute, column.view.facet));
  if (std::exchange(listed_from_, keys) != keys) {
    std::size_t listed = 0;
    for (std::size_t i = 0; i < part.count; ++i) {
      present_[listed] = i;
      keys_[listed] = keys[i];
      listed += keys[i] != kAbsentKey;
    }
    listed_ = listed;
  }
  if (column.view.facet != Facet::order) return;
  listed_from_ = nullptr;
  for (std::size_t i = 0; i < listed_; ++i)
    keys_[i] = number_key(text_order(part.reader.text(attribute, present_[i]), column.view.length));
}

void Bitmaps::fill_by_key(const BitColumn& column, Part part, auto key_of) {
  for (std::size_t i = 0, listed = listed_; i < listed; ++i)
    if (const auto found = column.by_key.find(key_of(i)); found != column.by_key.end())
      set(found->second.bitmaps, part.first + present_[i]);
}

void Bitmaps::fill(const BitColumn& column, Part part) {
  if (column.view.kind == Kind::bands) return;
  if (column.view.kind == Kind::present) return fill_presence(column, part);
  list_present(column, part);
  if (column.view.kind >= Kind::at_least) return fill_by_edges(column, part);
  if (column.pieces) return fill_by_pieces(column, part);
  if (column.view.has_texts()) return fill_by_text(column, part);
  if (column.view.kind == Kind::value) return fill_by_key(column, part, [&](std::size_t i) { return keys_[i]; });
  if (column.view.kind == Kind::integer)
    return fill_by_key(column, part, [&](std::size_t i) {
      return integer_key(part.reader.number(column.attribute->id, present_[i]));
    });
  fill_by_key(column, part, [&, cells_in_one = std::ldexp(1, -column.view.level)](std::size_t i) {
    return Key(BitColumn::cell_of(number_of(keys_[i]), cells_in_one));
  });
}

void Bitmaps::fill_presence(const BitColumn& column, Part part) {
  for (const Facet facet : {Facet::number, Facet::text, Facet::boolean}) {
    if (column.view.facet != facet && column.view.facet != Facet::presence) continue;
    const Key* const keys = part.reader.keys(EventReader::source(column.attribute->id, facet));
    for (const auto& [key, found] : column.by_key)
      for (std::size_t first = 0; first < part.count; first += 64) {
        std::uint64_t present = 0;
        for (std::size_t i = std::min(part.count, first + 64); i-- > first;)
          present = 2 * present + (keys[i] != kAbsentKey);
        of(found.bitmaps.first)[(part.first + first) / 64] |= present;
        if (present) mark(found.bitmaps.first);
      }
  }
}

void Bitmaps::fill_by_text(const BitColumn& column, Part part) {
  struct Likely {
    Bytes text;
    BitPair bitmaps;
    std::size_t event;
  };
  std::array<Likely, kGroupSize> likely;
  std::size_t count = 0;
  char room[64];
  const auto text_of = [&](std::size_t event) {
    return part_of(part.reader.text(column.attribute->id, event), column.view, room);
  };
  for (const std::size_t event : std::span(present_).first(listed_)) {
    const std::optional<Bytes> text = text_of(event);
    if (!text) continue;
    const bool is_long = text->size() > kMaxPlainKeyBytes;
    if (!is_long || column.hashed_keys > 0)
      if (const auto found = column.by_key.find(text_key(*text)); found != column.by_key.end())
        set(found->second.bitmaps, part.first + event);
    if (!is_long || column.by_long_text.empty()) continue;
    const auto found = column.by_long_text.find(keyed_hash(*text));
    if (found == column.by_long_text.end()) continue;
    likely[count++] = {found->first.bytes, found->second.bitmaps, event};
    prefetch_line(found->first.bytes.data());
    prefetch_line(of(found->second.bitmaps.first));
  }
  for (const auto& [known, bitmaps, event] : std::span(likely).first(count)) {
    const Bytes text = *text_of(event);
    if (same_bytes(text, known))
      set(bitmaps, part.first + event);
    else if (const auto found = column.by_long_text.find(LongText(text)); found != column.by_long_text.end())
      set(found->second.bitmaps, part.first + event);
  }
}

void Bitmaps::fill_by_pieces(const BitColumn& column, Part part) {
  std::array<Bytes, kGroupSize> texts;
  for (std::size_t i = 0; i < listed_; ++i) texts[i] = part.reader.text(column.attribute->id, present_[i]);
  column.pieces->find(std::span(texts).first(listed_), [this, &part](std::span<const PieceDictionary::Found> found) {
    for (const auto [id, text] : found) prefetch_line(of(std::bit_cast<BitPair>(id).first));
    for (const auto [id, text] : found) set(std::bit_cast<BitPair>(id), part.first + present_[text]);
  });
}

void Bitmaps::fill_by_edges(const BitColumn& column, Part part) {
  if (column.edges.size() == 0) return;
  with_edges_.push_back(&column);
  const std::size_t listed = listed_;
  const Key sign = Key{column.view.kind == Kind::at_most} << 63;
  std::array<double, kGroupSize> numbers;
  for (std::size_t i = 0; i < listed; ++i) numbers[i] = number_of(keys_[i] ^ sign);
  std::array<std::uint16_t, kGroupSize> passed;
  column.edges.place({numbers.data(), listed}, passed.data());

  // A branch on whether an event has passed any edge would often be mispredicted.
  std::uint64_t* const bits = bits_;
  const BitColumn::Found* const by_edge = column.by_edge.data();
  std::size_t most = 0;
  for (std::size_t i = 0, words = words_; i < listed; ++i) {
    const std::size_t event = part.first + present_[i], has_passed = passed[i] > 0;
    bits[by_edge[passed[i] - has_passed].bitmaps.first * words + event / 64] |= has_passed << event % 64;
    most = std::max<std::size_t>(most, passed[i]);
  }
  if (most > 0) mark(by_edge[most - 1].bitmaps.first);
}

}  // namespace weir::match
