#include "bench/generator/verify/transcript.h"

namespace weir::bench {

constexpr std::size_t kWordsInAChunk = 8192;

void Transcript::Backlog::reserve(std::size_t bytes) {
  while (spare.size() * kWordsInAChunk * sizeof(Word) < bytes)
    spare.push_back({std::make_unique<Word[]>(kWordsInAChunk), kWordsInAChunk});
}

Transcript::Chunk Transcript::Backlog::take(std::size_t least_words) {
  const std::size_t capacity = std::max(least_words, kWordsInAChunk);
  bytes_in_use += capacity * sizeof(Word);
  if (spare.empty() || capacity > kWordsInAChunk) return {std::make_unique_for_overwrite<Word[]>(capacity), capacity};
  Chunk chunk = std::move(spare.back());
  spare.pop_back();
  return chunk;
}

void Transcript::Backlog::give_back(Chunk chunk) {
  bytes_in_use -= chunk.capacity * sizeof(Word);
  if (chunk.capacity == kWordsInAChunk) spare.push_back(std::move(chunk));
}

void Transcript::write_delivery(Word session, std::span<const std::int64_t> subscriptions) {
  const std::size_t words = 2 + 2 * subscriptions.size();
  if (static_cast<std::size_t>(end_ - next_) < words) start_chunk(words);
  write(Kind::delivery, session);
  *next_++ = static_cast<Word>(subscriptions.size());
  for (const std::int64_t id : subscriptions) write_number(id);
}

void Transcript::answered(Word session, bool accepted, Micros now) {
  if (end_ - next_ < 3) start_chunk(3);
  write(accepted ? Kind::accepted : Kind::refused, session);
  write_number(now);
}

void Transcript::write_number(std::int64_t number) {
  std::memcpy(next_, &number, sizeof number);
  next_ += 2;
}

void Transcript::start_chunk(std::size_t least_words) {
  close_chunk();
  chunk_ = backlog_.take(2 + least_words);
  next_ = chunk_.words.get();
  end_ = next_ + chunk_.capacity;
  if (sequence_ != 0) write_event();
}

void Transcript::close_chunk() {
  if (!next_) return;
  chunk_.used = next_ - chunk_.words.get();
  backlog_.closed.push_back(std::move(chunk_));
  next_ = end_ = nullptr;
}

}  // namespace weir::bench
