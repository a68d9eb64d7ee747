#include "matching/filter/arrays.h"

#include <fmt/format.h>

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <charconv>
#include <cmath>

#include "base/keyed_hash.h"
#include "base/text.h"
#include "matching/filter/like.h"
#include "weir/array.h"

namespace weir {
namespace {

/// Stands before and after each member. UTF-8 never uses it, and nor do patterns.
constexpr char kBetweenMembers = '\xfd';
/// Begins a member that is not a string.
constexpr char kNotText = '\xfc';
/// Bounds how much larger than itself an event can unfold.
constexpr std::size_t kMostBytesOfPaths = 128 << 10;
static_assert(2 * kMaxAttributes + kMaxArrayElements < 1 << event_format::kCountBits);

/// Equal values give equal text, as 3 and 3.0 do, and no others. Most members are strings, so those have no mark.
void append_member(std::string& out, const Value& value) {
  if (const auto* text = std::get_if<Bytes>(&value)) {
    out += *text;
    return;
  }
  const auto* real = std::get_if<double>(&value);
  const bool is_whole = real && *real == std::trunc(*real) && *real >= -0x1p63 && *real < 0x1p63;
  const Value plain = is_whole ? Value(static_cast<std::int64_t>(*real)) : value;
  std::uint64_t bits = real && !is_whole                 ? std::bit_cast<std::uint64_t>(*real)
                       : type_of(plain) == Type::integer ? std::get<std::int64_t>(plain)
                                                         : std::get<bool>(plain);
  char member[2 + kMaxVarintBytes] = {kNotText, static_cast<char>(type_of(plain))};
  char* end = member + 2;
  for (; bits != 0; bits >>= 7) *end++ = static_cast<char>(bits & 0x7f);
  out.append(member, end);
}

/// Builds the unfolded event, which has no payload.
class ElementNamer final : private ArrayVisitor {
 public:
  Error unfold(EventView event) {
    unfolded_.clear();
    elements_ = path_bytes_ = 0;
    const ArrayIndexes arrays = event.arrays();
    for (auto at = event.begin_values(); at != event.end(); ++at) {
      if (at.is_second_value())
        unfolded_.set_second_value(at.name(), (*at).value);
      else
        unfolded_.set(at.name(), (*at).value);
    }
    for (auto at = event.begin(); at != event.end(); ++at) {
      if (!arrays.has(at.index())) continue;
      path_.assign(at.name());
      levels_.clear();
      members_.clear();
      if (const char* problem = read_array(event.text(at.index()), *this))
        return {Code::invalid_event, fmt::format("attribute '{}' {}", at.name(), problem)};
    }
    if (elements_ > kMaxArrayElements)
      return {Code::event_too_large, fmt::format("its arrays have more than {} elements in all", kMaxArrayElements)};
    if (path_bytes_ > kMostBytesOfPaths)
      return {Code::event_too_large,
              fmt::format("the names of its arrays' elements, such as data[0].price, have more than {} bytes in all",
                          kMostBytesOfPaths)};
    return {};
  }

  Bytes unfolded() const { return unfolded_.bytes(); }

 private:
  struct Level {
    bool is_array;
    std::size_t path_bytes, members_at, position = 0;
  };

  void begin_array() override {
    begin_element();
    levels_.push_back({true, path_.size(), members_.size()});
    members_ += kBetweenMembers;
  }
  void end_array() override {
    const std::size_t members_at = levels_.back().members_at;
    end_level(Bytes(members_).substr(members_at));
    members_.resize(members_at);
  }
  void begin_object() override {
    begin_element();
    levels_.push_back({false, path_.size(), members_.size()});
  }
  void end_object() override { end_level(true); }
  void key(Bytes name) override {
    path_.resize(levels_.back().path_bytes);
    path_.append(1, '.').append(name);
  }
  void value(const Value& value) override {
    begin_element();
    set(value);
    if (!levels_.back().is_array) return;
    append_member(members_, value);
    members_ += kBetweenMembers;
  }
  void null() override { begin_element(); }

  void begin_element() {
    if (levels_.empty()) return;
    ++elements_;
    if (!levels_.back().is_array) return;
    char position[24] = {'['};
    char* end = std::to_chars(position + 1, std::end(position) - 1, levels_.back().position++).ptr;
    *end++ = ']';
    path_.resize(levels_.back().path_bytes);
    path_.append(position, end);
  }

  void end_level(const Value& value) {
    path_.resize(levels_.back().path_bytes);
    levels_.pop_back();
    path_ += kMembersSuffix;
    set(value);
  }

  /// No selector can have a longer name.
  void set(const Value& value) {
    if (path_.size() > kMaxAttributeNameBytes) return;
    path_bytes_ += path_.size();
    if (elements_ <= kMaxArrayElements && path_bytes_ <= kMostBytesOfPaths) unfolded_.set(path_, value);
  }

  Event unfolded_;
  std::string path_;
  std::string members_;  ///< Of each array that is open, the innermost last.
  boost::container::static_vector<Level, kMaxArrayDepth + 1> levels_;
  std::size_t elements_ = 0, path_bytes_ = 0;
};

ElementNamer& element_namer() {
  thread_local ElementNamer namer;
  return namer;
}

/// An event that cannot be unfolded was never published. It reads as an empty one.
Bytes unfolded_or_empty(EventView event) {
  ElementNamer& namer = element_namer();
  if (namer.unfold(event).code != Code::ok) return {};
  return namer.unfolded();
}

bool has_arrays(Bytes event) { return EventView(event).has_arrays(); }

}  // namespace

std::string pattern_of_member(const Value& value) {
  std::string pattern{kAnyRun, kBetweenMembers};
  append_member(pattern, value);
  return pattern += {kBetweenMembers, kAnyRun};
}

std::string member_text(Bytes piece) {
  const bool is_whole = piece.size() > 1 && piece.starts_with(kBetweenMembers);
  piece = piece.substr(is_whole, piece.size() - is_whole - piece.ends_with(kBetweenMembers));
  if (piece.size() < 2 || piece.front() != kNotText) {
    std::string text = is_whole ? "'" : "'...";
    for (const char letter : as_utf8(piece)) text.append(letter == '\'' ? 2 : 1, letter);
    return text + '\'';
  }
  std::uint64_t bits = 0;
  for (std::size_t at = piece.size(); at > 2; --at) bits = bits << 7 | (piece[at - 1] & 0x7f);
  const auto type = static_cast<Type>(piece[1]);
  if (type == Type::boolean) return bits ? "TRUE" : "FALSE";
  return type == Type::real ? fmt::to_string(std::bit_cast<double>(bits))
                            : fmt::to_string(static_cast<std::int64_t>(bits));
}

/// If two things had one name, the index and a filter by itself could each test another.
Error validate_arrays(EventView event) {
  ElementNamer& namer = element_namer();
  if (Error error = namer.unfold(event); error.code != Code::ok) return error;
  const EventView unfolded(namer.unfolded());
  boost::unordered_flat_set<Bytes, KeyedHash> names(unfolded.value_count());
  for (auto at = unfolded.begin(); at != unfolded.end(); ++at)
    if (!names.insert(at.name()).second)
      return {Code::invalid_event, fmt::format("attribute '{}' is given twice", at.name())};
  return {};
}

EventView Unfolder::unfold_one(EventView event) {
  return event.has_arrays() ? EventView(bytes_.assign(unfolded_or_empty(event))) : event;
}

std::span<const Bytes> Unfolder::unfold(std::span<const Bytes> events) {
  if (std::ranges::none_of(events, has_arrays)) return events;
  constexpr std::size_t kMostSpareBytes = 1 << 20;
  if (bytes_.capacity() > kMostSpareBytes) std::string().swap(bytes_);
  bytes_.clear();
  std::vector<std::pair<std::size_t, std::size_t>> sizes;
  for (std::size_t index = 0; index < events.size(); ++index) {
    if (!has_arrays(events[index])) continue;
    const Bytes unfolded = unfolded_or_empty(events[index]);
    bytes_ += unfolded;
    sizes.emplace_back(index, unfolded.size());
  }
  events_.assign(events.begin(), events.end());
  for (std::size_t at = 0; const auto& [index, size] : sizes)
    events_[index] = Bytes(bytes_).substr(std::exchange(at, at + size), size);
  return events_;
}

}  // namespace weir
