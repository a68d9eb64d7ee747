#pragma once

#include "core/transit/stream/table_pass.h"
#include "matching/filter/filter.h"

namespace weir {

/// Finds the last values that some filters' terms accept, as of one offset, a slice at a time. The values may change
/// between slices. If every term names the first attribute of a publisher's key, it looks only at those keys. A
/// filter that would read much of the values is left to a TablePass, which it shares with other scans.
class ValueScan {
 public:
  /// `filters` is as in flow::ReadValues. Without `passes` it reads everything itself.
  ValueScan(Offset at, Bytes filters, TablePasses* passes = nullptr) : at_(at), passes_(passes) {
    unread_.append(filters);
  }

  Offset at() const { return at_; }
  /// Adds rows, as flow::QueryAnswer has them, until `rows` has so many bytes or the budget is spent. Returns true
  /// after the last. The offset must be readable.
  bool run(const LastValues& values, Buffer& rows, std::size_t bytes, std::int64_t& budget);
  /// Whether run() can do nothing until its pass has gone on.
  bool awaits_pass() const { return has_joined_ && reader_->rows.empty() && !reader_->is_done; }

 private:
  bool read_alone(const LastValues& values, Buffer& rows, std::size_t bytes, std::int64_t& budget);
  /// Looks at one more table, to see how much the filter would read.
  void plan(const LastValues& values, std::int64_t& budget);
  bool take_from_pass(Buffer& rows, std::size_t bytes, std::int64_t& budget);
  void begin_filter(std::int64_t& budget);
  void begin_table(const LastValues::Tables::value_type& table, std::int64_t& budget);
  bool may_accept(Bytes event, std::int64_t& budget) const;

  const Offset at_;
  TablePasses* const passes_;
  std::shared_ptr<TableReader> reader_;
  bool has_joined_ = false;
  Buffer unread_;
  std::uint64_t filters_begun_ = 0;
  bool is_in_filter_ = false, is_planning_ = false;
  std::string encoded_terms_;
  std::uint64_t bytes_to_read_ = 0;
  std::vector<Term> terms_;
  std::vector<Filter> compiled_terms_;
  std::string publisher_;              ///< Whose table is being read, or was read last.
  std::vector<std::string> prefixes_;  ///< Of the keys that are left to read there. The next is at the back.
  std::string next_key_;               ///< Where to go on within that, if it has been begun.
};

}  // namespace weir
