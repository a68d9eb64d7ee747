#include "runtime/dns/resolver.h"

#include <netdb.h>

#include <map>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

namespace weir::dns {
namespace {

constexpr std::size_t kMostNames = 4096;

/// It blocks unless `flags` has AI_NUMERICHOST.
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

struct Name {
  std::vector<std::string> addresses;  ///< From the last look-up that succeeded.
  std::size_t passed_over = 0;
  Instant asked;
  std::vector<Resolver::Done> waiting;  ///< Not empty while a look-up runs.

  std::string address() const { return addresses.empty() ? "" : addresses[passed_over % addresses.size()]; }
  void answer_waiting() {
    for (const Resolver::Done& done : std::exchange(waiting, {})) done(address());
  }
};

}  // namespace

struct Resolver::State {
  std::mutex mutex;
  std::map<std::string, Name> names;
};

Resolver::Resolver() : Resolver(Options()) {}

Resolver::Resolver(Options options) : options_(std::move(options)), state_(std::make_shared<State>()) {}

Resolver::~Resolver() {
  const std::lock_guard lock(state_->mutex);
  state_->names.clear();
}

std::string Resolver::known(const std::string& host) {
  if (const auto numeric = find_addresses(host, AI_NUMERICHOST); !numeric.empty()) return numeric.front();
  std::unique_lock lock(state_->mutex);
  const auto found = state_->names.find(host);
  if (found == state_->names.end()) return "";
  const Name& name = found->second;
  std::string address = name.address();
  const bool is_stale =
      !address.empty() && name.waiting.empty() && Instant::clock::now() - name.asked >= options_.refresh;
  lock.unlock();
  if (is_stale) resolve(host, [](const std::string&) {});
  return address;
}

void Resolver::resolve(const std::string& host, Done done) {
  const std::lock_guard lock(state_->mutex);
  if (state_->names.size() >= kMostNames)
    std::erase_if(state_->names, [](const auto& entry) { return entry.second.waiting.empty(); });
  Name& name = state_->names[host];
  name.waiting.push_back(std::move(done));
  if (name.waiting.size() > 1) return;
  name.asked = Instant::clock::now();
  try {
    options_.start_thread([state = state_, host] {
      std::vector<std::string> addresses = find_addresses(host, 0);
      const std::lock_guard lock(state->mutex);
      Name& name = state->names[host];
      if (!addresses.empty()) name.addresses = std::move(addresses);
      name.answer_waiting();
    });
  } catch (const std::system_error&) {
    name.answer_waiting();  // There is no thread to spare.
  }
}

void Resolver::pass_over(const std::string& host, const std::string& address) {
  const std::lock_guard lock(state_->mutex);
  const auto found = state_->names.find(host);
  if (found != state_->names.end() && found->second.address() == address) ++found->second.passed_over;
}

}  // namespace weir::dns
