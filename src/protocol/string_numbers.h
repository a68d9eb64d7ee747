#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/buffer.h"
#include "base/keyed_hash.h"
#include "base/same_bytes.h"

namespace weir::wire {

/// Interns strings as numbers, from 1 upwards, for a Dictionary. No number is ever given to two different strings, but
/// a string that has been forgotten gets a new one.
class StringNumbers {
 public:
  /// Which strings are remembered, and so get the same number again. Remembering only the last is quicker.
  enum class Memory { last, all };

  explicit StringNumbers(Memory memory) : memory_(memory) {}

  std::uint64_t number_of(Bytes text) {
    if (memory_ == Memory::all) return look_up(text);
    if (last_number_ == 0 || text != last_) {
      last_ = text;
      ++last_number_;
    }
    return last_number_;
  }
  /// Forgets all strings if they take much memory.
  void forget_if_large();

 private:
  struct Equal {
    using is_transparent = void;
    bool operator()(Bytes left, Bytes right) const { return same_bytes(left, right); }
  };
  using Table = boost::unordered_flat_map<std::string, std::uint64_t, KeyedHash, Equal>;

  std::uint64_t look_up(Bytes text);

  Memory memory_;
  std::uint64_t last_number_ = 0;
  std::string last_;
  Table numbers_;
  std::size_t bytes_ = 0;
};

}  // namespace weir::wire
