#pragma once

// Members that start while there is no leader compare their logs before any of them votes. There is no I/O here.
//
// A member whose log has forked answers a leader's entries with its own commit index, which the leader takes for an
// acknowledgement. A leader can then commit entries that nobody else has, and two sound members can fork as well. So a
// forked member stays out until the others have a leader, and they do not count on it.

#include <map>

#include "tools/etcd_launcher/config.h"
#include "tools/etcd_launcher/survey.h"

namespace weir::launcher {

/// A notice begins with this line.
inline constexpr std::string_view kSaysComparing = "waiting to compare logs\n";

/// One member's side of that comparison. Each member shows a notice with its last committed entry, and reads the
/// others'. Of any two, the one that has committed more gives the verdict in its notice, and the other repeats it.
class LogComparison {
 public:
  enum class Step {
    start,
    await_election,  ///< The others can elect a leader without us, and nothing is known against our log.
    await_the_rest,  ///< A majority is with us, but a comparison with another member is not finished, and may never be.
    await_others,    ///< Too few of them are there.
    await_verdict,   ///< A comparison that we need for a majority is not finished.
    stay_apart,      ///< Our log has forked from another's, and no majority is known to share ours.
  };

  /// Both must outlive this.
  LogComparison(const Config& config, const LogEnd& log) : config_(config), log_(log) {}

  std::string notice() const;
  /// Reads the others' notices, and says what to do. Call notice() again afterwards.
  Step consider(const Survey& survey);

 private:
  struct Verdict {
    std::string subject;  ///< That member's name and last committed entry, as its notice gave them.
    bool has_forked = false;
  };

  std::string own_subject() const;
  /// Returns whether both members have the verdict.
  bool read_notice(std::size_t other, const std::string& notice);

  const Config& config_;
  const LogEnd& log_;
  std::map<std::size_t, Verdict> verdicts_;  ///< By the index in Config::others. They outlast the member's notice.
};

}  // namespace weir::launcher
