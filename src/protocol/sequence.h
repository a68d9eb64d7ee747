#pragma once

// A publisher may name an integer attribute that rises with each event, such as an exchange's sequence number. Its
// stream then drops what the name has already got beyond, whichever process sent that. Numbers that begin again, as at
// each day's open, do so in a higher *sequence epoch*. Each process has one, and is told only of the numbers in its
// own.

#include <optional>
#include <string>

#include "base/buffer.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir::wire {

/// The highest sequence number of a publisher's name, if it has had any.
struct LastSequence {
  bool is_known = false;
  std::int64_t number = 0;

  bool covers(std::int64_t sequence) const { return is_known && sequence <= number; }
  void raise_to(LastSequence other) {
    if (other.is_known && !covers(other.number)) *this = other;
  }
  /// What this, which is of the epoch `own`, means in another. All the numbers of an earlier epoch are used up.
  LastSequence seen_from(std::uint64_t epoch, std::uint64_t own) const {
    if (epoch == own || !is_known) return *this;
    return epoch < own ? LastSequence{true, INT64_MAX} : LastSequence{};
  }
  std::optional<std::int64_t> value() const { return is_known ? std::optional(number) : std::nullopt; }
  bool operator==(const LastSequence&) const = default;
};

/// Untyped text that reads as an integer will do.
inline Result<std::int64_t> sequence_of(EventView event, Bytes attribute) {
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.type() == Type::integer && at.name() == attribute) return static_cast<std::int64_t>(event.cell(at.index()));
  return Error{Code::invalid_event, "attribute '" + std::string(attribute) + "' is the sequence number, but " +
                                        (event.find(attribute) ? "is not an integer" : "is missing")};
}

}  // namespace weir::wire
