#include "sim/world/etcd.h"

namespace weir::sim {

void Etcd::Client::get(std::string key, Done done) {
  etcd_.request(
      process_,
      [&etcd = etcd_, key] {
        return Answer{true, false, etcd.value_of(key)};
      },
      std::move(done));
}

void Etcd::Client::swap(std::string key, Revision expected, std::string bytes, Done done) {
  const auto operation = [&etcd = etcd_, key, expected, bytes] {
    const bool matches = etcd.value_of(key).revision == expected;
    if (matches) etcd.write(key, bytes);
    return Answer{true, matches, etcd.value_of(key)};
  };
  if (&process_.host() != etcd_.waylaid_host_) return etcd_.request(process_, operation, std::move(done));
  etcd_.waylaid_.push_back(operation);
  process_.world().after(500ms, [this, done] { process_.post([done] { done({}); }); });
}

void Etcd::Client::watch(std::string prefix, Changed changed) {
  etcd_.schedule(etcd_.watches_.emplace_back(Watch{&process_, std::move(prefix), std::move(changed)}));
}

void Etcd::let_swaps_through() {
  stop_waylaying();
  for (const Operation& operation : std::exchange(waylaid_, {})) operation();
}

bool Etcd::reachable(Process& process) const {
  return !down_ && fabric_.passes(process.host(), host_) && fabric_.passes(host_, process.host());
}

void Etcd::request(Process& process, Operation operation, Directory::Done done) {
  ++requests_;
  World& world = fabric_.world();
  const auto reply = [&world, &process, done](Duration delay, Directory::Answer answer) {
    world.after(delay, [&process, done, answer] { process.post([done, answer] { done(answer); }); });
  };
  world.after(fabric_.latency(process.host(), host_), [=, this, &world, &process] {
    Random& random = world.random();
    if (!reachable(process)) return reply(random.scaled(1ms, 1s), {});
    if (!random.percent(flaky_percent_)) return reply(fabric_.latency(host_, process.host()), operation());
    world.count("etcd.outcome_unknown");
    if (random.percent(70)) world.after(random.scaled(100us, 2s), operation);
    reply(random.scaled(1ms, 1s), {});
  });
}

Directory::Value Etcd::value_of(const std::string& key) const {
  const auto found = keys_.find(key);
  return found == keys_.end() ? Directory::Value{} : found->second;
}

void Etcd::write(const std::string& key, const std::string& bytes) {
  ++revision_;
  if (bytes.empty()) return void(keys_.erase(key));
  keys_[key] = {bytes, revision_};
  for (Watch& watch : watches_)
    if (key.starts_with(watch.prefix)) schedule(watch);
}

void Etcd::schedule(Watch& watch, Duration at_least) {
  if (!watch.process->alive() || std::exchange(watch.scheduled, true)) return;
  World& world = fabric_.world();
  world.after(at_least + world.random().between(0ns, watch_lag_), [this, &watch] { tell(watch); });
}

void Etcd::tell(Watch& watch) {
  World& world = fabric_.world();
  if (!reachable(*watch.process)) return watch.scheduled = false, schedule(watch, 100ms);
  if (world.random().percent(2)) watch.told = 0;  // As after a broken stream: it starts again with all the keys.
  std::vector<std::pair<std::string, Directory::Value>> news;
  for (auto key = keys_.lower_bound(watch.prefix); key != keys_.end() && key->first.starts_with(watch.prefix); ++key)
    if (key->second.revision > watch.told) news.emplace_back(*key);
  watch.told = revision_;
  world.after(fabric_.latency(host_, watch.process->host()), [this, &watch, news = std::move(news)] {
    if (!news.empty())
      watch.process->post([&watch, news] {
        for (const auto& [key, value] : news) watch.changed(key, value);
      });
    watch.scheduled = false;
    if (watch.told != revision_) schedule(watch);
  });
}

}  // namespace weir::sim
