#pragma once

#include <array>
#include <utility>

#include "matching/filter/filter.h"
#include "matching/summary/axes.h"

namespace weir::summary {

/// A member's terms, with axis ids in place of the dimensions' names. Most then fit in the object itself, so that a
/// member of a MergedSummary takes one cache line and needs no allocation. The ids are valid only for the Axes that was
/// given.
class PackedTerms {
 public:
  PackedTerms() = default;
  /// `scratch` is overwritten.
  PackedTerms(const Filter& filter, Axes& axes, Buffer& scratch);
  PackedTerms(const Term& term, Axes& axes, Buffer& scratch);
  PackedTerms(PackedTerms&& other) noexcept : inline_(other.inline_), size_(std::exchange(other.size_, 0)) {}
  PackedTerms& operator=(PackedTerms&& other) noexcept {
    // std::swap would exchange the arrays a byte at a time.
    other.inline_ = std::exchange(inline_, other.inline_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~PackedTerms() {
    if (!is_inline()) delete[] load<char*>(inline_.data());
  }

  Bytes bytes() const { return {is_inline() ? inline_.data() : load<char*>(inline_.data()), size_}; }
  /// Takes the first term off what bytes() gave. Returns false if it left out a constraint for which there was no
  /// axis, which only widens the term.
  static bool read_term(Bytes& bytes, AxisConstraints& term);
  /// The same terms, after another try to find axes for such constraints.
  PackedTerms with_more_axes(Axes& axes, Buffer& scratch) const;

  void prefetch() const {
    if (!is_inline()) weir::prefetch(bytes().data(), std::min<std::size_t>(size_, 256));
  }

 private:
  void keep(Bytes bytes);
  bool is_inline() const { return size_ <= inline_.size(); }

  std::array<char, 52> inline_{};  ///< The bytes, or a pointer to them.
  std::uint32_t size_ = 0;
};

}  // namespace weir::summary
