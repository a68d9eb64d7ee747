#include "tools/deploy/backup_cut.h"

#include <random>

#include "admin/status/fields.h"
#include "base/time.h"

namespace weir::deploy {
namespace {

namespace json = boost::json;
using admin::number;

constexpr Duration kMembershipTimeout = 10s, kFirstPause = 250ms, kLastPause = 4s;

std::vector<BrokersCut> members_of(const admin::Observer& cluster) {
  std::vector<BrokersCut> members;
  for (const admin::BrokerHealth& broker : cluster.membership().brokers)
    members.push_back({broker.retired ? "" : broker.client, {.broker = broker.name}});
  return members;
}

/// Asks every broker that is not retired, and returns the first failure.
Error take_step(admin::Observer& cluster, const json::object& request,
                const std::function<void(std::size_t, const json::value&)>& on_answer = {}) {
  Error failure;
  cluster.ask_all(request, [&](std::size_t index, const admin::Reply& reply) {
    if (reply && on_answer) on_answer(index, *reply);
    if (!reply && failure.code == Code::ok)
      failure = {reply.error().code, cluster.membership().brokers[index].name + ": " + reply.error().message};
  });
  return failure;
}

/// The error is `conflict` if another attempt may succeed.
Result<std::vector<BrokersCut>> try_cut(admin::Observer& cluster, Duration pause) {
  if (Error error = cluster.read_membership_from_etcd(kMembershipTimeout); error.code != Code::ok) return error;
  std::random_device random;
  // Any reader of JSON can hold such a number.
  const std::uint64_t id = std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 53)(random);
  const auto request = [&](std::string_view action) {
    return json::object{{"op", "backup"}, {"action", action}, {"id", id}, {"ms", pause / 1ms}};
  };
  std::vector<BrokersCut> cut = members_of(cluster);
  for (BrokersCut& broker : cut) broker.manifest.backup = id;
  Error failure = take_step(cluster, request("begin"), [&](std::size_t index, const json::value& label) {
    cut[index].label.cluster = number(label, "cluster");
    cut[index].label.format = number(label, "format");
  });
  if (failure.code == Code::unavailable) failure.message += "; a backup needs every broker that is not retired";
  if (failure.code != Code::ok) return failure;

  failure = take_step(cluster, request("pause"), [&](std::size_t index, const json::value& pinned) {
    for (const json::value& row : admin::list(pinned, "segments"))
      cut[index].manifest.segments[number(row, "segment")] = {number(row, "bytes"), admin::text(row, "version")};
  });
  if (Error late = take_step(cluster, request("resume")); failure.code == Code::ok) failure = std::move(late);
  // A broker that joined before the pause may have had a log by then.
  if (failure.code == Code::ok) failure = cluster.read_membership_from_etcd(kMembershipTimeout);
  const auto address = &BrokersCut::address;
  if (failure.code == Code::ok && !std::ranges::equal(cut, members_of(cluster), {}, address, address))
    failure = {Code::conflict, "the brokers have changed"};
  if (failure.code == Code::ok) return cut;
  take_step(cluster, request("end"));
  return Error{failure.code == Code::unavailable ? Code::conflict : failure.code, failure.message};
}

}  // namespace

Result<std::vector<BrokersCut>> cut_cluster(const ClientOptions& options,
                                            const std::function<void(const Error&)>& on_retry) {
  admin::Observer cluster(options, admin::kCheckTimeout);
  for (Duration pause = kFirstPause;; pause *= 2) {
    Result<std::vector<BrokersCut>> cut = try_cut(cluster, pause);
    if (cut || cut.error().code != Code::conflict) return cut;
    if (pause >= kLastPause) return Error{Code::unavailable, cut.error().message};
    on_retry(cut.error());
  }
}

}  // namespace weir::deploy
