#include "bench/generator/shards/shard_group.h"

#include <fmt/format.h>
#include <sys/socket.h>

namespace weir::bench {
namespace {

using namespace std::chrono_literals;

constexpr int kFirstProbes = 64;
constexpr int kProbeTimeoutMs = 200;

struct Probe {
  Micros sent, reference;
};

std::string greeting(int index, int count) { return fmt::format("weir bench shard {}/{}", index, count); }

}  // namespace

Result<ShardGroup::Listeners> ShardGroup::Listeners::open(const std::string& host, std::uint16_t port) {
  auto stream = Socket::listen(Socket::Kind::stream, host, port);
  if (!stream) return stream.error();
  auto datagram = Socket::listen(Socket::Kind::datagram, host, stream->port());
  if (!datagram) return datagram.error();
  return Listeners{std::move(*stream), std::move(*datagram)};
}

std::optional<Error> ShardGroup::lead(Listeners listeners, const KeepWaiting& keep_waiting) {
  probes_ = std::move(listeners.datagram);
  clock_thread_ = std::jthread([this](std::stop_token stop) { answer_probes(stop); });
  peers_.resize(count_);
  for (int present = 1; present < count_;) {
    auto peer = listeners.stream.accept(keep_waiting);
    if (!peer) return Error{Code::unavailable, fmt::format("only {} of {} shards came", present, count_)};
    const auto heard = peer->receive([limit = local_time() + 5 * kSecond] { return local_time() < limit; });
    for (int index = 1; index < count_; ++index)
      if (!peers_[index] && heard == greeting(index, count_)) {
        peers_[index] = std::move(*peer);
        ++present;
      }
  }
  return std::nullopt;
}

std::optional<Error> ShardGroup::join(const std::string& host, std::uint16_t port, const KeepWaiting& keep_waiting) {
  auto reference = Socket::connect(Socket::Kind::stream, host, port);
  for (; !reference; reference = Socket::connect(Socket::Kind::stream, host, port)) {
    if (!keep_waiting()) return reference.error();
    std::this_thread::sleep_for(200ms);
  }
  peers_.push_back(std::move(*reference));
  peers_[0].send(greeting(index_, count_), keep_waiting);

  auto probes = Socket::connect(Socket::Kind::datagram, host, port);
  if (!probes) return probes.error();
  probes_ = std::move(*probes);
  for (int i = 0; i < kFirstProbes; ++i) {
    probe();
    std::this_thread::sleep_for(2ms);
  }
  if (!estimate_.known()) return Error{Code::unavailable, fmt::format("no UDP answer from {}:{}", host, port)};
  estimate_.begin_use();
  clock_thread_ = std::jthread([this](std::stop_token stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms)) probe();
  });
  return std::nullopt;
}

std::vector<std::string> ShardGroup::gather(std::string mine, const KeepWaiting& keep_waiting) {
  if (index_ != 0) {
    const auto all = peers_[0].send(mine, keep_waiting) ? peers_[0].receive(keep_waiting) : std::nullopt;
    return decoded<std::vector<std::string>>(all.value_or("")).value_or(std::vector<std::string>());
  }
  std::vector<std::string> all{std::move(mine)};
  for (int index = 1; index < count_; ++index)
    if (auto one = peers_[index].receive(keep_waiting)) all.push_back(std::move(*one));
  const std::string message = encoded(all);
  for (int index = 1; index < count_; ++index) peers_[index].send(message, keep_waiting);
  return all;
}

void ShardGroup::answer_probes(std::stop_token stop) {
  while (!stop.stop_requested()) {
    if (!probes_.readable(100)) continue;
    Probe probe;
    sockaddr_storage sender;
    socklen_t size = sizeof sender;
    auto* const address = reinterpret_cast<sockaddr*>(&sender);
    if (::recvfrom(probes_.fd(), &probe, sizeof probe, MSG_DONTWAIT, address, &size) != sizeof probe) continue;
    probe.reference = local_time();
    ::sendto(probes_.fd(), &probe, sizeof probe, MSG_DONTWAIT, address, size);
  }
}

void ShardGroup::probe() {
  const Micros sent = local_time();
  Probe probe{sent, 0};
  ::send(probes_.fd(), &probe, sizeof probe, MSG_DONTWAIT);
  do {
    if (!probes_.readable(kProbeTimeoutMs) || ::recv(probes_.fd(), &probe, sizeof probe, MSG_DONTWAIT) != sizeof probe)
      return;
  } while (probe.sent != sent);
  estimate_.observe(sent, probe.reference, local_time());
  clock_.set_offset(estimate_.offset());
}

ShardGroup::ClockQuality ShardGroup::stop_clock_sync() {
  if (index_ == 0) return {};
  clock_thread_ = {};
  return {estimate_.error_bound(local_time()), estimate_.largest_step(), estimate_.drift()};
}

}  // namespace weir::bench
