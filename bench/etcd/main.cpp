// Times what a failover and a storm of new names cost in etcd, on three members started as `weir up` starts them.
// Usage: build/bench/etcd/etcd_bench [CLIENTS]

#include <fmt/core.h>

#include <latch>
#include <random>
#include <thread>

#include "runtime/etcd/etcd_store.h"
#include "runtime/os/process.h"
#include "tests/support/scratch_folder.h"
#include "tools/deploy/children.h"
#include "tools/deploy/plan.h"

namespace weir {
namespace {

constexpr int kNames = 30'000;
constexpr std::uint16_t kPort = 7700;

std::unique_ptr<Store> connect(const deploy::Inventory& inventory, std::size_t site) {
  std::vector<os::Address> members;
  for (std::size_t n = 0; n < 3; ++n) members.push_back(inventory.etcd[(site + n) % 3].client);
  return std::make_unique<etcd::EtcdStore>(etcd::EtcdStore::Options{members,
                                                                    "/bench/",
                                                                    std::nullopt,
                                                                    [](auto task) { task(); },
                                                                    [](auto, auto) {},
                                                                    {},
                                                                    std::uint64_t{std::random_device{}()} << 32});
}

void claim(Store& store, const std::string& name, std::latch& left) {
  store.swap(name, 0, "mine", {},
             [&, name](const Store::Answer& answer) { answer.reached ? left.count_down() : claim(store, name, left); });
}

/// Milliseconds until the clients have claimed this many new names between them.
double time_claims(const std::vector<std::unique_ptr<Store>>& clients, int count) {
  static int serial = 0;
  std::latch left(count);
  const Instant start = Instant::clock::now();
  for (int n = 0; n < count; ++n) claim(*clients[n % clients.size()], fmt::format("name/{}", ++serial), left);
  left.wait();
  return (Instant::clock::now() - start) / 1.0ms;
}

void run(int client_count) {
  os::raise_open_file_limit();
  const os::ScratchFolder folder;
  deploy::Inventory inventory = deploy::local_inventory(3, 3, kPort);
  inventory.data = folder.path();
  const auto jobs = deploy::Plan(inventory, folder.path()).jobs();
  deploy::Children children;
  for (int n = 0; n < 3; ++n)
    WEIR_CHECK(!children.start(jobs[n].name, jobs[n].command, deploy::Children::Stopped::last, "/dev/null"));

  std::vector<std::unique_ptr<Store>> clients;
  for (int n = 0; n < 3; ++n) {
    clients.clear();
    clients.push_back(connect(inventory, n));
    time_claims(clients, 1);
    std::this_thread::sleep_for(1s);
    const double healthy_ms = time_claims(clients, 1);
    kill(children.pids().at(jobs[n].name), SIGSTOP);
    const double frozen_ms = time_claims(clients, 1), next_ms = time_claims(clients, 1);
    kill(children.pids().at(jobs[n].name), SIGCONT);
    fmt::print("one swap: {:.1f} ms; just after its member froze: {:.0f} ms; the next: {:.1f} ms\n", healthy_ms,
               frozen_ms, next_ms);
  }
  for (const int count : {9, 80, client_count}) {
    while (std::ssize(clients) < count) {
      clients.push_back(connect(inventory, clients.size()));
      for (const char* prefix : {"membership", "placement/"}) clients.back()->watch(prefix, [](auto&, auto&) {});
    }
    fmt::print("{} names from {} clients: {:.0f} ms\n", kNames, count, time_claims(clients, kNames));
  }
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  weir::run(argc > 1 ? std::atoi(argv[1]) : 800);
}
