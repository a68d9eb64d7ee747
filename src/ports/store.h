#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"

namespace weir {

/// Direct access to etcd: a map with compare-and-swap that is linearizable only for as long as its disks can be
/// trusted. A restore from backup, or a member that returns with an old or empty disk, takes it back to an earlier
/// state, from which it hands out the same revisions again. If some member keeps the later state, the store has forked,
/// and may answer from either branch. Answers therefore carry the evidence that is needed to notice that.
///
/// Only src/core/directory uses this port. It gives the rest of the broker a Directory, which is never rolled back.
/// Callbacks run on the broker's thread, never from inside a call. Keys are text, and values any bytes.
class Store {
 public:
  /// Rises with every write to any key. Zero means that the key is absent.
  using Revision = std::uint64_t;

  struct Value {
    std::string bytes;
    Revision revision = 0;
  };

  /// Identifies one write. The store remembers the latest revision at which each writer wrote, so it can tell whether
  /// it still has this write even after other writers have used the same revision again.
  struct WriteId {
    static constexpr int kFieldNumbers[] = {1, 2};
    Revision revision = 0;  ///< Zero stands for no write, which every store has.
    std::uint64_t writer = 0;

    friend bool operator==(const WriteId&, const WriteId&) = default;
  };

  using Writes = std::vector<WriteId>;
  /// The most writes that one operation may require.
  static constexpr std::size_t kMostRequired = 64;

  struct Answer {
    bool reached = false;  ///< False after a failure or time-out. A swap may then have happened, or may yet happen.
    /// The store lacks a required write, and so it did nothing. Operations may share a transaction, so this may also
    /// be the answer to one that required less than another that was waiting at the same time.
    bool lacks_required = false;
    bool swapped = false;
    Value value;     ///< The key's value once the operation was done.
    WriteId newest;  ///< The store's newest write at that moment.
    /// How many times this process has lost contact with the store, or seen it elect a leader. The store cannot have
    /// gone back between two answers that have the same count.
    std::uint64_t interruptions = 0;
    std::string refusal = {};  ///< If `reached` is false because the store refused the operation, this is its reason.
  };
  /// Called exactly once, within ten seconds or so.
  using Done = std::function<void(const Answer&)>;

  virtual ~Store() = default;

  virtual void get(std::string key, Writes required, Done done) = 0;

  /// Writes `bytes` if the key's revision is `expected`. Empty bytes delete the key.
  virtual void swap(std::string key, Revision expected, std::string bytes, Writes required, Done done) = 0;

  struct Page {
    bool reached = false;
    bool has_more = false;
    std::vector<std::pair<std::string, Value>> values;  ///< In the order of their keys.
  };
  /// Reads the first few keys that sort after `after` and before `end`. The page does not show whether the store has
  /// gone back.
  virtual void list(std::string after, std::string end, std::function<void(const Page&)> done) = 0;

  /// Reports every key under `prefix`, now and after each write. It may lag, repeat itself and skip values
  /// that were overwritten. Deletions are not reported. After the store has gone back, it reports every key again.
  virtual void watch(std::string prefix, std::function<void(const std::string& key, const Value&)> changed) = 0;
  /// Ends the watches of exactly that prefix. Reports that are on their way may still come.
  virtual void unwatch(std::string prefix) = 0;

  /// So many brokers share the store that each should leave this long between requests that it adds of its own accord.
  virtual void set_pace(Duration) {}
};

}  // namespace weir
