#pragma once

#include "matching/filter/filter.h"
#include "matching/index/event_reader.h"

namespace weir::match {

/// What is left to decide about a term once an event has passed its row. It lies in a few cache lines of its own, where
/// this header is followed by conditions and then by steps of a program. Both name attributes by number, so a check
/// reads the values that the EventReader has gathered. Whatever is large or slow is left to the Filter itself.
struct Check {
  /// How much of the Filter must be run if all else passes.
  enum class Rest : std::uint8_t { none, remainder, all };
  enum class Outcome : std::uint8_t {
    term_fails,
    remainder_fails,  ///< Then so does every other term of the filter.
    passes,
    /// These met a long string, which only the Filter searches.
    remainder_undecided,
    term_undecided,
  };

  std::uint32_t tag, handle;
  std::uint16_t work;  ///< An estimate, without the searching of strings.
  std::uint16_t condition_bytes, step_bytes;
  std::uint8_t scans;  ///< How often it may read a string.
  Rest rest : 2;
  bool may_repeat : 1;  ///< One event may pass several rows of the handle.

  std::size_t lines() const { return Pool::lines_for(sizeof(Check) + condition_bytes + step_bytes); }
  /// Sets `searched` to the length of the longest string that it searched.
  Outcome run(EventReader& reader, std::size_t event, std::size_t& searched) const;
  /// Gives up the attributes that it names.
  void release(Catalog& catalog) const;
};

/// A check's link holds its line, and in the two lowest bits how long it is.
inline Link link_to_check(Pool::Line line, std::size_t lines) {
  return kCandidate | line << 2 | std::min<Link>(std::bit_width(lines - 1), 3);
}
inline const Check& check_at(const Pool& pool, Link link) {
  return *reinterpret_cast<const Check*>(pool[(link - kCandidate) >> 2]);
}
inline void prefetch_check(const Pool& pool, Link link) {
  const char* check = pool[(link - kCandidate) >> 2];
  prefetch_line(check);
  prefetch_line(check + (link & 3 ? Pool::kLineBytes : 0));
  if (link & 2) prefetch(check + 2 * Pool::kLineBytes, (link & 1 ? 5 : 2) * Pool::kLineBytes);
}

/// Writes the checks of one filter after another, into one block. The Placer owns it.
class CheckWriter {
 public:
  explicit CheckWriter(Catalog& catalog) : catalog_(catalog), attributes_(catalog) {}

  /// Starts on a filter. `common` supplies the tag, the handle and `may_repeat`.
  void begin(const Check& common, const Filter& filter, Bytes remainder, std::size_t terms);
  /// Adds a check of those conditions whose bits are set in `undecided`, and of the remainder. If `is_complete` is
  /// false the term has others too. Returns a link that is right for a block at line zero.
  Link add(Conditions term, std::uint32_t undecided, bool is_complete);
  /// All the checks, in whole lines.
  Bytes block() const { return block_.view(); }
  void clear();

 private:
  void number_attributes(Bytes steps);

  Catalog& catalog_;
  AttributeHolder attributes_;
  Check common_{};
  Buffer steps_, block_;
  std::optional<Link> only_remainder_;  ///< Shared by the terms that have nothing else left.
};

}  // namespace weir::match
