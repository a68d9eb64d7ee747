#pragma once

#include "matching/filter/cost.h"
#include "matching/index/event_reader.h"

namespace weir::match {

/// Decides whether a filter accepts an event that has passed one of its rows. It lies in a few cache lines of its own,
/// where this header is followed by instructions, and then by the numbers of the attributes that they read. Whatever is
/// large or slow is left to the Filter itself.
struct Check {
  /// The last two say how much of the Filter must yet be run.
  enum class Outcome : std::uint8_t { fails, passes, needs_remainder, needs_filter };

  /// One test. Unless it is required, its result takes the next of 32 bits, for an `any_of` to read.
  struct Instruction {
    /// Each comment says what follows the instruction.
    enum class Op : std::uint32_t {
      between,     ///< An Interval.
      at_least,    ///< A double.
      at_most,     ///< A double.
      among,       ///< `count` keys, each of just one value.
      integers,    ///< The same, on Feature::of_integers().
      present,     ///< Nothing.
      any_of,      ///< `count` masks of earlier results, one of which must be all true.
      texts,       ///< `count` strings, each after a byte for its length.
      like,        ///< A compiled pattern, after a byte for its length.
      arithmetic,  ///< `count` Operations in postfix order, and an Interval for the result.
      comparison,  ///< Only Operations. `source` has a bit for each of the results -1, 0 and 1 that passes.
      constraint,  ///< A Facet and a length, and then `count` keys or else an Interval.
      step,        ///< An Interval of numbers that surely pass, and a Step of a program after its size.
    };
    static constexpr std::size_t kMaxCount = 63, kMaxSource = (1 << 20) - 1;

    Op op : 4;
    std::uint32_t is_required : 1, is_negated : 1, count : 6;
    EventReader::Source source : 20;
  };
  /// One node of an expression. A constant follows it.
  struct Operation {
    static constexpr std::size_t kMaxDepth = 8;

    std::uint32_t opcode : 8;
    AttributeId attribute : 24;
  };

  std::uint32_t tag, handle;
  std::uint16_t work;  ///< An estimate, without the searching of strings.
  std::uint16_t instruction_bytes;
  std::uint8_t attributes;
  std::uint8_t scans;  ///< How often it may read a string.
  Outcome at_best;     ///< If every instruction passes.
  bool may_repeat;     ///< One event may pass several of the filter's rows.

  std::size_t lines() const {
    return Pool::lines_for(sizeof(Check) + instruction_bytes + attributes * sizeof(AttributeId));
  }
  /// Sets `searched` to the length of the longest string that it searched.
  Outcome run(const EventReader& reader, std::size_t event, std::size_t& searched) const;
  /// Gives up the attributes that it names.
  void release(Catalog& catalog) const;
};

/// A link holds the check's line, and in the three lowest bits how many more a run of it reads.
inline Link link_to_check(Pool::Line line, std::size_t bytes_read) {
  return line << 3 | std::min<Link>(Pool::lines_for(bytes_read) - 1, 7);
}
inline Pool::Line line_of(Link link) { return link >> 3; }
inline const Check& check_at(const Pool& pool, Link link) {
  return *reinterpret_cast<const Check*>(pool[line_of(link)]);
}
/// A short check's last line is named repeatedly, which is cheaper than a mispredicted branch.
inline void prefetch_check(const Pool& pool, Link link) {
  const char* check = pool[line_of(link)];
  const std::size_t last = link & 7;
#pragma GCC unroll 4
  for (std::size_t line = 0; line < 4; ++line) prefetch_line(check + std::min(line, last) * Pool::kLineBytes);
  for (std::size_t line = 4; line <= last; ++line) prefetch_line(check + line * Pool::kLineBytes);
}

}  // namespace weir::match
