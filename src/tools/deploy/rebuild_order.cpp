#include "tools/deploy/rebuild_order.h"

#include <map>
#include <thread>

#include "core/directory/keys.h"
#include "core/directory/latest_starts.h"
#include "core/directory/listed.h"
#include "protocol/directory_value.h"
#include "tools/deploy/etcd_connection.h"

namespace weir::deploy {
namespace {

using directory::LatestStarts;
using directory::RebuildOrder;
using directory::Root;

constexpr Duration kPollInterval = 250ms, kListenTimeout = 3s;
const Error kUnreachable{Code::unavailable, "etcd does not answer"};

Error no_such_broker(const std::string& name) {
  return {Code::invalid_name, fmt::format("the cluster has no broker \"{}\"", name)};
}

std::future<Store::Answer> get(Store& store, const std::string& key) {
  return future_of<Store::Answer>([&](auto done) { store.get(key, {}, std::move(done)); });
}

/// What etcd holds of its newest generation.
struct Cluster {
  Root root;
  Store::Revision root_revision;
  Membership membership;
};

/// Brokers that have just started begin no rebuild until they have heard of all the others.
void excuse(Store& store, Store::Revision root, const std::set<std::string>& without) {
  for (const std::string& name : without) {
    const std::string key = directory::compared_key(root, name);
    const auto swap = [&](auto done) { store.swap(key, 0, directory::kIsExcused, {}, done); };
    if (get(store, key).get().value.revision == 0) future_of<Store::Answer>(swap).get();
  }
}

std::string who_has_compared(Store& store, Store::Revision root) {
  const std::string prefix = directory::compared_key(root, "");
  const Store::Page page = future_of<Store::Page>([&](auto done) { store.list(prefix, prefix + '~', done); }).get();
  if (!page.reached) return kUnreachable.message;
  std::vector<std::string> names;
  for (const auto& [key, value] : page.values)
    if (value.bytes == directory::kHasCompared) names.push_back(key.substr(prefix.size()));
  if (names.empty()) return "no broker has begun the rebuild";
  return "of the brokers with data, only " + directory::listed(names) +
         " reached etcd; start the others, or leave them out";
}

/// `has_excused` is set once etcd may have the names.
Error excuse_from_empty_etcd(Store& store, const std::set<std::string>& without, bool& has_excused) {
  const Store::Answer stored = get(store, LatestStarts::kKey).get();
  if (!stored.reached) return kUnreachable;
  const auto latest = decode_directory_value<LatestStarts>(stored.value.bytes);
  if (!latest) return {Code::unavailable, "no broker with data has reached etcd; a new cluster needs weir init"};
  for (const std::string& name : without)
    if (std::ranges::count(latest->members, name) == 0) return no_such_broker(name);
  has_excused = !without.empty();
  excuse(store, 0, without);
  return {Code::unavailable, who_has_compared(store, 0)};
}

Result<Cluster> read_cluster(Store& store, const std::set<std::string>& without, bool& has_excused) {
  const Store::Answer stored_root = get(store, Root::kKey).get();
  if (!stored_root.reached) return kUnreachable;
  const auto root = decode_directory_value<Root>(stored_root.value.bytes);
  if (!root) return excuse_from_empty_etcd(store, without, has_excused);
  const Store::Answer stored = get(store, directory::prefix_of(root->generation) + Membership::kKey).get();
  if (!stored.reached) return kUnreachable;
  auto membership = decode_directory_value<Membership>(directory::value_from(root->generation, stored.value).bytes);
  if (!membership) return Error{Code::unavailable, "no broker has written the membership"};
  return Cluster{*root, stored_root.value.revision, std::move(*membership)};
}

/// A rebuild stops failover until every broker has taken part, so none is begun while a broker is plainly down.
Error check_brokers(const Cluster& cluster, const std::set<std::string>& without) {
  for (const std::string& name : without)
    if (cluster.membership.find(name) == kNoBroker) return no_such_broker(name);
  if (!cluster.root.is_complete) return {};

  std::vector<std::string> names;
  std::vector<os::Address> addresses;
  for (const Member& member : cluster.membership.members) {
    if (member.retired || without.contains(member.name)) continue;
    names.push_back(member.name);
    addresses.push_back(os::Address::parse(member.client_address).value_or(os::Address{}));
  }
  const std::vector<bool> listening = os::are_listening(addresses, kListenTimeout);
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (listening[index]) continue;
    return {Code::unavailable,
            fmt::format("{0} does not answer; start it, or give --without {0} if it is gone for good", names[index])};
  }
  return {};
}

/// Writes the order unless etcd has it, and returns what the rebuild waits for.
std::string leave_order(Store& store, const Cluster& cluster, const RebuildOrder& order) {
  const std::string bytes = encode_directory_value(order);
  Store::Answer answer = get(store, RebuildOrder::kKey).get();
  if (answer.reached && answer.value.bytes != bytes) {
    const auto swap = [&](auto done) { store.swap(RebuildOrder::kKey, answer.value.revision, bytes, {}, done); };
    answer = future_of<Store::Answer>(swap).get();
  }
  if (!answer.reached) return kUnreachable.message;
  if (cluster.root.is_in_doubt) {
    excuse(store, cluster.root_revision, {order.without.begin(), order.without.end()});
    return who_has_compared(store, cluster.root_revision);
  }
  if (cluster.root.is_complete) return "no broker has begun the rebuild";

  std::map<std::string, std::future<Store::Answer>> done_keys;
  for (const Member& member : cluster.membership.members)
    if (!member.retired)
      done_keys[member.name] = get(store, directory::done_key(cluster.root.generation, member.name, member.tenure));
  std::vector<std::string> awaited;
  for (auto& [name, done_key] : done_keys)
    if (done_key.get().value.revision == 0) awaited.push_back(name);
  return awaited.empty() ? "the brokers are finishing" : "the brokers are waiting for " + directory::listed(awaited);
}

}  // namespace

Result<std::uint64_t> rebuild_by_order(Store& store, const std::set<std::string>& without, Instant deadline,
                                       const std::function<void(const std::string&)>& on_waiting) {
  bool has_excused = false;
  for (std::optional<RebuildOrder> order;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<Cluster> cluster = read_cluster(store, without, has_excused);
    if (!cluster && cluster.error().code == Code::invalid_name) return cluster.error();
    if (cluster) {
      const Root& root = cluster->root;
      if (order && root.is_complete && root.generation > order->replaces) return root.generation;
      if (!order)
        if (Error error = check_brokers(*cluster, without); error.code != Code::ok) return error;
      // This is worked out each time, since the brokers may be of a later generation than an etcd that has gone back.
      order = {
          root.cluster, root.is_complete ? root.generation : root.generation - 1, {without.begin(), without.end()}};
    }
    const std::string why = cluster ? leave_order(store, *cluster, *order) : cluster.error().message;
    if (Instant::clock::now() > deadline) {
      if (order) return Error{Code::unavailable, "the order stands, but the rebuild has not finished: " + why};
      if (!has_excused) return Error{Code::unavailable, "nothing was ordered: " + why};
      return Error{Code::unavailable, fmt::format("a rebuild may still begin without {}, so run this again: {}",
                                                  directory::listed({without.begin(), without.end()}), why)};
    }
    on_waiting(why);
  }
}

}  // namespace weir::deploy
