#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <numeric>

#include "matching/filter/filter.h"

namespace weir::match {

/// A filter's terms, each as a mask of its conditions. The compiler multiplied the selector out to get them, and this
/// finds the factors again.
class TermMasks {
 public:
  using Mask = std::uint64_t;
  static constexpr std::size_t kBits = 64;

  /// A term that has all the conditions of another adds nothing, and is left out.
  void add(Mask term) {
    if (std::ranges::any_of(terms_, [&](Mask other) { return !(other & ~term); })) return;
    terms_.erase(std::remove_if(terms_.begin(), terms_.end(), [&](Mask other) { return !(term & ~other); }),
                 terms_.end());
    terms_.push_back(term);
  }
  std::size_t size() const { return terms_.size(); }
  const Mask* begin() const { return terms_.data(); }
  const Mask* end() const { return begin() + size(); }

  Mask in_all() const {
    Mask common = size() > 0 ? ~Mask{0} : 0;
    for (const Mask term : terms_) common &= term;
    return common;
  }
  Mask in_any() const { return std::accumulate(begin(), end(), Mask{0}, std::bit_or()); }
  TermMasks restricted_to(Mask conditions) const {
    TermMasks parts;
    for (const Mask term : terms_) parts.add(term & conditions);
    return parts;
  }

  /// Some conditions such that the terms are an AND of two things: the terms restricted to those, and to the others.
  /// It is all conditions if no fewer are found.
  Mask factor() const {
    const Mask all = in_any();
    // Two conditions that no term has together are on different sides of one OR.
    Mask found = all & -all;
    for (Mask followed = 0; followed != found;) {
      const Mask next = (found & ~followed) & -(found & ~followed);
      Mask together = 0;
      for (const Mask term : terms_) together |= term & next ? term : 0;
      found |= all & ~together;
      followed |= next;
    }
    return found != all && is_product(found) ? found : ~Mask{0};
  }

 private:
  bool is_product(Mask conditions) const {
    const TermMasks others = restricted_to(~conditions);
    for (const Mask one : restricted_to(conditions))
      for (const Mask other : others)
        if (!std::ranges::count(terms_, one | other)) return false;
    return true;
  }

  boost::container::static_vector<Mask, kMaxTerms> terms_;
};

}  // namespace weir::match
