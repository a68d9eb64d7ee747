#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/time.h"

namespace weir {

/// The rare things that have happened to a broker: how many of each kind, and the last few. Kinds are kept apart so
/// that a thousand sessions falling behind cannot push a takeover out of sight.
class Notices {
 public:
  struct Item {
    std::uint64_t number;  ///< Counts all kinds together, from 1.
    Instant when;
    std::string detail;
  };
  struct Kind {
    std::uint64_t count = 0;
    std::deque<Item> latest;
  };

  void add(std::string_view what, std::string_view detail, Instant now) {
    Kind& kind = kinds_[std::string(what)];
    ++kind.count;
    kind.latest.push_back({++items_, now, std::string(detail)});
    if (kind.latest.size() > kKept) kind.latest.pop_front();
  }

  const std::map<std::string, Kind>& kinds() const { return kinds_; }

 private:
  static constexpr std::size_t kKept = 8;

  std::map<std::string, Kind> kinds_;
  std::uint64_t items_ = 0;
};

}  // namespace weir
