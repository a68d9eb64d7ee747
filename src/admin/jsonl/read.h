#pragma once

// The lines that `weir pub` and `weir sub` read.

#include <memory>
#include <optional>

#include "matching/filter/event.h"
#include "weir/client_options.h"

namespace weir::jsonl {

/// JSON cannot hold bytes that are not UTF-8. Such a value is written {"$hex": "e9"}, and such a name "$hex:e9".
inline constexpr std::string_view kHexKey = "$hex", kHexNamePrefix = "$hex:";
/// Nor has it infinities. Most readers take these for them.
inline constexpr std::string_view kInfinity = "1e999", kMinusInfinity = "-1e999";

/// Makes events of JSON objects. A null is an absent attribute, and nested objects give dotted names. No number is
/// altered: it becomes the nearest double if it is written with a point or an exponent, and otherwise an exact 64-bit
/// integer or an error.
class EventReader {
 public:
  /// Whether a name that is given twice in a row is refused, or gives the attribute's second value (weir/event.h).
  enum class Repeats { refused, are_second_values };

  explicit EventReader(Repeats repeats = Repeats::refused);
  ~EventReader();

  /// The view lasts until the next call.
  Result<EventView> read(std::string_view line);

 private:
  struct Parser;
  std::unique_ptr<Parser> parser_;
};

/// One line of `weir sub --stdin`. A malformed line keeps the fields that could be read, so that its error can name the
/// change.
struct ChangeLine {
  std::optional<ChangeOp> op;
  std::optional<SubscriptionId> id;
  std::string filter;
  Error error;
  ChangeOptions options;
};

ChangeLine read_change(std::string_view line);

std::string_view name_of(ChangeOp op);

}  // namespace weir::jsonl
