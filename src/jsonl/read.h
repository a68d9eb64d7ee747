#pragma once

// The lines that `weir pub` and `weir sub` read.

#include <memory>
#include <optional>

#include "matching/filter/event.h"
#include "weir/client_options.h"

namespace weir::jsonl {

/// JSON cannot hold bytes that are not UTF-8. Such a value is written {"$hex": "e9"}, and such a name "$hex:e9".
inline constexpr std::string_view kHexKey = "$hex", kHexNamePrefix = "$hex:";

/// Makes events of JSON objects. A null is an absent attribute, and nested objects give dotted names. Numbers are
/// read as json_text.h says.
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

/// Sets an attribute to one value of `from`, whose arrays() those are.
template <bool kSkipsSecondValues>
void copy_value(Event& to, std::string_view name, const EventView& from,
                const EventView::BasicIterator<kSkipsSecondValues>& at, const ArrayIndexes& arrays) {
  if (arrays.has(at.index()))
    to.set_array(name, from.text(at.index()));
  else if (at.is_second_value())
    to.set_second_value(name, (*at).value);
  else
    to.set(name, (*at).value);
}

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
