#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "base/time.h"
#include "weir/error.h"

namespace weir {

/// Records administrators' acts in the log, and holds each back until its line has been written. Telemetry owns it.
/// While the log takes no lines, further acts are refused without one, so what waits here is bounded.
class AuditTrail {
 public:
  using IsWritten = std::function<bool()>;
  using Write = std::function<IsWritten(std::string_view line)>;
  using Then = std::function<void(const Error&)>;

  /// Without a way to write, nothing waits.
  AuditTrail() = default;
  explicit AuditTrail(Write write) : write_(std::move(write)) {}

  /// Calls `then` once the line has been written, or with an error if that takes too long.
  void write_before(std::string_view line, Instant now, Then then);
  /// For an outcome, which nothing need wait for.
  void write(std::string_view line) const;
  /// Does nothing if the same line is waiting or has been written lately.
  void write_unless_recent(const std::string& line, Instant now);
  /// For a request that its sender repeats. It is true once the line has been written lately, and until use_up().
  bool has_written(const std::string& line, Instant now);
  void use_up(const std::string& line) { repeated_.erase(line); }

  /// Returns when to call it again.
  Instant work(Instant now);

 private:
  struct Waiting {
    std::string line;
    IsWritten is_written;
    Instant deadline;
    Then then;
  };

  Write write_;
  std::deque<Waiting> waiting_;
  IsWritten overdue_;                        ///< For the last line that was given up on.
  std::map<std::string, Instant> repeated_;  ///< When each was written, or kNever.
};

}  // namespace weir
