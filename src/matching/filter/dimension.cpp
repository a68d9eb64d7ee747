#include "matching/filter/dimension.h"

#include <xxhash.h>

namespace weir {

using event_format::kLongString;
using event_format::kTopByte;

Key hashed_key(Bytes text) { return kLongString << kTopByte | XXH3_64bits(text.data(), text.size()) >> 8; }

std::optional<Bytes> text_of(const Key& key) {
  if (key >> kTopByte > kMaxPlainKeyBytes) return std::nullopt;
  return Bytes(reinterpret_cast<const char*>(&key), key >> kTopByte);
}

double text_order(Bytes text, std::size_t skipped) {
  std::int64_t order = 0;
  for (std::size_t i = skipped; i < skipped + kOrderBytes; ++i)
    order = order << 8 | (i < text.size() ? static_cast<std::uint8_t>(text[i]) : 0);
  return static_cast<double>(order);
}

std::optional<Key> key_of(const Value& value, Facet facet, std::size_t length) {
  if (facet == Facet::presence) return 1;
  if (const auto* text = std::get_if<Bytes>(&value)) {
    if (facet == Facet::text) return text_key(*text);
    if (facet == Facet::order) return number_key(text_order(*text, length));
    if (text->size() < length) return std::nullopt;
    if (facet == Facet::prefix) return text_key(text->substr(0, length));
    if (facet == Facet::suffix) return text_key(text->substr(text->size() - length));
  } else if (const auto* boolean = std::get_if<bool>(&value)) {
    if (facet == Facet::boolean) return *boolean;
  } else if (facet == Facet::number) {
    const auto* integer = std::get_if<std::int64_t>(&value);
    return number_key(integer ? static_cast<double>(*integer) : std::get<double>(value));
  }
  return std::nullopt;
}

}  // namespace weir
