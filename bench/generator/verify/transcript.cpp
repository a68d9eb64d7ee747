#include "bench/generator/verify/transcript.h"

namespace weir::bench {

constexpr std::size_t kWordsInAChunk = 4096;

void Transcript::ChunkPool::reserve(std::size_t bytes) {
  while (spare_.size() * kWordsInAChunk * sizeof(Word) < bytes)
    spare_.push_back({std::make_unique<Word[]>(kWordsInAChunk), kWordsInAChunk});
}

Transcript::Chunk Transcript::ChunkPool::take(std::size_t least_words) {
  const std::size_t capacity = std::max(least_words, kWordsInAChunk);
  words_in_use_ += capacity;
  if (spare_.empty() || capacity > kWordsInAChunk) return {std::make_unique_for_overwrite<Word[]>(capacity), capacity};
  Chunk chunk = std::move(spare_.back());
  spare_.pop_back();
  return chunk;
}

void Transcript::ChunkPool::give_back(Chunk chunk) {
  words_in_use_ -= chunk.capacity;
  if (chunk.capacity == kWordsInAChunk) spare_.push_back(std::move(chunk));
}

void Transcript::hand_over(std::deque<Chunk>& chunks, std::vector<Sent>& sent) {
  close_chunk();
  std::ranges::move(chunks_, std::back_inserter(chunks));
  std::ranges::move(sent_, std::back_inserter(sent));
  chunks_.clear();
  sent_.clear();
  shape_.clear();
  rest_ = kUnset;
}

void Transcript::start_chunk(std::size_t least_words) {
  close_chunk();
  const Chunk& chunk = chunks_.emplace_back(pool_.take(least_words));
  next_ = chunk.words.get();
  end_ = next_ + chunk.capacity;
}

void Transcript::close_chunk() {
  if (next_) chunks_.back().used = next_ - chunks_.back().words.get();
  next_ = end_ = nullptr;
}

}  // namespace weir::bench
