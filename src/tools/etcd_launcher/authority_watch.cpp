#include "tools/etcd_launcher/authority_watch.h"

#include <algorithm>

#include "runtime/os/files.h"
#include "tools/etcd_launcher/waiting.h"

namespace weir::launcher {
namespace {

/// A member may stay down, even in its turn. Seconds without a majority are better than an authority that expires.
constexpr Duration kLongestWait = 60s;

}  // namespace

AuthorityWatch::AuthorityWatch(const Config& config) : config_(config), in_use_(read_authority()) {
  if (!config.security) return;
  if (const auto loaded = tls::Context::load(tls::Context::Side::client, {config.security->authority}))
    as_in_use_ = *loaded;
}

std::string AuthorityWatch::read_authority() const {
  if (!config_.security) return {};
  const Result<std::string> text = os::read_file(config_.security->authority);
  return text ? *text : "";
}

bool AuthorityWatch::needs_restart(EtcdApi& api) {
  if (!config_.security) return false;
  if (const std::string latest = read_authority(); latest.empty() || latest == in_use_) {
    if (may_have_the_turn_) may_have_the_turn_ = !api.end_turn_to_restart();
    return false;
  }
  waits_until_ = std::min(waits_until_, now() + kLongestWait);
  // Members whose authority has expired refuse each other, so none could finish its turn.
  if (now() > waits_until_ || (as_in_use_ && as_in_use_.validity_left() <= 0s)) return true;
  const auto is_serving = [&api](const Member& other) { return api.is_serving_with_tls(other); };
  if (!std::ranges::all_of(config_.others, is_serving)) return false;
  may_have_the_turn_ = true;
  return api.take_turn_to_restart();
}

}  // namespace weir::launcher
