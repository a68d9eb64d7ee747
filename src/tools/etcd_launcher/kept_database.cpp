#include "tools/etcd_launcher/kept_database.h"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "runtime/os/process.h"
#include "tools/etcd_launcher/etcd_api.h"
#include "tools/etcd_launcher/former_sessions.h"

namespace weir::launcher {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenChecks = 1s;
/// The names should be there before the rebuild ends, which may be a second after it began.
constexpr Duration kBetweenReadsOfRoot = 100ms;

fs::path database_of(const Config& config) { return config.data / "member" / "snap" / "db"; }

/// The folder's real path has no slash at its end, and is on the folder's own file system.
fs::path link_of(const Config& config) {
  std::error_code failure;
  const fs::path folder = fs::canonical(config.data, failure);
  return failure ? fs::path() : fs::path(folder.string() + ".kept-db");
}

/// etcd also replaces the file when it is sent a snapshot, or is defragmented.
bool is_link_to_former_database(const Config& config) {
  std::error_code failure;
  return fs::exists(link_of(config), failure) && fs::exists(database_of(config), failure) &&
         !fs::equivalent(link_of(config), database_of(config), failure) && !failure;
}

std::optional<FormerSessions> read_former_sessions(const Config& config) {
  const std::string prefix = "/weir/" + config.cluster + "/";
  const auto is_needed = [&](std::string_view key) { return FormerSessions::needs(prefix, key); };
  const std::optional<KeyValues> keys = read_database(link_of(config), is_needed);
  if (keys) return FormerSessions::of(prefix, *keys);
  os::log("etcd_names_not_kept", config.self.name + " cannot read its former database");
  return std::nullopt;
}

/// Returns once the former database is no longer needed.
void restore(FormerSessions former, EtcdApi& api, const Config& config) {
  using Step = FormerSessions::Step;
  for (Duration pause{};; std::this_thread::sleep_for(pause)) {
    pause = kBetweenReadsOfRoot;
    auto values = api.read(config.self, {former.root_key(), former.generation_key(), former.receipt_key()});
    if (!values) continue;
    const FormerSessions::Present present{.root = (*values)[former.root_key()],
                                          .has_generation = values->contains(former.generation_key()),
                                          .has_receipt = values->contains(former.receipt_key())};
    const Step step = former.consider(present);
    if (step == Step::discard) return;
    if (step == Step::await_rebuild) pause = kBetweenChecks;
    if (step == Step::write_receipt) api.put_if_absent(config.self, {{former.receipt_key(), config.self.name}});
    if (step != Step::restore) continue;
    const KeyValues bindings = former.bindings_for(present);
    if (!api.put_if_absent(config.self, bindings)) continue;
    if (FormerSessions::may_displace(present) &&
        !api.displace_restored(config.self, bindings, former.recency_key(),
                               former.recency(last_revision_in(link_of(config)))))
      continue;
    former.note_restored(present);
    os::log("etcd_names_restored",
            fmt::format("{} has given etcd the names of {} sessions", config.self.name, bindings.size()));
  }
}

}  // namespace

std::optional<Error> link_database(const Config& config) {
  const fs::path database = database_of(config), kept = link_of(config);
  if (link(database.c_str(), kept.c_str()) == 0 || errno == EEXIST || errno == ENOENT) return std::nullopt;
  return os::last_error("cannot make the hard link " + kept.string());
}

void keep_database(const Config& config, const tls::Context& tls) {
  EtcdApi api(config, tls);
  bool has_reported = false;
  // The first pauses are short, because an etcd that starts with an empty folder is about to make its database.
  for (Duration pause = kBetweenReadsOfRoot;; pause = std::min(pause + kBetweenReadsOfRoot, kBetweenChecks)) {
    if (is_link_to_former_database(config)) {
      if (auto former = read_former_sessions(config)) restore(std::move(*former), api, config);
      unlink(link_of(config).c_str());
    }
    const std::optional<Error> error = link_database(config);
    if (error && !std::exchange(has_reported, true))
      os::log("etcd_names_not_kept", config.self.name + " " + error->message);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace weir::launcher
