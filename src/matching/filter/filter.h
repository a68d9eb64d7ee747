#pragma once

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/prefetch.h"
#include "matching/filter/cost.h"
#include "matching/filter/term.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

inline constexpr std::size_t kMaxSelectorBytes = 512 << 10;
inline constexpr std::size_t kMaxSelectorDepth = 64;
inline constexpr std::size_t kMaxSelectorComparisons = 4096;
inline constexpr std::size_t kMaxPatternBytes = 1024;
inline constexpr std::size_t kMaxSelectorMembers = 32'768;  ///< In all of a selector's IN lists together.
inline constexpr std::size_t kMaxTerms = 32;

/// A compiled selector (docs/selectors.md). Immutable, and cheap to copy: copies share one small block of memory.
class Filter {
 public:
  /// Accepts nothing, and has no terms.
  Filter() = default;

  /// Fails with Code::invalid_filter, whose message has a caret under the place, or with Code::filter_too_large.
  static Result<Filter> parse(Bytes selector);
  static Filter of(const Term& term);
  static Filter everything() { return of(Term{}); }

  /// Whether the selector is true of the event, as opposed to false or unknown.
  bool accepts(EventView event) const;

  /// At most kMaxTerms terms, which together accept all that the filter does. The same at every call.
  std::vector<Term> terms() const;
  /// The same, reusing the memory of `terms`.
  void terms(std::vector<Term>& terms) const;

  /// The same, one after another as encode_term() lays them out.
  Bytes encoded_terms() const;

  /// Whether the terms also accept nothing else.
  bool terms_are_exact() const;

  /// What its costs are worked out from.
  Footprint footprint() const { return code_ ? load<Footprint>(code_.get()) : Footprint(); }

  /// The length of the longest of the event's strings that this filter may have to search.
  std::size_t longest_string_searched(EventView event) const;

  /// A quicker accepts(), for an event that one of the terms is known to accept.
  bool confirms(EventView event) const;

  /// Starts to load what confirms() will need: a little at first, and some time later whatever is left.
  void prefetch_remainder() const { weir::prefetch(code_.get(), kUsualRemainderBytes); }
  void prefetch_long_remainder() const;
  /// Starts to load the terms.
  void prefetch() const {
    if (code_) weir::prefetch(code_.get(), kUsualBytes);
  }

 private:
  static constexpr std::size_t kUsualBytes = 176, kUsualRemainderBytes = 64;

  friend class Bound;
  Filter(Bytes encoded_terms, Bytes remainder, std::size_t handled = 0);
  static Filter compile(Bytes program);

  /// The Footprint, two sizes, a program (program.h) for the *remainder* that the terms do not say, and the encoded
  /// terms.
  std::shared_ptr<const char[]> code_;
};

}  // namespace weir
