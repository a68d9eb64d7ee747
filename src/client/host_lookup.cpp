#include "client/host_lookup.h"

#include <netdb.h>

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "client/forks.h"

namespace weir::client {

struct HostLookup::Outcome {
  std::vector<std::string> addresses;  ///< It does not change once `is_done` is set.
  std::atomic<bool> is_done = false;
};

namespace {

using Outcome = HostLookup::Outcome;

/// A name that has an address is looked up again no more often than this.
constexpr Duration kRefreshInterval = 1s;
constexpr std::size_t kMostNames = 4096;

/// Returns the addresses as text. It blocks unless `flags` has AI_NUMERICHOST.
std::vector<std::string> find_addresses(const std::string& host, int flags) {
  addrinfo* found = nullptr;
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return {};
  std::vector<std::string> addresses;
  // "localhost" is often ::1 first, where a broker with the default settings does not listen.
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* each = found; each; each = each->ai_next) {
      char text[NI_MAXHOST];
      if (each->ai_family == family &&
          ::getnameinfo(each->ai_addr, each->ai_addrlen, text, sizeof text, nullptr, 0, NI_NUMERICHOST) == 0)
        addresses.emplace_back(text);
    }
  }
  ::freeaddrinfo(found);
  return addresses;
}

/// The thread is detached, because getaddrinfo() cannot be interrupted and nobody should wait for it.
std::shared_ptr<const Outcome> start_lookup(const std::string& host) {
  auto outcome = std::make_shared<Outcome>();
  try {
    std::thread([outcome, host] {
      outcome->addresses = find_addresses(host, 0);
      outcome->is_done = true;
    }).detach();
  } catch (const std::system_error&) {
    outcome->is_done = true;  // There is no thread to spare, so this attempt to connect fails.
  }
  return outcome;
}

class Cache {
 public:
  /// It is never destroyed, since clients' threads may outlast main(). A forked child gets a new one, because the
  /// parent's look-ups never end there.
  static Cache& of_process() {
    static std::atomic<Cache*> current = new Cache;
    Cache* cache = current;
    if (cache->fork_depth_ == fork_depth()) return *cache;
    auto fresh = std::make_unique<Cache>();
    return current.compare_exchange_strong(cache, fresh.get()) ? *fresh.release() : *cache;
  }

  using Count = std::shared_ptr<std::atomic<std::size_t>>;

  std::pair<std::shared_ptr<const Outcome>, Count> look_up(const std::string& host) {
    const std::lock_guard lock(mutex_);
    if (names_.size() == kMostNames) names_.clear();
    Name& name = names_[host];
    const bool is_running = name.latest && !name.latest->is_done;
    if (name.latest && !is_running && !name.latest->addresses.empty()) name.found = name.latest;
    const Instant now = std::chrono::steady_clock::now();
    if (!is_running && (!name.found || now - name.asked_at >= kRefreshInterval)) {
      name.latest = start_lookup(host);
      name.asked_at = now;
    }
    return {name.found ? name.found : name.latest, name.passed_over};
  }

 private:
  struct Name {
    std::shared_ptr<const Outcome> latest, found;  ///< The last look-up, and the last that is known to have succeeded.
    Instant asked_at;
    Count passed_over = std::make_shared<Count::element_type>(0);
  };

  const unsigned fork_depth_ = fork_depth();
  std::mutex mutex_;
  std::map<std::string, Name> names_;
};

}  // namespace

HostLookup::HostLookup(const std::string& host) {
  std::vector<std::string> numeric = find_addresses(host, AI_NUMERICHOST);
  if (numeric.empty() && !host.empty()) {
    std::tie(outcome_, passed_over_) = Cache::of_process().look_up(host);
    position_ = *passed_over_;
    return;
  }
  const auto outcome = std::make_shared<Outcome>();
  outcome->addresses = std::move(numeric);
  outcome->is_done = true;
  outcome_ = outcome;
}

bool HostLookup::is_done() const { return outcome_->is_done; }

std::string HostLookup::address() const {
  const std::vector<std::string>& addresses = outcome_->addresses;
  return addresses.empty() ? "" : addresses[position_ % addresses.size()];
}

/// Many connections may fail at one address, and only the first moves the name on.
void HostLookup::pass_over() const {
  if (std::size_t expected = position_; passed_over_) passed_over_->compare_exchange_strong(expected, position_ + 1);
}

}  // namespace weir::client
