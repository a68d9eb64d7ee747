#pragma once

namespace weir {

/// Whose work a turn of the broker does. Transit has the links to peers, the streams, the relays and the journal. The
/// shard has the edge with its session groups, the clients and all that is rare. A broker with one thread takes whole
/// turns.
enum class Turn { whole, transit, shard };

/// The lock that guards whatever a broker's two threads share: its clock, telemetry, accounts, links, journal and the
/// network's buffers. Each thread holds it during its turns. The runtime and the simulator implement it.
class StateLock {
 public:
  virtual ~StateLock() = default;

  /// The transit thread may take turns from this call until lock() returns.
  virtual void unlock() = 0;
  virtual void lock() = 0;
};

/// Lets go of a lock for as long as it lives. With a null lock, as in a broker of one thread, it does nothing.
class Unlocked {
 public:
  explicit Unlocked(StateLock* lock) : lock_(lock) {
    if (lock_) lock_->unlock();
  }
  Unlocked(const Unlocked&) = delete;
  ~Unlocked() {
    if (lock_) lock_->lock();
  }

 private:
  StateLock* const lock_;
};

}  // namespace weir
