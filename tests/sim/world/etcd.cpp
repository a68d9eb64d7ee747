#include "tests/sim/world/etcd.h"

#include "base/check.h"
#include "core/directory/keys.h"
#include "ports/name_keys.h"

namespace weir::sim {

namespace {
const Store::Answer kLacksRequired{.reached = true, .lacks_required = true};
}

void Etcd::Client::get(std::string key, Writes required, Done done) {
  ++(key == directory::Root::kKey ? etcd_.root_reads_ : etcd_.requests_);
  const auto operation = [&etcd = etcd_, key, required] {
    return etcd.has_all(required) ? etcd.answer(key, false) : kLacksRequired;
  };
  etcd_.request(process_, operation, std::move(done));
}

void Etcd::Client::swap(std::string key, Revision expected, std::string bytes, Writes required, Done done) {
  const bool is_mark = key.find(kSavedMarkKeys) != std::string::npos && !is_name_key(key);
  ++(is_mark ? etcd_.mark_swaps_ : etcd_.requests_);
  if (idle_writers_.empty()) idle_writers_.push_back({.writer = ++etcd_.writers_made_});
  const WriteId last = idle_writers_.back();
  idle_writers_.pop_back();
  const auto operation = [=, &etcd = etcd_] {
    if (!etcd.has_all(required)) return kLacksRequired;
    const std::uint64_t writer = etcd.has(last) ? last.writer : ++etcd.writers_made_;
    // As in the real client, a swap leaves its writer's record even if it fails.
    Contents& contents = etcd.contents_;
    contents.writers[writer] = ++contents.revision;
    contents.newest = {contents.revision, writer};
    const bool matches = etcd.value_of(key).revision == expected;
    if (matches) etcd.write(key, bytes);
    return etcd.answer(key, matches);
  };
  const auto finish = [this, done](const Answer& answer) {
    if (answer.newest.revision != 0) idle_writers_.push_back(answer.newest);
    done(answer);
  };
  const bool is_held =
      &process_.host() == etcd_.held_host_ || key == etcd_.held_key_ || (bytes.empty() && etcd_.holds_deletions_);
  if (!is_held) return etcd_.request(process_, operation, finish);
  etcd_.held_swaps_.push_back(operation);
  etcd_.held_marks_ += is_mark;
  process_.world().after(500ms, [this, done] { process_.post([done] { done({}); }); });
}

void Etcd::Client::list(std::string after, std::string end, std::function<void(const Page&)> done) {
  constexpr std::size_t kKeysInPage = 40;  // So that a small cluster needs several.
  ++etcd_.requests_;
  const auto page = std::make_shared<Page>();
  const auto operation = [=, &etcd = etcd_] {
    const auto& keys = etcd.contents_.keys;
    auto key = keys.upper_bound(after);
    for (; key != keys.end() && key->first < end && page->values.size() < kKeysInPage; ++key)
      page->values.push_back(*key);
    page->has_more = key != keys.end() && key->first < end;
    page->reached = true;
    return Answer{.reached = true};
  };
  etcd_.request(process_, operation, [page, done](const Answer& answer) { done(answer.reached ? *page : Page{}); });
}

void Etcd::Client::watch(std::string prefix, Changed changed) {
  etcd_.schedule(etcd_.watches_.emplace_back(Watch{&process_, std::move(prefix), std::move(changed)}));
}

void Etcd::Client::unwatch(std::string prefix) {
  for (Watch& watch : etcd_.watches_)
    if (watch.process == &process_ && watch.prefix == prefix) watch.changed = [](const std::string&, const Value&) {};
}

void Etcd::set_down(bool down) {
  if (std::exchange(down_, down) != down) ++interruptions_;
}

void Etcd::go_back_to(Contents contents) {
  contents_ = std::move(contents);
  ++interruptions_;
  restart_watches();
}

void Etcd::fork(bool both_take_writes) {
  other_branch_ = contents_;
  both_take_writes_ = both_take_writes;
}

void Etcd::switch_branches() { go_back_to(std::exchange(other_branch_, contents_)); }

void Etcd::set_on_other_branch(const Host& host, bool is_on_other) {
  if (on_other_branch_.contains(&host) == is_on_other) return;
  if (is_on_other)
    on_other_branch_.insert(&host);
  else
    on_other_branch_.erase(&host);
  ++changes_of_member_[&host];
  restart_watches();
}

void Etcd::end_fork() {
  while (!on_other_branch_.empty()) set_on_other_branch(**on_other_branch_.begin(), false);
}

Store::Answer Etcd::on_branch_of(Process& process, const Operation& operation) {
  if (!on_other_branch_.contains(&process.host())) return operation();
  Contents leading = std::exchange(contents_, other_branch_);
  Store::Answer result = operation();
  Contents after = std::exchange(contents_, std::move(leading));
  if (after.revision != other_branch_.revision && !both_take_writes_) {
    operation();
    return {};
  }
  other_branch_ = std::move(after);
  return result;
}

void Etcd::restart_watches() {
  for (Watch& watch : watches_) {
    watch.told = 0;
    schedule(watch);
  }
}

Store::Answer Etcd::answer(const std::string& key, bool swapped) const {
  return {.reached = true, .swapped = swapped, .value = value_of(key), .newest = contents_.newest};
}

bool Etcd::has(Store::WriteId write) const {
  const auto latest = contents_.writers.find(write.writer);
  return write.revision == 0 || (latest != contents_.writers.end() && latest->second >= write.revision);
}

bool Etcd::has_all(const Store::Writes& writes) const {
  WEIR_CHECK(writes.size() <= Store::kMostRequired);
  return std::ranges::all_of(writes, std::bind_front(&Etcd::has, this));
}

void Etcd::let_swaps_through() {
  held_marks_ = 0;
  stop_holding_swaps();
  for (const Operation& operation : std::exchange(held_swaps_, {})) operation();
}

bool Etcd::reachable(Process& process) const {
  return !down_ && network_.passes(process.host(), host_) && network_.passes(host_, process.host());
}

void Etcd::request(Process& process, Operation operation, Store::Done done) {
  World& world = network_.world();
  const auto reply = [this, &world, &process, done](Duration delay, Store::Answer answer) {
    // A process whose request fails cannot tell that from a restart of etcd.
    if (!answer.reached) ++failures_[&process];
    answer.interruptions = interruptions_ + failures_[&process] + changes_of_member_[&process.host()];
    world.after(delay, [&process, done, answer] { process.post([done, answer] { done(answer); }); });
  };
  world.after(network_.latency(process.host(), host_), [=, this, &world, &process] {
    Random& random = world.random();
    if (!reachable(process)) return reply(random.scaled(1ms, 1s), {});
    if (!random.percent(flaky_percent_))
      return reply(network_.latency(host_, process.host()), on_branch_of(process, operation));
    world.count("etcd.outcome_unknown");
    if (random.percent(70)) world.after(random.scaled(100us, 2s), operation);
    reply(random.scaled(1ms, 1s), {});
  });
}

Store::Value Etcd::value_of(const std::string& key) const {
  const auto found = contents_.keys.find(key);
  return found == contents_.keys.end() ? Store::Value{} : found->second;
}

void Etcd::write(const std::string& key, const std::string& bytes) {
  if (bytes.empty()) return void(contents_.keys.erase(key));
  contents_.keys[key] = {bytes, contents_.revision};
  for (Watch& watch : watches_)
    if (key.starts_with(watch.prefix)) schedule(watch);
}

void Etcd::schedule(Watch& watch, Duration at_least) {
  if (!watch.process->alive() || std::exchange(watch.scheduled, true)) return;
  World& world = network_.world();
  world.after(at_least + world.random().between(0ns, watch_lag_), [this, &watch] { tell(watch); });
}

void Etcd::tell(Watch& watch) {
  World& world = network_.world();
  if (!reachable(*watch.process)) {
    watch.scheduled = false;
    schedule(watch, 100ms);
    return;
  }
  if (world.random().percent(2)) watch.told = 0;  // A watch whose connection broke starts again with all the keys.
  std::vector<std::pair<std::string, Store::Value>> news;
  const Contents& seen = on_other_branch_.contains(&watch.process->host()) ? other_branch_ : contents_;
  for (auto key = seen.keys.lower_bound(watch.prefix); key != seen.keys.end() && key->first.starts_with(watch.prefix);
       ++key)
    if (key->second.revision > watch.told) news.emplace_back(*key);
  watch.told = seen.revision;
  world.after(network_.latency(host_, watch.process->host()), [this, &watch, &seen, news = std::move(news)] {
    if (!news.empty())
      watch.process->post([&watch, news] {
        for (const auto& [key, value] : news) watch.changed(key, value);
      });
    watch.scheduled = false;
    if (watch.told != seen.revision) schedule(watch);
  });
}

}  // namespace weir::sim
