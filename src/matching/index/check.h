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

  /// A test and a jump forward, from which any AND and OR can be made. The check passes if it reaches its end.
  struct Instruction {
    enum class Op : std::uint32_t {
      // These are followed by two keys, and are all run by the same code, which has no branch.
      between,
      outside,
      either,
      neither,
      // These are followed by Details, and then by what each comment says.
      keys,        ///< `count` keys, each of just one value.
      integers,    ///< The same, on Feature::of_integers().
      present,     ///< Nothing.
      texts,       ///< The fingerprint() of each of `count` strings, their offsets and their end's, and the strings.
      like,        ///< A compiled pattern.
      arithmetic,  ///< `count` Operations in postfix order, and an Interval for the result.
      comparison,  ///< Only Operations. `source` has a bit for each of the results -1, 0 and 1 that passes.
      constraint,  ///< A Facet and a length, and then `count` keys or else an Interval.
      range,       ///< A Range of strings.
      rounded,     ///< An Interval whose ends were rounded, so that only the remainder can judge a number on one.
      unknown,     ///< Nothing. Only the remainder can make this test.
    };
    static constexpr std::uint32_t kFail = 511, kMaxSource = (1 << 18) - 1;

    std::uint32_t jumps_if : 1;  ///< The result of the test on which it jumps.
    Op op : 4;
    std::uint32_t target : 9;  ///< Where it jumps, in units of its own size from the first instruction, or kFail.
    EventReader::Source source : 18;
  };
  struct Details {
    std::uint8_t count;
    bool is_negated;
    std::uint16_t bytes;  ///< Of what follows, without the padding that aligns the next instruction.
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
  Outcome at_best;     ///< If the instructions pass.
  bool may_repeat;     ///< One event may pass several of the filter's rows.

  const char* instructions() const { return reinterpret_cast<const char*>(this + 1); }
  bool is_empty() const { return instruction_bytes == 0 && at_best == Outcome::passes; }
  std::size_t lines() const {
    return Pool::lines_for(sizeof(Check) + instruction_bytes + attributes * sizeof(AttributeId));
  }
  /// Sets `searched` to the length of the longest string that it searched.
  Outcome run(const EventReader& reader, std::size_t event, std::size_t& searched) const;
  /// Gives up the attributes that it names.
  void release(Catalog& catalog) const;

  static std::uint8_t fingerprint(Bytes text);
};

/// A link holds the check's line, and in the three lowest bits about how many lines a run of it reads.
inline constexpr std::uint8_t kLinesOfALink[] = {1, 2, 3, 4, 6, 8, 12, 16};
inline Link link_to_check(Pool::Line line, std::size_t bytes_read) {
  Link size = 0;
  while (size < 7 && kLinesOfALink[size] < Pool::lines_for(bytes_read)) ++size;
  return line << 3 | size;
}
inline Pool::Line line_of(Link link) { return link >> 3; }
inline const Check& check_at(const Pool& pool, Link link) {
  return *reinterpret_cast<const Check*>(pool[line_of(link)]);
}
/// A short check's last line is named repeatedly, which is cheaper than a mispredicted branch.
inline void prefetch_check(const Pool& pool, Link link) {
  const char* check = pool[line_of(link)];
  const std::size_t last = kLinesOfALink[link & 7] - 1;
#pragma GCC unroll 4
  for (std::size_t line = 0; line < 4; ++line) prefetch_line(check + std::min(line, last) * Pool::kLineBytes);
  for (std::size_t line = 4; line <= last; ++line) prefetch_line(check + line * Pool::kLineBytes);
}

}  // namespace weir::match
