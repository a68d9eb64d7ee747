#include "tools/etcd_launcher/watchdog.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>
#include <utility>

#include "runtime/os/process.h"
#include "tools/etcd_launcher/authority_watch.h"
#include "tools/etcd_launcher/election_timeout.h"
#include "tools/etcd_launcher/etcd_api.h"
#include "tools/etcd_launcher/peer_port.h"
#include "tools/etcd_launcher/remote_exec.h"

namespace weir::launcher {
namespace {

constexpr Duration kWatchdogInterval = 1s;
/// A sound member may be out of step for a moment. Counting checks, and not seconds, keeps a pause from looking long.
constexpr int kMostChecksOutOfStep = 10;

/// Zero if that member does not answer, or does not list ours.
std::uint64_t our_id_in(const std::optional<std::vector<ListedMember>>& members, const Config& config) {
  if (!members) return 0;
  const auto ours = std::ranges::find(*members, config.url_of(config.self.peer()), &ListedMember::peer_url);
  return ours == members->end() ? 0 : ours->id;
}

bool is_shut_out(EtcdApi& api, const Config& config, bool is_founding) {
  const auto own_list = api.members_at(config.self);
  const std::uint64_t own_id = our_id_in(own_list, config);
  const auto disagrees = [&](const Member& other) {
    const std::uint64_t id = our_id_in(api.members_at(other), config);
    return id != 0 && id != own_id;
  };
  if (own_id == 0 || std::ranges::none_of(config.others, disagrees)) return false;
  // The member that disagrees may be the one that is out of date.
  const Survey survey = api.survey();
  if (survey.leader) {
    // While etcd replays the log of a member that has rejoined, it lists that member's former ID for a moment.
    const std::optional<LogEnd> log = read_log_end(config.data);
    return our_id_in(survey.leader->members, config) != (log && log->member != 0 ? log->member : own_id);
  }
  return is_founding && has_never_served(*own_list) && survey.has_rival_proposal(config.self.name, own_id);
}

/// Notices that the member has stopped following the leader, as one does whose log has forked from the leader's.
class StallWatch {
 public:
  bool is_stalled(EtcdApi& api, const Config& config) {
    const std::optional<Standing> previous = std::exchange(standing_, api.standing_of(config.self));
    const bool stands_still = standing_ && standing_ == previous && standing_->hears_leader;
    const std::optional<Leader> leader = stands_still ? api.survey().leader : std::nullopt;
    const bool is_out = leader && is_out_of_step(*standing_, *leader, config.url_of(config.self.peer()));
    checks_ = is_out ? checks_ + 1 : 0;
    return checks_ >= kMostChecksOutOfStep;
  }

 private:
  std::optional<Standing> standing_;
  int checks_ = 0;
};

/// Notices that the member has no leader because its paths are longer than they were known to be when it started.
class ElectionWatch {
 public:
  bool needs_longer_timeout(EtcdApi& api, const Config& config) {
    const std::optional<Standing> standing = api.standing_of(config.self);
    checks_ += !standing || !standing->knows_leader;  // Not only in a row, since leaders may come and go.
    if (checks_ < kMostChecksOutOfStep) return false;
    checks_ = 0;
    return is_election_timeout_too_short(config);
  }

 private:
  int checks_ = 0;
};

/// Compares logs with each member that starts. It has a thread of its own, since they wait for it.
[[noreturn]] void answer_starting_members(const Config& config, const tls::Context& tls) {
  for (EtcdApi api(config, tls);; std::this_thread::sleep_for(kWatchdogInterval)) {
    const auto notices = api.notices();
    if (notices.empty()) continue;
    const std::optional<LogEnd> log = read_log_end(config.data);
    if (!log) continue;
    LogComparison comparison(config, *log);
    api.answer_notices(notices, comparison);
  }
}

/// Brings etcd's record of where that member runs up to our plan, and returns whether nothing is left to do. It records
/// only an address that etcd lists, since the plan may be out of date, or name a move that has not been made yet.
bool has_recorded_home(EtcdApi& api, const Config& config, const Member& member) {
  const std::optional<Home> home = api.read_home(config.self, member);
  if (!home) return false;
  if (home->moves >= config.moves) return true;
  const auto members = api.members_at(config.self);
  if (!members) return false;
  if (std::ranges::count(*members, config.url_of(member.peer()), &ListedMember::peer_url) == 0) return true;
  api.record_home(config.self, member, *home);
  return false;
}

/// The records are lost with etcd's data, and a member that founds a new etcd does not rejoin, which would write its
/// own. That member may also be down, so each one speaks for all. This has a thread of its own, since it waits for a
/// majority.
void record_homes(const Config& config, const tls::Context& tls) {
  EtcdApi api(config, tls);
  std::vector<Member> left = config.others;
  left.push_back(config.self);
  while (!left.empty()) {
    std::this_thread::sleep_for(kWatchdogInterval);
    std::erase_if(left, [&](const Member& member) { return has_recorded_home(api, config, member); });
  }
}

/// Any member's alarm stops all writes, and one that is dead or has been replaced cannot withdraw its own.
void withdraw_space_alarms(EtcdApi& api, const Config& config, std::uint64_t own_id) {
  const auto members = api.members_at(config.self);
  if (!members) return;
  for (const std::uint64_t raiser : api.members_with_space_alarms()) {
    const auto listed = std::ranges::find(*members, raiser, &ListedMember::id);
    if (raiser == own_id || listed == members->end() || !api.answers_at(listed->peer_url))
      api.withdraw_space_alarm(raiser);
  }
}

/// This has a thread of its own, since defragmenting may take long.
[[noreturn]] void maintain(const Config& config, const tls::Context& tls, std::atomic<bool>& is_defragmenting) {
  constexpr std::uint64_t kDefaultQuota = 2ull << 30;
  const std::uint64_t given = config.number_in_option("--quota-backend-bytes=").value_or(0);
  const std::uint64_t quota = given ? given : kDefaultQuota;
  for (EtcdApi api(config, tls);;) {
    std::this_thread::sleep_for(3 * kWatchdogInterval);
    const std::optional<Space> space = api.own_space();
    if (!space || !space->has_alarm) continue;
    if (space->bytes < quota / 10 * 9) {
      withdraw_space_alarms(api, config, space->member);
    } else if (space->bytes_in_use < space->bytes / 10 * 9) {
      is_defragmenting = true;
      if (api.defragment()) os::log("etcd_defragmented", config.self.name + ", because etcd had run out of space");
      is_defragmenting = false;
    }
  }
}

/// Turns the member back into the launcher that it began as. This process is a copy of that, so it has the same program
/// and arguments, even if the program's file has been replaced since.
void relaunch(pid_t member, const Config& config) {
  std::vector<std::string> command;
  std::ifstream arguments("/proc/self/cmdline");
  for (std::string word; std::getline(arguments, word, '\0');) command.push_back(word);
  std::error_code ignored;
  const std::string process = std::filesystem::read_symlink("/proc/self", ignored);
  const auto error = exec_in(member, "/proc/" + process + "/exe", command);
  if (!error) return;
  os::log("etcd_not_relaunched", config.self.name + " stops, and must be started again: " + error->message);
  kill(member, SIGKILL);
}

}  // namespace

void start_watchdog(const Config& config, Certificates& certificates, bool is_founding) {
  // An earlier watchdog that has relaunched this process is still its child.
  while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  const pid_t member = getpid();
  const pid_t child = fork();
  if (child < 0) os::log("etcd_unwatched", os::last_error("cannot start a process").message);
  if (child > 0) prctl(PR_SET_PTRACER, child);  // Some kernels let a child trace its parent only by this permission.
  if (child != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const tls::Context& tls = certificates.as_client();
  AuthorityWatch authority_watch(config);
  std::thread([&certificates] { certificates.keep_renewing({}); }).detach();
  EtcdApi api(config, tls);
  std::thread(answer_starting_members, std::cref(config), std::cref(tls)).detach();
  if (config.moves > 0) std::thread(record_homes, std::cref(config), std::cref(tls)).detach();
  std::atomic<bool> is_defragmenting = false;
  std::thread(maintain, std::cref(config), std::cref(tls), std::ref(is_defragmenting)).detach();
  StallWatch stall_watch;
  ElectionWatch election_watch;
  PeerPortCloser peer_port_closer;
  while (getppid() == member) {
    std::this_thread::sleep_for(kWatchdogInterval);
    if (is_shut_out(api, config, is_founding))
      os::log("etcd_shut_out", config.self.name + " starts again, because the others have founded a new etcd");
    else if (!is_defragmenting && stall_watch.is_stalled(api, config))
      os::log("etcd_stalled", config.self.name + " starts again, because it takes no entries from the leader");
    else if (!is_defragmenting && election_watch.needs_longer_timeout(api, config))
      os::log("etcd_far_apart", config.self.name + " starts again, with more time for elections");
    else if (!is_defragmenting && peer_port_closer.needs_restart(api, config))
      os::log("etcd_closing", config.self.name + " starts again, to ask its peers for certificates too");
    else if (!is_defragmenting && authority_watch.needs_restart(api))
      os::log("etcd_authority_changed", config.self.name + " starts again, to read the authority's certificate");
    else
      continue;
    relaunch(member, config);
    break;
  }
  _exit(0);
}

}  // namespace weir::launcher
