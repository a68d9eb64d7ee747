#pragma once

#include <span>

#include "matching/index/row.h"

namespace weir::match {

/// A row or a signature in four bytes. If the two have a bit in common, the event fails the row. Reading rows is mostly
/// waiting for memory, so a large page has their digests side by side, and only the rows that pass those are read.
using Digest = std::uint32_t;

/// Makes the digests of one table. Each column gets a few of the bits, which divide its bytes into equal runs. An event
/// has the bit of its own run, and a row those of the runs in which no byte passes.
class Digester {
 public:
  /// How a table's first terms have used a column.
  struct Usage {
    void add(Test test, float share);

    float tests = 0, passing = 0;  ///< The second sums the share that each test passes.
    std::uint16_t bins = 0;        ///< Those in which some test passes a byte.
    bool has_absence = true;       ///< Byte zero stands for it. Such an event has all of the column's bits.
    bool has_whole_bins = true;    ///< No test divides one.
  };

  /// Call it once. Digests that were made before stay valid, since they are zero.
  void share_out_bits(std::span<const Usage> columns);
  bool has_bits(std::size_t column) const { return fields_[column].bits > 0; }

  Digest of(std::size_t column, Test test) const;
  Digest of(const Row& row) const;
  Digest of(const Signature& signature) const {
    Digest digest = 0;
    for (const std::size_t column : std::span(columns_).first(count_)) {
      const Field field = fields_[column];
      digest |= Digest{1} << (field.first + field.run_of(signature[column])) |
                (field.if_zero & -Digest{signature[column] == 0});
    }
    return digest;
  }

 private:
  struct Field {
    unsigned run_of(unsigned byte) const {
      return std::min(std::max(int(byte) - start, 0) * runs_in_65536 >> 16, bits - 1);
    }
    /// A bit for each run that has one of the bytes, counted from the field's first.
    std::uint64_t runs_of(unsigned from, unsigned to) const { return (2ull << run_of(to)) - (1ull << run_of(from)); }

    std::uint8_t first = 0, bits = 0;
    std::uint8_t start = 0;  ///< Bytes below this belong to the first run.
    int runs_in_65536 = 0;
    Digest if_zero = 0;
  };

  std::array<Field, sizeof(Signature)> fields_;            ///< By column.
  std::array<std::uint8_t, sizeof(Signature)> columns_{};  ///< Those that have bits.
  std::size_t count_ = 0;
};

}  // namespace weir::match
