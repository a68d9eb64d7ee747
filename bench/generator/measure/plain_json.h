#pragma once

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <cmath>

namespace weir::bench {

/// Serialises with numbers as people write them: 12.5, where Boost would put 1.25E1.
inline std::string plain_json(const boost::json::value& value) {
  if (value.is_double())
    return std::isfinite(value.get_double()) ? fmt::format("{}", std::round(value.get_double() * 1e4) / 1e4) : "null";
  if (!value.is_structured()) return boost::json::serialize(value);
  std::string inner;
  const auto append = [&](const std::string& part) { inner.append(inner.empty() ? "" : ", ").append(part); };
  if (value.is_array()) {
    for (const auto& element : value.get_array()) append(plain_json(element));
    return "[" + inner + "]";
  }
  for (const auto& member : value.get_object())
    append(boost::json::serialize(member.key()) + ": " + plain_json(member.value()));
  return "{" + inner + "}";
}

}  // namespace weir::bench
