#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "tests/sim/world/random.h"

namespace weir::sim {

/// How much of a run is printed.
enum class Trace { nothing, story, frames };

/// Simulated time, the queue of actions that are due, and the source of random numbers. Whoever starts a run owns one.
/// Nothing may use another clock or source of randomness, so that a run is a function of its seed alone.
class World {
 public:
  explicit World(std::uint64_t seed, Trace trace = Trace::nothing) : seed_(seed), random_(seed), trace_(trace) {}

  /// True time since the run began. Processes have clocks of their own.
  Duration now() const { return now_; }
  /// For the noise of the hardware: delays, torn writes and the like.
  Random& random() { return random_; }
  /// The stream for one choice of a random run. It depends only on the seed and the name, so a choice that is added or
  /// removed changes no other.
  Random& random(std::string_view choice);

  /// Actions due at the same time happen in the order asked.
  void after(Duration delay, std::function<void()> action);
  void run_for(Duration time);
  /// Looks at `done` once every `step`. Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit, Duration step = 1ms);

  bool tracing(Trace level = Trace::story) const { return trace_ >= level; }
  template <class... Arguments>
  void note(std::string_view who, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing()) print(who, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Counts a fault or a rare path, since a run that reached none proves little.
  void count(std::string_view what, std::uint64_t times = 1) { counts_[std::string(what)] += times; }
  const std::map<std::string, std::uint64_t>& counts() const { return counts_; }

  /// Folds these bytes and the time into the digest, which two runs of one seed must share.
  void add_to_digest(Bytes bytes);
  std::uint64_t digest() const { return digest_; }

 private:
  struct Due {
    Duration time;
    std::uint64_t order;
    std::function<void()> action;
  };

  static bool later(const Due& a, const Due& b) { return a.time != b.time ? a.time > b.time : a.order > b.order; }
  void print(std::string_view who, std::string_view text) const;

  std::uint64_t seed_;
  Random random_;
  std::map<std::string, Random> choices_;
  Trace trace_;
  Duration now_{};
  std::uint64_t asked_ = 0, digest_ = 0;
  std::vector<Due> queue_;  ///< A heap.
  std::map<std::string, std::uint64_t> counts_;
};

inline double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace weir::sim
