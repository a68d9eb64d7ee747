#include "bench/generator/verify/transcript.h"

namespace weir::bench {

constexpr std::size_t kWordsOnASheet = 4096;

void Transcript::Ream::reserve(std::size_t bytes) {
  while (spare_.size() * kWordsOnASheet * sizeof(Word) < bytes)
    spare_.push_back({std::make_unique<Word[]>(kWordsOnASheet), kWordsOnASheet});
}

Transcript::Sheet Transcript::Ream::take(std::size_t least_words) {
  const std::size_t capacity = std::max(least_words, kWordsOnASheet);
  words_in_use_ += capacity;
  if (spare_.empty() || capacity > kWordsOnASheet) return {std::make_unique_for_overwrite<Word[]>(capacity), capacity};
  Sheet sheet = std::move(spare_.back());
  spare_.pop_back();
  return sheet;
}

void Transcript::Ream::give_back(Sheet sheet) {
  words_in_use_ -= sheet.capacity;
  if (sheet.capacity == kWordsOnASheet) spare_.push_back(std::move(sheet));
}

void Transcript::hand_over(std::deque<Sheet>& sheets, std::vector<Sent>& sent) {
  close_sheet();
  std::ranges::move(sheets_, std::back_inserter(sheets));
  std::ranges::move(sent_, std::back_inserter(sent));
  sheets_.clear();
  sent_.clear();
  shape_.clear();
  rest_ = kUnsaid;
}

void Transcript::turn_over(std::size_t least_words) {
  close_sheet();
  const Sheet& sheet = sheets_.emplace_back(ream_.take(least_words));
  next_ = sheet.words.get();
  end_ = next_ + sheet.capacity;
}

void Transcript::close_sheet() {
  if (next_) sheets_.back().used = next_ - sheets_.back().words.get();
  next_ = end_ = nullptr;
}

}  // namespace weir::bench
