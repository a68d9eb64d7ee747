#include "matching/pieces/sieve.h"

#include <algorithm>

namespace weir::match {

void Sieve::add(Hash hash) {
  if (count(hash, 1) > 1) return;
  ++size_;
  resize();
  mark(hash);
}

bool Sieve::remove(Hash hash) {
  if (count(hash, -1) > 0) return false;
  --size_;
  resize();
  return true;
}

void Sieve::mark(Hash hash) {
  words_[std::uint64_t{hash} * words_.size() >> 32] |= 1ull << hash % 64 | 1ull << hash / 64 % 64;
}

// A shard's words are written again once they stand for too many other hashes.
std::uint32_t Sieve::count(Hash hash, int change) {
  std::unique_ptr<Shard>& shard = shards_[shard_of(hash)];
  if (shard)
    bytes_of_shards_ -= shard->memory_bytes();
  else
    shard = std::make_unique<Shard>();
  const std::uint32_t count = shard->counts.update(hash, [&](std::uint32_t before) { return before + change; });
  shard->surplus += count == 0;
  if (const std::size_t words = words_.size() / kShards; shard->surplus >= words || shard->counts.empty()) {
    shard->surplus = 0;
    std::fill_n(words_.begin() + shard_of(hash) * words, words, 0);
    for (const auto& slot : shard->counts) mark(slot.key);
  }
  if (shard->counts.empty())
    shard.reset();
  else
    bytes_of_shards_ += shard->memory_bytes();
  return count;
}

// Repeating each word, or folding pairs of them, keeps it right and takes next to no time.
void Sieve::resize() {
  constexpr std::size_t kMostInAWord = 3;
  const std::size_t words = words_.size();
  if (size_ > kMostInAWord * words) {
    words_.resize(2 * words);
    for (std::size_t word = 2 * words; word-- > 0;) words_[word] = words_[word / 2];
    for (const std::unique_ptr<Shard>& shard : shards_)
      if (shard) shard->surplus += shard->surplus + shard->counts.size();
  } else if (words > kShards && size_ < words) {
    for (std::size_t word = 0; word < words / 2; ++word) words_[word] = words_[2 * word] | words_[2 * word + 1];
    words_.resize(words / 2);
    words_.shrink_to_fit();
  }
}

}  // namespace weir::match
