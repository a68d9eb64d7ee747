#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/buffer.h"
#include "base/same_bytes.h"

namespace weir::wire {

/// A dictionary that gives each distinct string a number, from 1 upwards. No number is ever given to two different
/// strings, even after the dictionary has been emptied.
class StringNumbers {
 public:
  StringNumbers() = default;
  StringNumbers(StringNumbers&& other) noexcept { *this = std::move(other); }
  StringNumbers& operator=(StringNumbers&& other) noexcept;

  std::uint64_t number_of(Bytes text) {
    if (!last_ || !same_bytes(text, last_->first)) look_up(text);
    return last_->second;
  }
  /// Empties the dictionary if it takes much memory. Strings that were in it will get new numbers.
  void forget_if_large() {
    if (bytes_ > kLargeBytes) forget();
  }

 private:
  static constexpr std::size_t kLargeBytes = 256 << 10;

  struct Hash {
    using is_transparent = void;
    using is_avalanching = void;
    std::size_t operator()(Bytes text) const;
  };
  using Table = boost::unordered_flat_map<std::string, std::uint64_t, Hash, std::equal_to<>>;

  void look_up(Bytes text);
  void forget();

  Table numbers_;
  const Table::value_type* last_ = nullptr;  ///< The same string is often asked for many times in a row.
  std::uint64_t last_number_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace weir::wire
