#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/prefetch.h"
#include "matching/filter/cost.h"
#include "matching/filter/misleading.h"
#include "matching/filter/term.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

inline constexpr std::size_t kMaxSelectorBytes = 512 << 10;
inline constexpr std::size_t kMaxSelectorDepth = 64;
inline constexpr std::size_t kMaxSelectorComparisons = 4096;
inline constexpr std::size_t kMaxPatternBytes = 1024;
inline constexpr std::size_t kMaxSelectorMembers = 32'768;  ///< In all of a selector's IN lists together.
inline constexpr std::size_t kMaxTestOperators = 128;
inline constexpr std::size_t kMaxArithmeticBytes = 8 << 10;  ///< Of one operand, as expression.h encodes it.
inline constexpr std::size_t kMaxTerms = 32;

/// The STOMP gateway adds tests on the destination to a client's selector, and may turn a test on a JMS field into
/// three. If that takes it past a limit, the gateway puts this in front. It changes no meaning, is stored with the
/// text, and widens the limits by as much as the gateway can add. Quotas apply as ever, so anybody may use it.
/// It also allows a test that is never true, as one on a field's default may be.
inline constexpr Bytes kTranslatedPrefix = "(TRUE) AND (TRUE) AND ";
inline constexpr std::size_t kMaxTranslatedBytes = kMaxSelectorBytes + 64 * kMaxSelectorComparisons;
inline constexpr std::size_t kMaxTranslatedDepth = kMaxSelectorDepth + 3;
inline constexpr std::size_t kMaxTranslatedComparisons = 3 * kMaxSelectorComparisons + 4;

/// A compiled selector (docs/selectors.md). It consists of *terms*, which indexes and summaries understand, and a
/// *remainder* of the conditions that the terms leave out. It accepts an event if some term does and the remainder does
/// too. It is immutable and cheap to copy: copies share one small block of memory.
class Filter {
 public:
  /// Accepts nothing, and has no terms.
  Filter() = default;

  /// Fails with Code::invalid_filter, whose message has a caret under the place, or with Code::filter_too_large.
  static Result<Filter> parse(Bytes selector, SelectorOrigin origin = SelectorOrigin::offered);
  /// `remainder` is a well-formed program (program.h).
  static Filter of(const Term& term, Bytes remainder = {});
  /// The same for terms as encoded_terms() gives them, from untrusted bytes. Returns nothing if those are malformed.
  static std::optional<Filter> decode(Bytes encoded_terms, Bytes remainder = {});
  static Filter everything() { return of(Term{}); }

  /// Whether the selector is true of the event, as opposed to false or unknown.
  bool accepts(EventView event) const;

  /// At most kMaxTerms terms, which together accept all that the filter does. The same at every call.
  std::vector<Term> terms() const;
  /// The same, reusing the memory of `terms`.
  void terms(std::vector<Term>& terms) const;

  /// The same, one after another as encode_term() lays them out.
  Bytes encoded_terms() const { return code_ ? code_->terms() : Bytes(); }

  /// The remainder, as a program (program.h).
  Bytes remainder() const { return code_ ? code_->remainder() : Bytes(); }

  /// Whether the terms also accept nothing else.
  bool terms_are_exact() const { return remainder().empty(); }

  /// If so, whatever the terms ask of an attribute that the remainder tests follows from the remainder.
  bool has_separate_remainder() const { return code_ && code_->has_separate_remainder; }

  /// The measurements from which its costs are worked out.
  Footprint footprint() const { return code_ ? code_->footprint : Footprint(); }

  /// The length of the longest of the event's strings that this filter may have to search.
  std::size_t longest_string_searched(EventView event) const;

  /// Runs only the remainder. This equals accepts() for an event that one of the terms is known to accept.
  bool remainder_accepts(EventView event) const;

  /// These prefetch what remainder_accepts() needs. The first loads the start of the block, and the second, called some
  /// time later, the rest of the remainder.
  void prefetch_remainder() const { weir::prefetch(code_.get(), kUsualRemainderBytes); }
  void prefetch_long_remainder() const;
  /// Prefetches what accepts() needs.
  void prefetch() const {
    if (code_) weir::prefetch(code_.get(), kUsualBytes);
  }
  /// The same for a filter of any ordinary size. It reads what prefetch_references() fetches.
  void prefetch_all() const {
    if (code_) weir::prefetch(code_.get() + 1, std::min<std::size_t>(code_->remainder_bytes + code_->term_bytes, 1024));
  }
  /// Prefetches what copying or destroying the filter needs.
  void prefetch_references() const {
    if (code_) prefetch_to_write(code_.get());
  }

 private:
  /// The start of the block. The remainder follows it, as a program (program.h), and then the encoded terms.
  struct Block {
    mutable std::atomic<std::uint32_t> references;
    std::uint32_t remainder_bytes, term_bytes;
    Footprint footprint;
    mutable bool has_separate_remainder;       ///< It is set only before the block is shared.
    boost::intrusive_ptr<const Block> shared;  ///< It holds the program of an Op::shared in the remainder.

    Bytes remainder() const { return {reinterpret_cast<const char*>(this + 1), remainder_bytes}; }
    Bytes terms() const { return {remainder().data() + remainder_bytes, term_bytes}; }
    void destroy() const;

    friend void intrusive_ptr_add_ref(const Block* code) { code->references.fetch_add(1, std::memory_order_relaxed); }
    friend void intrusive_ptr_release(const Block* code) {
      if (code->references.fetch_sub(1, std::memory_order_acq_rel) == 1) code->destroy();
    }
  };

  static constexpr std::size_t kUsualBytes = 176, kUsualRemainderBytes = 64;

  friend class Restriction;
  Filter(Bytes encoded_terms, Bytes remainder, std::size_t handled = 0, const Block* shared = nullptr);
  static Filter compile(Bytes program);

  boost::intrusive_ptr<const Block> code_;
};

}  // namespace weir
