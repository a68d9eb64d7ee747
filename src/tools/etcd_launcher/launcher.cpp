#include "tools/etcd_launcher/launcher.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <random>
#include <thread>
#include <utility>

#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "tools/etcd_launcher/announcement.h"
#include "tools/etcd_launcher/comparison.h"
#include "tools/etcd_launcher/election_timeout.h"
#include "tools/etcd_launcher/etcd_api.h"
#include "tools/etcd_launcher/etcd_process.h"
#include "tools/etcd_launcher/peer_port.h"
#include "tools/etcd_launcher/trial_judge.h"
#include "tools/etcd_launcher/waiting.h"
#include "tools/etcd_launcher/watchdog.h"

namespace weir::launcher {
namespace {

namespace fs = std::filesystem;

/// How long a member with data waits for a majority whose logs agree with its own. Then it tries without, since etcd's
/// voters need not be those of the plan.
constexpr Duration kLongestComparison = 60s;
constexpr Duration kRetryDamaged = 30s;
/// A process that has been killed keeps its ports and locks until its last thread has left the kernel.
constexpr Duration kPredecessorWait = 10s;
/// How long the members of an etcd that has just been founded get to record where they run.
constexpr Duration kRecordWait = 5s;
constexpr int kMostFailedJoins = 5;

/// Discarded data is moved to one of these folders. There are two, so that the files of an unfinished start never
/// overwrite the data of a voting member.
constexpr const char* kSetAside = "set-aside";
constexpr const char* kLeftOver = "left-over";

/// This file says at which address the member last ran on its data.
constexpr const char* kAddressFile = "address";

std::string random_token() {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}", kTokenMark, random(), random());
}

/// Tells the other launchers, at our peer port, why no etcd runs here.
Result<std::unique_ptr<Announcement>> announce(const Config& config, const tls::Context& tls, std::string_view text) {
  auto listener = os::listen_on({config.listen_host, config.self.peer().port});
  if (!listener) return listener.error();
  return std::make_unique<Announcement>(std::move(*listener), config.is_peer_port_secure() ? tls : tls::Context(),
                                        text);
}

/// Locks the data folder, if no other launcher has it and no etcd has our ports. This keeps us from judging the data of
/// a member that is running.
Result<os::Descriptor> claim_member(const Config& config) {
  auto lock = os::lock_folder(config.data);
  if (!lock) return lock;
  for (const std::uint16_t port : {config.self.client.port, config.self.peer().port}) {
    const auto listener = os::listen_on({config.listen_host, port});
    if (!listener) return listener.error();
  }
  return lock;
}

Result<os::Descriptor> claim_member_once_free(const Config& config) {
  for (const Instant deadline = now() + kPredecessorWait;; wait_a_moment()) {
    auto lock = claim_member(config);
    if (lock || now() > deadline) return lock;
  }
}

std::optional<Error> record_address(const Config& config) {
  if (address_in_data(config.data) == config.self.peer().text()) return std::nullopt;
  return os::replace_file(config.data / kAddressFile, config.self.peer().text());
}

/// Does all the checks and repairs that come before etcd is started for good. launcher.h lists the rules that it keeps.
class Launcher {
 public:
  Launcher(Config& config, tls::Context as_client, tls::Context as_server)
      : config_(config),
        own_url_(config.url_of(config.self.peer())),
        as_server_(std::move(as_server)),
        api_(config, std::move(as_client)) {}

  /// Returns once it is safe to start etcd, and says how.
  Result<Bootstrap> prepare() {
    while (!ready_) {
      const std::optional<LogEnd> log = read_log_end(config_.data);
      config_.has_closed_peer_port = log && is_peer_port_marked_closed(config_);
      if (auto error = log ? check_data(*log) : start_empty()) return *error;
    }
    if (auto error = record_address(config_)) return *error;
    return *ready_;
  }

 private:
  using Outcome = TrialJudge::Outcome;

  std::optional<Error> check_data(const LogEnd& log) {
    ShownLog shown(config_, log);
    const auto elected = await_election(log, shown.comparison);
    if (!elected) return elected.error();
    if (std::exchange(have_all_forked_, false)) {
      os::log("etcd_data_unfit", config_.self.name + ": no two members share a log, so they found a new etcd");
      return move_data_to(kSetAside);
    }
    const std::optional<Leader>& leader = *elected;
    if (leader) {
      if (const auto flaw = flaw_in(log, *leader, own_url_)) return give_up_data(*leader, log, *flaw);
    }
    // etcd calls the members that its data names, as the member that wrote it. That one may still be running.
    if (const auto address = address_in_data(config_.data); address && *address != config_.self.peer().text()) {
      const std::string why = "its data is that of the member at " + *address;
      if (leader) return give_up_data(*leader, log, why);
      return Error{Code::invalid_config, fmt::format("{} cannot start, since {}", config_.self.name, why)};
    }
    const Outcome outcome = judge_.run_trial(Bootstrap::resume(config_), log, shown, leader.has_value());
    if (outcome == Outcome::has_rival) return move_data_to(kLeftOver);
    if (outcome == Outcome::healthy) ready_ = Bootstrap::resume(config_);
    if (outcome == Outcome::healthy || outcome == Outcome::interrupted) return std::nullopt;
    if (outcome == Outcome::failed && !judge_.starts_on_an_empty_folder())
      return Error{Code::invalid_config, "etcd fails even on an empty folder, so its data has been left alone"};

    // The leader that we saw may have depended on the trial's vote.
    const std::string why =
        outcome == Outcome::failed ? "etcd exits when started on it" : "its history is not the others'";
    const auto announcement = announce(config_, as_server_, kSaysDamaged);
    if (!announcement) return announcement.error();
    for (const Instant retry_at = now() + kRetryDamaged; now() < retry_at; wait_a_moment()) {
      const Survey survey = api_.survey();
      // Data that failed with no majority to ask gets another trial first, since it may have failed for that reason.
      if (survey.leader) return leader ? give_up_data(*survey.leader, log, why) : std::nullopt;
      waits_.report("for a majority of the other members, to replace this member's data: " + why);
    }
    return std::nullopt;
  }

  /// Waits for the others to elect a leader. It returns none if they need our vote, and our log agrees with theirs.
  Result<std::optional<Leader>> await_election(const LogEnd& log, LogComparison& comparison) {
    using Step = LogComparison::Step;
    const auto announcement = announce(config_, as_server_, comparison.notice());
    if (!announcement) return announcement.error();
    // Only now, or members without data would take us for absent while a frozen one holds up the survey.
    config_.election_timeout = needed_election_timeout(config_);
    Survey survey = api_.survey();
    TrialClock clock;
    Instant deadline = clock.read() + kLongestComparison;
    Instant all_forked_since = kNever;
    for (Instant free_since = kNever; !survey.leader && clock.read() < deadline; survey = api_.survey()) {
      for (const std::string& notice : (*announcement)->take_received()) comparison.receive(notice);
      const Step step = comparison.consider(survey);
      // The member that is away can settle which of two forked logs goes on.
      if (step == Step::stay_apart && std::ranges::count(survey.others, Presence::unreachable) > 0)
        deadline = clock.read() + kLongestComparison;
      (*announcement)->say(comparison.notice());
      if (step == Step::give_up_data) {
        // The others must read this notice first, or they would keep their data.
        all_forked_since = std::min(all_forked_since, clock.read());
        deadline = clock.read() + kLongestComparison;
        have_all_forked_ = clock.read() - all_forked_since > kElectionWait;
        if (have_all_forked_) break;
      } else {
        all_forked_since = kNever;
      }
      const bool is_free_to_start = step == Step::await_election || step == Step::await_the_rest;
      free_since = is_free_to_start ? std::min(free_since, now()) : kNever;
      if (step == Step::start || (is_free_to_start && now() - free_since > kElectionWait)) break;
      // A founder shows its proposal only while its etcd runs, and has nothing to compare.
      if (step == Step::await_others && log.term <= 1) break;
      if (step == Step::await_others) waits_.report("without a vote, until a majority of the members has started");
      if (step == Step::await_verdict) waits_.report("without a vote, until another member has compared logs with it");
      if (step == Step::stay_apart) waits_.report("without a vote, because its log and another member's have forked");
      wait_a_moment();
    }
    return survey.leader;
  }

  std::optional<Error> give_up_data(const Leader& leader, const LogEnd& log, const std::string& why) {
    // The former machine of a member that has moved has no use for new data, so it keeps what it has.
    const auto namesake = std::ranges::find(leader.members, config_.self.name, &ListedMember::name);
    if (namesake != leader.members.end() && namesake->peer_url != own_url_ && namesake->id != log.member)
      return Error{
          Code::invalid_config,
          fmt::format("{} has been moved to {}. To move it back, stop that one, run weir plan again and empty {}",
                      config_.self.name, namesake->peer_url, config_.data.string())};
    os::log("etcd_data_unfit", fmt::format("{}: {}", config_.self.name, why));
    const ListedMember* listed = leader.find(own_url_);
    return move_data_to(listed && listed->is_learner ? kLeftOver : kSetAside);
  }

  /// Replaces whatever had that name. The data goes by one rename, so that a crash cannot leave a part of it behind to
  /// be taken for the whole.
  std::optional<Error> move_data_to(const std::string& name) {
    const fs::path member = config_.data / "member", target = config_.data / name;
    std::error_code ignored;
    if (!fs::exists(member, ignored)) return std::nullopt;
    fs::remove_all(target, ignored);
    if (rename(member.c_str(), target.c_str()) != 0) return os::last_error("cannot move " + member.string());
    return std::nullopt;
  }

  std::optional<Error> start_empty() {
    if (auto error = move_data_to(kLeftOver)) return error;
    const auto leader = await_admission();
    if (!leader) return leader.error();
    if (!*leader) return std::nullopt;
    const LogEnd log{.member = (*leader)->find(own_url_)->id};
    ShownLog shown(config_, log);
    const Outcome outcome = judge_.run_trial(Bootstrap::join(config_, **leader), log, shown, true);
    // etcd refuses to join one that was founded a moment ago and has not yet agreed on its version.
    if (outcome == Outcome::failed && ++failed_joins_ == kMostFailedJoins)
      return Error{Code::unavailable, "etcd exited while it was joining the others"};
    if (outcome == Outcome::healthy) ready_ = Bootstrap::resume(config_);
    return std::nullopt;
  }

  /// Waits until a leader lists us as a member that has never had any data. Returns no leader if we are to found a new
  /// etcd, and sets `ready_` for that.
  Result<std::optional<Leader>> await_admission() {
    const auto announcement = announce(config_, as_server_, kSaysEmpty);
    if (!announcement) return announcement.error();
    config_.election_timeout = needed_election_timeout(config_);
    for (Instant all_empty_since = kNever;; wait_a_moment()) {
      const Survey survey = api_.survey();
      const std::optional<Duration> wait = survey.wait_before_founding();
      all_empty_since = wait ? std::min(all_empty_since, now()) : kNever;
      const bool has_token = survey.proposal || survey.is_our_turn_to_propose(config_.self.name);
      if (wait && now() - all_empty_since >= *wait && has_token) {
        ready_ = Bootstrap::found(config_, survey.proposal ? survey.proposal->token : random_token());
        return std::optional<Leader>();
      }
      if (!survey.leader) {
        waits_.report("with no data, until a majority of the members is working or has no data either");
        continue;
      }
      const ListedMember* listed = survey.leader->find(own_url_);
      if (listed && !listed->has_served && listed->match == 0) return survey.leader;
      if (!listed) {  // This member may have moved. Its entry at the former address must go first.
        const auto former = std::ranges::find(survey.leader->members, config_.self.name, &ListedMember::name);
        if (former != survey.leader->members.end()) listed = &*former;
      }
      const Result<bool> is_ours = claim_name(*survey.leader, listed);
      if (!is_ours) return is_ours.error();
      if (!*is_ours) continue;
      if (!listed) remove_abandoned_learner(*survey.leader);
      const auto refusal = listed ? api_.remove(*survey.leader, listed->id) : api_.add_self_as_learner(*survey.leader);
      if (refusal) {
        waits_.report("for the others to take this member back: " + *refusal);
        std::this_thread::sleep_for(10 * kPoll);
      } else {
        os::log("etcd_rejoining", config_.self.name + (listed ? " has been removed" : " has been added as a learner"));
      }
    }
  }

  /// Returns whether we may change the entry with our name now, which is `listed` if there is one. An empty folder does
  /// not show whether the member is moving here or has moved away, so the later plan decides. That is recorded before
  /// any entry changes, because a member that is on its way has no entry, or one without a name.
  Result<bool> claim_name(const Leader& leader, const ListedMember* listed) {
    const std::optional<Home> home = api_.read_home(config_.others[leader.other], config_.self);
    if (!home) return false;
    const std::string& place = home->peer_url.empty() && listed ? listed->peer_url : home->peer_url;
    // An etcd that has just been founded has no record yet, but its leader's plan may show that ours is out of date.
    const std::uint32_t least_moves = std::max(home->moves + 1, home->peer_url.empty() ? leader.moves : 0);
    if (!place.empty() && place != own_url_ && config_.moves < least_moves)
      return Error{
          Code::invalid_config,
          fmt::format("{0} has been moved to {1}, or its move from there was not counted. To move it here, give "
                      "weir plan an inventory with this address and `etcd_moves = {2}` at its top, or write "
                      "`moves = {2}` in a file that was made by hand",
                      config_.self.name, place, least_moves)};
    if (listed && listed->peer_url != own_url_ && api_.answers_at(listed->peer_url)) {
      waits_.report("for the member with its name at " + listed->peer_url + " to be stopped");
      return false;
    }
    if (config_.moves <= home->moves) return true;
    const bool displaces_unrecorded = home->peer_url.empty() && listed && listed->peer_url != own_url_;
    unrecorded_since_ = displaces_unrecorded ? std::min(unrecorded_since_, now()) : kNever;
    if (displaces_unrecorded && now() - unrecorded_since_ < kRecordWait) return false;
    api_.record_home(config_.others[leader.other], config_.self, *home);
    waits_.report("for the others to record its address");
    return false;
  }

  /// etcd allows one learner at a time. One that a failed move has left at an address outside the plan has no launcher
  /// to remove it. A learner has no vote, and if its launcher is alive after all, that adds it again.
  void remove_abandoned_learner(const Leader& leader) {
    for (const ListedMember& listed : leader.members) {
      const auto is_its_plan = [&](const Member& other) { return config_.url_of(other.peer()) == listed.peer_url; };
      if (!listed.is_learner || std::ranges::any_of(config_.others, is_its_plan)) continue;
      if (api_.answers_at(listed.peer_url) || api_.remove(leader, listed.id)) continue;
      os::log("etcd_rejoining", "the abandoned learner at " + listed.peer_url + " has been removed");
    }
  }

  Config& config_;
  const std::string own_url_;
  const tls::Context as_server_;
  EtcdApi api_;
  WaitLog waits_{config_.self.name};
  TrialJudge judge_{config_, api_, waits_};
  std::optional<Bootstrap> ready_;
  int failed_joins_ = 0;
  bool have_all_forked_ = false;  ///< As await_election() has just found.
  Instant unrecorded_since_ = kNever;
};

std::optional<Error> check_exposure(const Config& config) {
  if (config.security || config.insecure) return std::nullopt;
  const auto endpoint = os::Endpoint::resolve({config.listen_host, config.self.client.port});
  if (!endpoint) return endpoint.error();
  if (endpoint->is_loopback()) return std::nullopt;
  return Error{Code::invalid_config,
               "refusing to listen on " + config.listen_host +
                   " without security, where anyone could read and change the cluster's metadata: "
                   "add a [security] table (weir plan makes one), or give --insecure"};
}

Result<Bootstrap> prepare(Config& config, Certificates& certificates) {
  const auto lock = claim_member_once_free(config);
  if (!lock) return lock.error();
  chmod(config.data.c_str(), S_IRWXU);  // etcd gives its folder this mode.
  if (config.others.empty()) {          // There is nobody to ask, or to copy from.
    config.election_timeout = needed_election_timeout(config);
    config.has_closed_peer_port = is_peer_port_marked_closed(config);
    // It must start on a full disk too. weir restore takes data without an address for that of another machine.
    std::ignore = record_address(config);
    return Bootstrap::found(config);
  }
  const std::jthread renewer([&certificates](const std::stop_token& stop) { certificates.keep_renewing(stop); });
  return Launcher(config, certificates.as_client(), certificates.as_server()).prepare();
}

}  // namespace

std::optional<std::string> address_in_data(const fs::path& data) {
  const auto text = os::read_file(data / kAddressFile);
  return text ? std::optional(*text) : std::nullopt;
}

bool is_in_use(const fs::path& data) {
  const os::Descriptor database(open((data / "member" / "snap" / "db").c_str(), O_RDONLY | O_CLOEXEC));
  return database && flock(*database, LOCK_SH | LOCK_NB) != 0;
}

Error launch(Config config) {
  if (auto error = check_exposure(config)) return *error;
  const auto program = os::find_program(config.program);
  if (!program) return {Code::invalid_config, fmt::format("cannot find the program '{}'", config.program)};
  config.program = *program;
  config.listen_host = os::listen_host_for(config.listen_host, config.self.client);
  // etcd would call the other members through a web proxy.
  for (const char* variable : {"http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"}) unsetenv(variable);
  std::signal(SIGHUP, SIG_IGN);  // Renewed certificates are noticed without a signal.
  auto certificates = Certificates::load(config.security);
  if (!certificates) return certificates.error();
  config.security = certificates->for_etcd();
  const Result<Bootstrap> bootstrap = prepare(config, *certificates);
  if (!bootstrap) return bootstrap.error();
  start_watchdog(config, *certificates, bootstrap->is_new);
  return become_etcd(config, *bootstrap);
}

}  // namespace weir::launcher
