#include "client/bookmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/publication.h"

namespace weir::client {
namespace {
/// If their encoding would be longer than this, the older half of the marks are forgotten.
constexpr std::size_t kMostTextBytes = 2 * wire::kMaxBookmarkBytes;
constexpr std::size_t kLongTextBytes = 4096;
/// Nothing ends the doubt, so without a limit such marks would in time leave no room for others.
constexpr std::size_t kMostDoubtfulBytes = wire::kMaxBookmarkBytes / 2;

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
/// that the next process may have to leave some out, an empty line follows the spare marks, and another the doubtful.
Bookmark Bookmark::decode(Bytes encoded) {
  Bookmark bookmark;
  std::optional<std::uint64_t> last_spare;
  std::uint64_t last_settled = 0, last_without_room = 0;
  for (std::size_t end = 0; (end = encoded.find('\n')) != Bytes::npos; encoded.remove_prefix(end + 1)) {
    bookmark.add(encoded.substr(0, end));
    if (end == 0) last_settled = bookmark.last_added_;
    if (end == 0 && !last_spare) last_spare = bookmark.last_added_;
    if (encoded.size() > kMostDoubtfulBytes) last_without_room = bookmark.last_added_;
  }
  for (auto& [key, mark] : bookmark.marks_) {
    if (mark.added <= last_settled) mark.checkpoint = {};
    mark.may_await_replay = mark.added > std::max(last_spare.value_or(0), last_without_room);
  }
  return bookmark;
}

Bookmark::Need Bookmark::need_of(const Mark& mark) const {
  if (mark.checkpoint > settled_) return Need::certain;
  return mark.may_await_replay ? Need::doubtful : Need::spare;
}

Bookmark::Encoded Bookmark::encode_with(const Bookmark& earlier) const {
  auto marks = newest_first(marks_);
  for (const auto mark : newest_first(earlier.marks_))
    if (!marks_.contains(mark->first)) marks.push_back(mark);
  const auto need = [this](auto mark) { return need_of(mark->second); };
  std::ranges::stable_sort(marks, std::greater<>(), need);
  const std::size_t empty_line_bytes = !marks.empty() && need(marks.back()) != Need::certain ? 2 : 0;
  std::size_t fitting = 0;
  for (std::size_t bytes = empty_line_bytes; fitting < marks.size(); ++fitting) {
    bytes += line_bytes(std::get<std::string>(marks[fitting]->first), marks[fitting]->second.number);
    if (bytes > wire::kMaxBookmarkBytes) break;
  }
  Encoded encoded{.is_whole =
                      forgotten_ <= settled_ && (fitting == marks.size() || need(marks[fitting]) != Need::certain)};
  marks.resize(fitting);
  std::ranges::reverse(marks);
  std::size_t spare_bytes = 0, settled_bytes = 0;
  for (const auto mark : marks) {
    encoded.text += fmt::format("{}:{}\n", std::get<std::string>(mark->first), mark->second.number);
    if (need(mark) == Need::spare) spare_bytes = encoded.text.size();
    if (need(mark) != Need::certain) settled_bytes = encoded.text.size();
  }
  if (encoded.text.size() <= kLongTextBytes) return encoded;
  if (settled_bytes > spare_bytes) encoded.text.insert(settled_bytes, "\n");
  if (settled_bytes > 0) encoded.text.insert(spare_bytes, "\n");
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
  found->second = {number, ++last_added_, checkpoint};
  if (text_bytes_ <= kMostTextBytes) return;
  auto sorted = newest_first(marks_);
  std::erase_if(sorted, [](auto mark) { return mark->second.may_await_replay; });
  for (std::size_t index = sorted.size() / 2; index < sorted.size(); ++index) {
    text_bytes_ -= line_bytes(std::get<std::string>(sorted[index]->first), sorted[index]->second.number);
    forgotten_ = std::max(forgotten_, sorted[index]->second.checkpoint);
    marks_.erase(sorted[index]);
  }
}

bool Bookmark::covers(Bytes publisher, std::uint64_t number) const {
  if (marks_.empty()) return false;
  const auto found = marks_.find({std::string(publisher), wire::series_of(number)});
  return found != marks_.end() && number <= found->second.number;
}

}  // namespace weir::client
