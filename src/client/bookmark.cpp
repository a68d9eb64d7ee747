#include "client/bookmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "protocol/client/progress.h"
#include "protocol/publication.h"

namespace weir::client {
namespace {
/// If their encoding would be longer than this, half of the marks are forgotten: the settled first, and then the older.
constexpr std::size_t kMostTextBytes = 2 * wire::kMaxBookmarkBytes;
constexpr std::size_t kLongTextBytes = 4096;

std::size_t line_bytes(Bytes publisher, std::uint64_t number) {
  return publisher.size() + fmt::format_int(number).size() + 2;
}

template <class Marks>
std::vector<typename Marks::const_iterator> newest_first(const Marks& marks) {
  std::vector<typename Marks::const_iterator> sorted;
  for (auto mark = marks.begin(); mark != marks.end(); ++mark) sorted.push_back(mark);
  std::ranges::sort(sorted, std::greater<>(), [](auto mark) { return mark->second.added; });
  return sorted;
}
}  // namespace

/// The encoding is a line for each mark, with the id of its message. The most needed is last. If the text is so long
/// that the next process may have to leave some out, an empty line follows the settled marks.
Bookmark Bookmark::decode(Bytes encoded) {
  Bookmark bookmark;
  std::uint64_t last_settled = 0;
  for (std::size_t end = 0; (end = encoded.find('\n')) != Bytes::npos; encoded.remove_prefix(end + 1)) {
    bookmark.add(encoded.substr(0, end));
    if (end == 0) last_settled = bookmark.last_added_;
  }
  for (auto& [key, mark] : bookmark.marks_) mark.checkpoint = mark.added <= last_settled ? kStored : kInherited;
  bookmark.grown_bytes_ = 0;
  return bookmark;
}

bool Bookmark::is_long() const { return text_bytes_ > kLongTextBytes; }

bool Bookmark::has_grown_much() const {
  return grown_bytes_ > wire::kMaxBookmarkBytes / 4 && text_bytes_ > wire::kMaxBookmarkBytes / 2;
}

bool Bookmark::are_forgotten_settled(const Progress& progress) const {
  return !forgotten_ || (progress.settles(forgotten_->first) && progress.settles(forgotten_->second));
}

void Bookmark::on_saved(const Progress& then) {
  if (then.opened != progress_.opened) return;  // It was sent again, to a broker that had not had those confirmations.
  for (auto& [key, mark] : marks_)
    if (then.settles(mark.checkpoint)) mark.checkpoint = kStored;
  if (are_forgotten_settled(then)) forgotten_.reset();
  grown_bytes_ = 0;
}

Bookmark::Encoded Bookmark::encode_with(const Bookmark& earlier) const {
  auto marks = newest_first(marks_);
  for (const auto mark : newest_first(earlier.marks_))
    if (!marks_.contains(mark->first)) marks.push_back(mark);
  const auto is_needed = [this](auto mark) { return !progress_.settles(mark->second.checkpoint); };
  std::stable_partition(marks.begin(), marks.end(), is_needed);
  const std::size_t empty_line_bytes = !marks.empty() && !is_needed(marks.back()) ? 1 : 0;
  std::size_t fitting = 0;
  for (std::size_t bytes = empty_line_bytes; fitting < marks.size(); ++fitting) {
    bytes += line_bytes(std::get<std::string>(marks[fitting]->first), marks[fitting]->second.number);
    if (bytes > wire::kMaxBookmarkBytes) break;
  }
  Encoded encoded{.is_whole =
                      are_forgotten_settled(progress_) && (fitting == marks.size() || !is_needed(marks[fitting]))};
  marks.resize(fitting);
  std::ranges::reverse(marks);
  std::size_t settled_bytes = 0;
  for (const auto mark : marks) {
    encoded.text += fmt::format("{}:{}\n", std::get<std::string>(mark->first), mark->second.number);
    if (!is_needed(mark)) settled_bytes = encoded.text.size();
  }
  if (settled_bytes > 0 && encoded.text.size() > kLongTextBytes) encoded.text.insert(settled_bytes, "\n");
  return encoded;
}

void Bookmark::add(Bytes message_id) {
  const std::size_t colon = message_id.rfind(':');
  if (colon == Bytes::npos) return;
  std::uint64_t number = 0;
  const auto [end, failure] = std::from_chars(message_id.begin() + colon + 1, message_id.end(), number);
  if (failure == std::errc() && end == message_id.end()) add(message_id.substr(0, colon), number);
}

void Bookmark::add(Bytes publisher, std::uint64_t number, Checkpoint checkpoint) {
  const std::pair key(std::string(publisher), wire::series_of(number));
  const auto [found, is_new] = marks_.try_emplace(key);
  if (!is_new) text_bytes_ -= line_bytes(publisher, found->second.number);
  text_bytes_ += line_bytes(publisher, number);
  const bool is_repeat = !is_new && found->second.number == number;
  if (found->second.checkpoint == kStored) grown_bytes_ += line_bytes(publisher, number);
  found->second = {number, is_repeat ? found->second.added : ++last_added_, checkpoint};
  if (text_bytes_ <= kMostTextBytes) return;
  auto sorted = newest_first(marks_);
  std::stable_partition(sorted.begin(), sorted.end(),
                        [this](auto mark) { return !progress_.settles(mark->second.checkpoint); });
  // The next checkpoint will settle the others, but not these.
  std::stable_partition(sorted.begin(), sorted.end(), [this](auto mark) {
    return progress_.is_before_opening(mark->second.checkpoint) && !progress_.settles(mark->second.checkpoint);
  });
  for (std::size_t index = sorted.size() / 2; index < sorted.size(); ++index) {
    text_bytes_ -= line_bytes(std::get<std::string>(sorted[index]->first), sorted[index]->second.number);
    if (Checkpoint its = sorted[index]->second.checkpoint; its != kStored) {
      if (its == kInherited) its = std::max(progress_.opened, Checkpoint{1});
      const auto [first, last] = forgotten_.value_or(std::pair(its, its));
      forgotten_.emplace(std::min(first, its), std::max(last, its));
    }
    marks_.erase(sorted[index]);
  }
}

bool Bookmark::covers(Bytes publisher, std::uint64_t number) const {
  if (marks_.empty()) return false;
  const auto found = marks_.find({std::string(publisher), wire::series_of(number)});
  return found != marks_.end() && number <= found->second.number;
}

}  // namespace weir::client
