#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "matching/pieces/sieve.h"

namespace weir::match {

/// Finds which of many known *pieces* occur in a text, in time that does not grow with their number. An automaton would
/// do that too, but would have to be built again after each change. Here a change is one entry in a hash table.
///
/// A piece's *stem* is its first six bytes, or fewer if it is short. At each place in the text, a Sieve says
/// whether a stem may begin there. The stem's entry then says how long its pieces are, and each length is looked up.
///
/// Any number of threads may call find() at once, while nobody changes it.
class PieceDictionary {
 public:
  static constexpr std::size_t kMaxPieceBytes = 64;
  static constexpr std::uint32_t kNoId = UINT32_MAX;

  struct Found {
    std::uint32_t id, text;
  };

  PieceDictionary();
  PieceDictionary(PieceDictionary&&) noexcept;
  PieceDictionary& operator=(PieceDictionary&&) noexcept;
  ~PieceDictionary();

  /// The piece must be new, and have from one to kMaxPieceBytes bytes. `id` is any number of the caller's but kNoId.
  void add(Bytes piece, std::uint32_t id);
  void remove(Bytes piece);
  /// The longest start of the piece that should be added in its place. Each length that a stem has is one more lookup
  /// wherever the stem occurs, which may be at every byte, so a stem gets only so many.
  Bytes cut_to_fit(Bytes piece) const;

  /// Calls report() with the pieces that are in the texts, a few hundred at a time, and once for each place at which
  /// one is. Give it many texts at once, so that their cache misses overlap.
  void find(std::span<const Bytes> texts, const std::function<void(std::span<const Found>)>& report) const;

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const { return sizeof(*this) + bytes_of_shards_ + sieve_.memory_bytes(); }

 private:
  /// The text is read once for each of these that is in use. More would mean more passes, and fewer would mean that
  /// short stems stand for long pieces, and are found nearly everywhere.
  static constexpr std::array<std::size_t, 5> kStemBytes{1, 2, 3, 4, 6};
  /// Stems and pieces are divided among this many by their hashes, so that no table takes long to grow.
  static constexpr std::size_t kShards = Sieve::kShards;

  struct Shard;
  class Search;

  static std::size_t kind_of(Bytes piece);
  /// Calls change(shard), and then brings the count of bytes up to date.
  void update(std::size_t number, auto change);
  /// Calls visit(table, key) with the table in which the piece belongs.
  void update_table_of(Bytes piece, auto visit);

  Sieve sieve_;                                         ///< Of the stems.
  std::array<std::unique_ptr<Shard>, kShards> shards_;  ///< Null if empty.
  std::array<std::size_t, kStemBytes.size()> pieces_by_kind_{};
  std::size_t size_ = 0, over_32_bytes_ = 0, bytes_of_shards_ = 0;
};

}  // namespace weir::match
