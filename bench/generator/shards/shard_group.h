#pragma once

#include <thread>

#include "base/codec.h"
#include "bench/generator/shards/clock.h"
#include "bench/generator/shards/offset_estimate.h"
#include "bench/generator/shards/socket.h"

namespace weir::bench {

inline constexpr std::uint16_t kDefaultReferencePort = 7390;

/// One shard's connection to the other load processes of a run, and the clock that they share. Shard 0 is the
/// reference: it answers the others' clock probes over UDP, and relays their messages over TCP on the same port. A
/// single shard needs no sockets.
class ShardGroup {
 public:
  /// Shard 0's sockets, which can be made before the other shards are started.
  struct Listeners {
    static Result<Listeners> open(const std::string& host, std::uint16_t port);
    Socket stream, datagram;
  };

  struct ClockQuality {
    Micros error = 0;  ///< The most by which it can have differed from the reference.
    Micros largest_step = 0;
    Micros drift = 0;
  };

  ShardGroup(int index, int count) : index_(index), count_(count) {}

  /// Shard 0 leads and the others join. Each returns once it may call exchange().
  std::optional<Error> lead(Listeners listeners, const KeepWaiting& keep_waiting);
  std::optional<Error> join(const std::string& host, std::uint16_t port, const KeepWaiting& keep_waiting);

  int index() const { return index_; }
  int count() const { return count_; }
  RunClock& clock() { return clock_; }

  /// Waits until every shard has called it, and returns what each brought, by index.
  template <class T>
  Result<std::vector<T>> exchange(const T& mine, const KeepWaiting& keep_waiting) {
    std::vector<T> all;
    for (const std::string& bytes : gather(encoded(mine), keep_waiting))
      if (auto one = decoded<T>(bytes)) all.push_back(std::move(*one));
    if (std::ssize(all) == count_) return all;
    return Error{Code::unavailable, "lost touch with the other shards"};
  }

  /// Stops correcting the clock, and says how good it has been.
  ClockQuality stop_clock_sync();

 private:
  std::vector<std::string> gather(std::string mine, const KeepWaiting& keep_waiting);
  void answer_probes(std::stop_token stop);
  void probe();

  int index_, count_;
  RunClock clock_;
  std::vector<Socket> peers_;  ///< The reference has one for each index. The others have the reference's alone.
  Socket probes_;
  OffsetEstimate estimate_;
  std::jthread clock_thread_;
};

}  // namespace weir::bench
