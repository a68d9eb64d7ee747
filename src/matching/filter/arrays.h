#pragma once

// Nothing that matches events knows of arrays. An event that has some is first *unfolded* into one that has none, in
// which each element is an attribute with a name such as `bids[0][1]` or `data[0].price`. Each array also gets the
// string `NAME[*]` of its members, so `'halt' IN tags` is a search for a piece of text. See journal/arrays.md.

#include <span>
#include <vector>

#include "base/buffer.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

/// Ends the name of an array's string of members. An object within an array has a boolean of that name, so that
/// IS NULL finds it.
inline constexpr Bytes kMembersSuffix = "[*]";

/// Whether the name may be that of something within an array.
inline bool has_position(Bytes name) { return name.find('[') != Bytes::npos; }

/// The compiled pattern (like.h) that finds the value in a string of members.
std::string pattern_of_member(const Value& value);

/// The member as a selector writes it, from what its pattern has between the wildcards. A term keeps only the end of a
/// long one, whose text then begins with three dots.
std::string member_text(Bytes piece);

/// Checks the arrays of an event that is otherwise well formed.
Error validate_arrays(EventView event);

/// Unfolds events, and keeps the results until its next call. It is safe on any bytes.
class Unfolder {
 public:
  EventView unfold(EventView event) { return event.may_have_arrays() ? unfold_one(event) : event; }
  std::span<const Bytes> unfold(std::span<const Bytes> events);

 private:
  EventView unfold_one(EventView event);

  std::string bytes_;
  std::vector<Bytes> events_;
};

/// Returns what `test` says of the event, once it is unfolded.
[[gnu::always_inline]] inline bool test_unfolded(const EventView& event, const auto& test) {
  if (!event.may_have_arrays()) [[likely]]
    return test(event);
  return [&]() __attribute__((cold, noinline)) { return test(Unfolder().unfold(event)); }
  ();
}

}  // namespace weir
