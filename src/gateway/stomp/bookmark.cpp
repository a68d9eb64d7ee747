#include "gateway/stomp/bookmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "gateway/stomp/frame.h"
#include "protocol/client_messages.h"
#include "protocol/publication.h"

namespace weir::stomp {
namespace {
/// Beyond this, the older half of the marks are forgotten.
constexpr std::size_t kMostBytes = 16 * wire::kMaxBookmarkBytes;

template <class Marks>
std::vector<typename Marks::const_iterator> newest_first(const Marks& marks) {
  std::vector<typename Marks::const_iterator> sorted;
  for (auto mark = marks.begin(); mark != marks.end(); ++mark) sorted.push_back(mark);
  std::ranges::sort(sorted, std::greater<>(), [](auto mark) { return mark->second.added; });
  return sorted;
}
}  // namespace

/// The encoding is a line for each mark, with the id of its message. The most recent is last.
Bookmark Bookmark::decode(Bytes encoded) {
  Bookmark bookmark;
  for (std::size_t end = 0; (end = encoded.find('\n')) != Bytes::npos; encoded.remove_prefix(end + 1))
    bookmark.add(encoded.substr(0, end));
  return bookmark;
}

std::string Bookmark::encode_with(const Bookmark& earlier) const {
  auto marks = newest_first(marks_);
  for (const auto mark : newest_first(earlier.marks_))
    if (!marks_.contains(mark->first)) marks.push_back(mark);
  std::string encoded;
  for (const auto mark : marks) {
    const std::string line = fmt::format("{}:{}\n", std::get<std::string>(mark->first), mark->second.number);
    if (encoded.size() + line.size() > wire::kMaxBookmarkBytes) break;
    encoded.insert(0, line);
  }
  return encoded;
}

void Bookmark::add(Bytes message_id) {
  const std::size_t colon = message_id.rfind(':');
  const auto number = colon == Bytes::npos ? std::nullopt : read_count(message_id.substr(colon + 1));
  if (!number) return;
  const Bytes publisher = message_id.substr(0, colon);
  const std::pair key(std::string(publisher), wire::series_of(*number));
  auto found = marks_.find(key);
  if (found == marks_.end()) {
    found = marks_.emplace(key, Mark{}).first;
    name_bytes_ += publisher.size();
  }
  found->second = {*number, ++last_added_};
  if (bytes() <= kMostBytes) return;
  const auto sorted = newest_first(marks_);
  for (std::size_t index = sorted.size() / 2; index < sorted.size(); ++index) {
    name_bytes_ -= std::get<std::string>(sorted[index]->first).size();
    marks_.erase(sorted[index]);
  }
}

bool Bookmark::covers(Bytes publisher, std::uint64_t number) const {
  if (marks_.empty()) return false;
  const auto found = marks_.find({std::string(publisher), wire::series_of(number)});
  return found != marks_.end() && number <= found->second.number;
}

}  // namespace weir::stomp
