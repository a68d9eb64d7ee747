#include "matching/pieces/dictionary.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/keyed_hash.h"
#include "base/probed_map.h"

namespace weir::match {
namespace {

using keyed_hash_detail::fold, keyed_hash_detail::secret;

/// Stems of different lengths differ.
Sieve::Hash stem_at(const char* text, std::size_t bytes) {
  return Sieve::hash_of((load<std::uint64_t>(text) & ((1ull << 8 * bytes) - 1)) | std::uint64_t{bytes} << 56);
}

/// A piece, padded with zeros and ending in its length, so that it is hashed and compared without a branch.
template <std::size_t kWords>
struct Padded {
  static constexpr std::size_t kBytes = kWords * sizeof(std::uint64_t);

  Padded() = default;
  /// It reads kBytes, whatever the length.
  Padded(const char* text, std::size_t length) {
    static constexpr auto kOnesThenZeros = [] {
      std::array<char, 2 * kBytes> bytes{};
      std::fill_n(bytes.begin(), kBytes, '\xff');
      return bytes;
    }();
#pragma GCC unroll 9
    for (std::size_t word = 0; word < kWords; ++word)
      words[word] =
          load<std::uint64_t>(text + 8 * word) & load<std::uint64_t>(&kOnesThenZeros[kBytes - length + 8 * word]);
    words.back() |= std::uint64_t{length} << 56;
  }

  std::uint64_t hash() const {
    std::uint64_t sum = words.back();
#pragma GCC unroll 4
    for (std::size_t word = 0; word + 1 < kWords; word += 2)
      sum += fold(words[word] ^ secret[8 + word], words[word + 1] ^ secret[9 + word]);
    return fold(sum ^ secret[2], secret[3] | 1);
  }
  bool operator==(const Padded& other) const {
    std::uint64_t differences = 0;
#pragma GCC unroll 9
    for (std::size_t word = 0; word < kWords; ++word) differences |= words[word] ^ other.words[word];
    return differences == 0;
  }

  std::array<std::uint64_t, kWords> words;
};
using ShortPiece = Padded<3>;
using LongPiece = Padded<9>;
static_assert(PieceDictionary::kMaxPieceBytes < LongPiece::kBytes);

/// A copy that can be read beyond its end.
using PieceWithRoom = std::array<char, LongPiece::kBytes>;
PieceWithRoom with_room(Bytes piece) {
  PieceWithRoom copy{};
  std::ranges::copy(piece, copy.begin());
  return copy;
}

/// A hash table takes the lowest bits.
std::size_t shard_bits(std::uint64_t hash) { return hash >> 58; }

/// Lengths that differ by 32 share a bit.
std::uint32_t bit_of_length(std::size_t length) { return 1u << (length - 1) % 32; }

template <class Table>
std::size_t bytes_of(const Table& table) {
  return table.capacity() * sizeof(typename Table::Slot);
}

}  // namespace

struct PieceDictionary::Shard {
  auto& table_for(const ShortPiece&) { return short_pieces; }
  auto& table_for(const LongPiece&) { return long_pieces; }
  std::size_t memory_bytes() const {
    return sizeof(Shard) + bytes_of(stems) + bytes_of(short_pieces) + bytes_of(long_pieces);
  }

  ProbedMap<Sieve::Hash, Sieve::Rehash, 0> stems;  ///< With a bit for each length that its pieces have, or have had.
  ProbedMap<ShortPiece, KeyedHash, kNoId> short_pieces;
  ProbedMap<LongPiece, KeyedHash, kNoId> long_pieces;
};

PieceDictionary::PieceDictionary() = default;
PieceDictionary::PieceDictionary(PieceDictionary&&) noexcept = default;
PieceDictionary& PieceDictionary::operator=(PieceDictionary&&) noexcept = default;
PieceDictionary::~PieceDictionary() = default;

std::size_t PieceDictionary::kind_of(Bytes piece) {
  WEIR_CHECK(!piece.empty() && piece.size() <= kMaxPieceBytes);
  return std::ranges::upper_bound(kStemBytes, piece.size()) - kStemBytes.begin() - 1;
}

void PieceDictionary::update(std::size_t number, auto change) {
  std::unique_ptr<Shard>& shard = shards_[number];
  if (shard)
    bytes_of_shards_ -= shard->memory_bytes();
  else
    shard = std::make_unique<Shard>();
  change(*shard);
  if (shard->stems.empty() && shard->short_pieces.empty() && shard->long_pieces.empty())
    shard.reset();
  else
    bytes_of_shards_ += shard->memory_bytes();
}

void PieceDictionary::update_table_of(Bytes piece, auto visit) {
  const auto update_with = [&](const auto& key) {
    update(shard_bits(key.hash()), [&](Shard& shard) { visit(shard.table_for(key), key); });
  };
  const PieceWithRoom copy = with_room(piece);
  if (piece.size() < ShortPiece::kBytes)
    update_with(ShortPiece(copy.data(), piece.size()));
  else
    update_with(LongPiece(copy.data(), piece.size()));
}

void PieceDictionary::add(Bytes piece, std::uint32_t id) {
  const std::size_t kind = kind_of(piece);
  ++pieces_by_kind_[kind];
  ++size_;
  over_32_bytes_ += piece.size() > 32;
  update_table_of(piece, [&](auto& table, const auto& key) {
    WEIR_CHECK(table.get(key) == kNoId && id != kNoId);
    table.set(key, id);
  });
  const Sieve::Hash stem = stem_at(with_room(piece).data(), kStemBytes[kind]);
  sieve_.add(stem);
  update(Sieve::shard_of(stem), [&](Shard& shard) {
    shard.stems.update(stem, [&](std::uint32_t lengths) { return lengths | bit_of_length(piece.size()); });
  });
}

void PieceDictionary::remove(Bytes piece) {
  const std::size_t kind = kind_of(piece);
  --pieces_by_kind_[kind];
  --size_;
  over_32_bytes_ -= piece.size() > 32;
  update_table_of(piece, [&](auto& table, const auto& key) {
    WEIR_CHECK(table.get(key) != kNoId);
    table.set(key, kNoId);
  });
  const Sieve::Hash stem = stem_at(with_room(piece).data(), kStemBytes[kind]);
  if (sieve_.remove(stem)) update(Sieve::shard_of(stem), [&](Shard& shard) { shard.stems.set(stem, 0); });
}

Bytes PieceDictionary::cut_to_fit(Bytes piece) const {
  constexpr int kMostLengthsOfAStem = 8;
  piece = piece.substr(0, kMaxPieceBytes);
  if (piece.size() <= kStemBytes.back()) return piece;
  const Sieve::Hash stem = stem_at(with_room(piece).data(), kStemBytes.back());
  const Shard* const shard = shards_[Sieve::shard_of(stem)].get();
  const std::uint32_t lengths = shard ? shard->stems.get(stem) : 0;
  if (std::popcount(lengths) < kMostLengthsOfAStem) return piece;
  while (piece.size() > kStemBytes.back() && !(lengths & bit_of_length(piece.size()))) piece.remove_suffix(1);
  return piece;
}

/// Copies texts end to end, so that each stage is one long loop. Each stage prefetches for the next.
class PieceDictionary::Search {
 public:
  Search(const PieceDictionary& dictionary, const std::function<void(std::span<const Found>)>& report)
      : dictionary_(dictionary), report_(report) {}

  /// A text that does not fit is searched in stretches. The copy of each goes on for as long as a piece may.
  void add(Bytes text, std::uint32_t number) {
    while (!text.empty()) {
      const std::size_t places = std::min(text.size(), kPlaces - size_);
      store_bytes(&bytes_[size_], text.substr(0, places + kMaxPieceBytes));
      std::memset(&stretch_at_[size_], int(stretch_count_), places);
      stretches_[stretch_count_++] = {size_ + text.size(), number};
      size_ += places;
      text.remove_prefix(places);
      if (size_ == kPlaces || stretch_count_ == stretches_.size()) run();
    }
  }

  void run() {
    for (std::size_t kind = 0; kind < kStemBytes.size(); ++kind)
      if (dictionary_.pieces_by_kind_[kind] > 0) search(kStemBytes[kind]);
    look_up_pieces();
    size_ = stretch_count_ = 0;
  }

 private:
  static constexpr std::size_t kPlaces = 2048, kPiecesAtOnce = 256;

  struct Stretch {
    std::size_t end;  ///< Of its whole text.
    std::uint32_t text;
  };
  struct Sought {
    ShortPiece piece;
    const Shard* shard;
    std::uint32_t text;
  };

  [[gnu::flatten]] void search(std::size_t stem_bytes) {
    std::array<std::uint16_t, kPlaces + 1> passing;
    std::size_t count = 0;
    const Sieve::View sieve = dictionary_.sieve_.view();
#pragma GCC unroll 4
    for (std::size_t at = 0; at < size_; ++at) {
      passing[count] = at;
      count += sieve.may_have(stem_at(&bytes_[at], stem_bytes));
    }
    const auto for_each_stem = [&](auto visit) {
      for (std::size_t i = 0; i < count; ++i) {
        const Sieve::Hash stem = stem_at(&bytes_[passing[i]], stem_bytes);
        if (const Shard* shard = dictionary_.shards_[Sieve::shard_of(stem)].get()) visit(passing[i], *shard, stem);
      }
    };
    for_each_stem([](std::size_t, const Shard& shard, Sieve::Hash stem) { shard.stems.prefetch_to_read(stem); });
    // Stems of two kinds may have the same hash, and each must take only its own lengths.
    const auto next_kind = std::ranges::upper_bound(kStemBytes, stem_bytes);
    const std::size_t most_bytes = next_kind != kStemBytes.end()    ? *next_kind - 1
                                   : dictionary_.over_32_bytes_ > 0 ? 64
                                                                    : 32;
    for_each_stem([&](std::size_t at, const Shard& shard, Sieve::Hash stem) {
      const auto [end, text] = stretches_[stretch_at_[at]];
      std::uint64_t lengths = shard.stems.get(stem);
      lengths = (lengths << 32 | lengths) & UINT64_MAX >> (64 - std::min(end - at, most_bytes));
      for (lengths &= UINT64_MAX << (stem_bytes - 1); lengths; lengths &= lengths - 1)
        seek(&bytes_[at], std::countr_zero(lengths) + 1, text);
    });
  }

  void seek(const char* piece, std::size_t length, std::uint32_t text) {
    if (sought_count_ + found_count_ == kPiecesAtOnce) look_up_pieces();
    if (length < ShortPiece::kBytes) {
      const ShortPiece key(piece, length);
      const Shard* const shard = dictionary_.shards_[shard_bits(key.hash())].get();
      if (!shard) return;
      shard->short_pieces.prefetch_to_read(key);
      sought_[sought_count_++] = {key, shard, text};
    } else {
      const LongPiece key(piece, length);
      if (const Shard* shard = dictionary_.shards_[shard_bits(key.hash())].get())
        note(shard->long_pieces.get(key), text);
    }
  }

  [[gnu::noinline, gnu::flatten]] void look_up_pieces() {
    for (const auto& [piece, shard, text] : std::span(sought_).first(sought_count_))
      note(shard->short_pieces.get(piece), text);
    report_(std::span(found_).first(found_count_));
    sought_count_ = found_count_ = 0;
  }

  void note(std::uint32_t id, std::uint32_t text) {
    found_[found_count_] = {id, text};
    found_count_ += id != kNoId;
  }

  const PieceDictionary& dictionary_;
  const std::function<void(std::span<const Found>)>& report_;
  std::size_t size_ = 0, stretch_count_ = 0, sought_count_ = 0, found_count_ = 0;
  std::array<char, kPlaces + LongPiece::kBytes> bytes_{};
  std::array<std::uint8_t, kPlaces> stretch_at_;
  std::array<Stretch, 256> stretches_;
  std::array<Sought, kPiecesAtOnce> sought_;
  std::array<Found, kPiecesAtOnce> found_;
};

void PieceDictionary::find(std::span<const Bytes> texts,
                           const std::function<void(std::span<const Found>)>& report) const {
  Search search(*this, report);
  for (std::uint32_t number = 0; number < texts.size(); ++number) search.add(texts[number], number);
  search.run();
}

}  // namespace weir::match
