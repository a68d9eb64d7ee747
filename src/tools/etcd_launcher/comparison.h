#pragma once

// Members that start while there is no leader compare their logs before any of them votes. There is no I/O here.
//
// A member whose log has forked answers a leader's entries with its own commit index, which the leader takes for an
// acknowledgement. A leader can then commit entries that nobody else has, and two sound members can fork as well. So a
// forked member stays out until the others have a leader, and they do not count on it.

#include <map>
#include <set>

#include "tools/etcd_launcher/config.h"
#include "tools/etcd_launcher/survey.h"

namespace weir::launcher {

/// A notice begins with this line.
inline constexpr std::string_view kSaysComparing = "waiting to compare logs\n";

/// One member's side of that comparison. Each member shows a notice with its last committed entry, and reads the
/// others'. Of any two, the one that has committed more gives the verdict in its notice, and the other repeats it,
/// unless it sees a fork in entries of its own that are not committed yet. Then its verdict is the one that counts.
/// A member whose etcd is already running cannot show a notice, so it sends one to each member that does.
class LogComparison {
 public:
  enum class Step {
    start,
    await_election,  ///< The others can elect a leader without us, and nothing is known against our log.
    await_the_rest,  ///< A majority is with us, but a comparison with another member is not finished, and may never be.
    await_others,    ///< Too few of them are there.
    await_verdict,   ///< A comparison that we need for a majority is not finished.
    stay_apart,      ///< Our log has forked from another's, and no majority is known to share ours.
    give_up_data,    ///< Every log has forked from every other, so only a new etcd can have a majority.
  };

  /// Both must outlive this.
  LogComparison(const Config& config, const LogEnd& log) : config_(config), log_(log) {}

  std::string notice() const;
  /// Takes a notice that a running member has sent. Anything else is ignored.
  void receive(const std::string& notice);
  /// Reads the others' notices, and says what to do. Call notice() again afterwards.
  Step consider(const Survey& survey);
  /// For a member whose etcd is running. Reads the notices of those that wait, and returns the one to send to them.
  std::string answer(const std::map<std::size_t, std::string>& notices);
  /// For a member in its trial. Whether it began that because a majority seemed to share its log, while one member is
  /// still waiting and knows of a fork, and none is out of reach. If the trial makes no progress then, the logs must be
  /// compared again.
  bool is_in_doubt(const Survey& survey) const;

 private:
  struct Verdict {
    std::string subject;  ///< That member's name and last committed entry, as its notice gave them.
    bool has_forked = false;
  };

  std::string own_subject() const;
  /// Returns whether both members have the verdict.
  bool read_notice(std::size_t other, const std::string& notice);
  bool has_forked_from(std::size_t other) const;
  /// Whether that member may be needed by another, whose log has forked from ours and goes before it. A member that is
  /// behind the fork agrees with both, and only one of them may count on it.
  bool is_claimed_by_a_rival(std::size_t other, const Survey& survey) const;
  /// Whether we and another of three members both lack entries that the third has committed, and it is for us to start
  /// last. The two could otherwise elect each other just as the third starts, and it would vote with a forked log.
  bool should_start_last(const Survey& survey) const;
  bool have_all_forked(const Survey& survey) const;

  const Config& config_;
  const LogEnd& log_;
  std::map<std::size_t, Verdict> verdicts_;     ///< By the index in Config::others. They outlast the member's notice.
  std::map<std::size_t, std::string> notices_;  ///< The last that was read, by the same index.
  std::set<std::size_t> compared_;  ///< Those whose last notice settled the matter, and that are still there.
  bool has_majority_ = false;       ///< As consider() last found.
};

}  // namespace weir::launcher
