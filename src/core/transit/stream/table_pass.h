#pragma once

#include <list>
#include <memory>

#include "base/time.h"
#include "core/transit/stream/last_values.h"
#include "matching/index/index.h"

namespace weir {

/// The filters of one snapshot that must be tried on every last value. A ValueScan owns it, and gives it up by
/// dropping it.
struct TableReader {
  /// A place in the order of publishers and keys, which a pass goes round and round.
  struct Place {
    std::uint64_t lap = 0;
    std::string publisher, key;
    auto operator<=>(const Place&) const = default;
  };
  struct Wanted {
    std::uint64_t number;  ///< Its place among the filters of the snapshot.
    std::string terms;
  };
  struct Row {
    std::uint64_t filter;
    std::shared_ptr<const std::string> stored;
  };

  Offset at = 0;
  std::vector<Wanted> filters;
  std::deque<Row> rows;  ///< Those that have been found. The owner takes them, and lowers `row_bytes`.
  std::size_t row_bytes = 0;
  bool is_done = false;

  // The rest is its pass's.
  std::optional<Place> end;
  std::vector<std::uint32_t> tags;
  std::int64_t work_beyond_share = 0;
  Duration has_delayed_others{};
};

/// Reads a stream's last values once for any number of snapshots, whose filters it keeps in an Index. A snapshot joins
/// wherever the pass has got to, and is done when the pass has come round to there again. Each gets the values as of
/// its own offset. TablePasses owns it.
class TablePass : private CheckObserver {
 public:
  using Readers = std::vector<std::shared_ptr<TableReader>>;

  /// A reader with so many bytes of rows is *full*, and the pass waits for it.
  TablePass(TableReader::Place place, std::size_t most_row_bytes)
      : place_(std::move(place)), most_row_bytes_(most_row_bytes) {}

  const TableReader::Place& place() const { return place_; }
  bool empty() const { return readers_.empty(); }
  void add(std::shared_ptr<TableReader> reader);
  /// Takes out the readers that hold the rest up, each lot of which should go on in a pass of its own.
  std::vector<Readers> take_hindrances(Instant now);
  /// Returns false if it must wait for a full reader, or has none left.
  bool run(const LastValues& values, std::int64_t& budget);

 private:
  struct Entry {
    TableReader* reader = nullptr;  ///< Null once that has left.
    std::uint64_t filter = 0;
    Index::Handle handle = 0;
  };
  /// What a key had for the readers whose offsets are from `since` to `through`.
  struct Version {
    Bytes stored;
    Offset since, through;
  };

  bool on_check(std::uint32_t tag, Work work, std::size_t) override;
  void on_walk(std::uint32_t tag, Work work) override { on_check(tag, work, 0); }
  /// The edge checks the whole filter anyway.
  Verdict run_long_check(std::uint32_t, const LongCheck&, std::size_t) override { return Verdict::accept; }
  bool wants(std::uint32_t) const override { return true; }

  bool is_full(const TableReader& reader) const { return reader.row_bytes >= most_row_bytes_; }
  template <class Test>
  Readers take_if(Test test);
  /// Returns false if the budget was not enough.
  bool update_index(std::int64_t& budget);
  /// Returns how many keys it has passed.
  std::size_t gather(const LastValues& values);
  void add_versions(const LastValues& values, const LastValues::Tables::value_type& table, Bytes key,
                    const LastValues::Value& value);
  void match_gathered();

  TableReader::Place place_;
  const std::size_t most_row_bytes_;
  Readers readers_;              ///< In the order in which they will be done.
  std::vector<Offset> offsets_;  ///< Theirs, sorted. It is empty if that has to be done again.
  Instant waiting_since_ = kNever;

  Index index_;
  Index::Scratch scratch_;
  Matches matches_;
  std::vector<Entry> entries_;  ///< By tag.
  std::vector<std::uint32_t> free_tags_, tags_to_remove_;
  std::size_t group_size_ = 1;
  std::vector<Version> versions_;
  std::vector<Bytes> events_;
  Work work_of_group_ = 0;
};

/// The passes over one stream's last values. New snapshots join the first, and any others are for those that have had
/// to leave it. The QueryServer owns it.
class TablePasses {
 public:
  explicit TablePasses(std::size_t most_row_bytes) : most_row_bytes_(most_row_bytes) {}

  /// A filter that would read fewer bytes of values than this has no need of a pass.
  std::size_t least_bytes() const { return most_row_bytes_; }
  bool empty() const { return !first_ && others_.empty(); }
  void add(std::shared_ptr<TableReader> reader);
  /// Returns whether any pass could go on. The passes take turns at the budget.
  bool run(const LastValues& values, std::int64_t budget, Instant now);

 private:
  bool run(TablePass& pass, const LastValues& values, std::int64_t& budget, Instant now);

  const std::size_t most_row_bytes_;
  std::optional<TablePass> first_;
  std::list<TablePass> others_;
};

}  // namespace weir
