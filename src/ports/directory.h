#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace weir {

/// The cluster's metadata, and its only source of consensus: a linearizable map with compare-and-swap. Events never
/// wait for it. It is stored in etcd, behind a guard (src/core/directory) that prevents it from ever being rolled back.
/// Callbacks run on the broker's thread, never from inside a call. Keys are text, and values any bytes.
class Directory {
 public:
  /// Rises with every write to any key. Zero means that the key is absent.
  using Revision = std::uint64_t;

  struct Value {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string bytes;
    Revision revision = 0;
  };

  struct Answer {
    bool reached = false;  ///< False after a failure or time-out. A swap may then have happened, or may yet happen.
    bool swapped = false;
    Value value;  ///< The key's value once the operation was done.
  };
  /// Called exactly once, within ten seconds or so.
  using Done = std::function<void(const Answer&)>;

  using Changed = std::function<void(const std::string& key, const Value&)>;

  virtual ~Directory() = default;

  virtual void get(std::string key, Done done) = 0;

  /// Writes `bytes` if the key's revision is `expected`. Empty bytes delete the key.
  virtual void swap(std::string key, Revision expected, std::string bytes, Done done) = 0;

  /// Like swap(), but cheaper, since the answer does not wait until the write can no longer be lost unnoticed. The
  /// caller may use that answer only for its next swap of the key.
  virtual void swap_unconfirmed(std::string key, Revision expected, std::string bytes, Done done) {
    swap(std::move(key), expected, std::move(bytes), std::move(done));
  }

  /// Reports every key under `prefix`, now and after each write, for ever. It may lag, repeat itself and skip values
  /// that were overwritten. Deletions are not reported.
  virtual void watch(std::string prefix, Changed changed) = 0;

  /// Calls `done` once the watch of `prefix` has reported every key that is there now, or with false if that fails.
  /// A directory whose watches do not lag has nothing to wait for.
  virtual void catch_up(const std::string& prefix, std::function<void(bool reached)> done) {
    get(prefix, [done = std::move(done)](const Answer& answer) { done(answer.reached); });
  }

  /// Keeps a value on this broker's disk, to be put back if etcd loses it. Watched keys are kept without this call.
  /// The key must be one that is never deleted.
  virtual void remember(const std::string& /*key*/, const Value&) {}

  /// Revisions below this are from before etcd was last rebuilt without some broker's disk, so even the writes that
  /// were remembered may have been lost.
  virtual Revision rebuilt_at() const { return 0; }

  /// Says whether the key's latest value is one that this build cannot decode, so that operators can be told.
  virtual void set_unreadable(const std::string& /*key*/, bool /*is_unreadable*/) {}

  /// Why the directory cannot be used although etcd answers. Empty if there is no such reason.
  virtual std::string trouble() const { return {}; }

  /// What to tell a user when an answer has just said that the directory was not reached.
  virtual std::string why_unreached() const { return "etcd did not answer"; }

  /// A hint that this broker is about to write a key, or to read one that is just being written. The directory can then
  /// start to connect to the brokers that it will need for that.
  virtual void expect_change() {}
};

}  // namespace weir
