#include "tests/sim/stories/secure_cluster.h"

#include "core/broker/clients/settings.h"
#include "core/tenant/credential.h"
#include "protocol/client/answers.h"

namespace weir::sim {
namespace {

std::string credential_of(std::string_view tenant) { return fmt::format("{}.{}", tenant, std::string(32, 'x')); }

}  // namespace

RawConnection::RawConnection(SimNetwork& network, Host& host, std::string_view address, std::string_view credential,
                             std::string_view forward_to)
    : Process(network, host), connection_(dial(address)) {
  const wire::Hello hello{.credential = credential};
  if (forward_to.empty()) {
    send(hello);
  } else {
    send(wire::Forward::of(hello, forward_to));
  }
}

void RawConnection::send_unfinished_frame(std::uint32_t size) {
  output(connection_).append_fixed(size);
  output(connection_).append(std::string(size - 1, 'x'));
  wake();
}

std::uint64_t RawConnection::answered(wire::Channel channel) const {
  std::uint64_t through = 0;
  for (const wire::Answered& answer : received<wire::Answered>())
    if (answer.channel == channel) through = answer.through;
  return through;
}

void RawConnection::on_frame(ConnectionId, Bytes frame) {
  if (frame.front() != raw(wire::ClientType::heartbeat)) frames_.emplace_back(frame);
  if (is_withholding_) return;
  wire::dispatch<wire::Checkpoint>(frame, [&](const auto& checkpoint) { send(wire::Confirm{checkpoint.number}); });
}

void RawConnection::resume_confirmations() {
  is_withholding_ = false;
  if (const auto checkpoints = received<wire::Checkpoint>(); !checkpoints.empty())
    send(wire::Confirm{checkpoints.back().number});
}

void RawChannel::subscribe(std::string_view selector) {
  ++requests;
  connection->send(wire::Change{number, requests, 0, wire::Op::subscribe, wire::SubscriptionId(requests), selector});
}

void RawChannel::publish(const std::vector<Event>& events) {
  Buffer bytes;
  for (const Event& event : events) encode(bytes, event.bytes());
  connection->send(wire::Publish{.channel = number, .first = requests + 1, .events = bytes.view()});
  requests += events.size();
}

SecureCluster::SecureCluster(Settings settings, std::uint32_t streams, SimWorkers::Conditions workers) {
  settings[setting::session_imbalance] = 1'000'000;  // A RawConnection follows no redirect to another broker.
  cluster_.emplace(world_, ClusterPlan{.brokers_in_site = {3},
                                       .shape = {.sites = 1, .streams = streams, .lanes = 1, .groups_per_broker = 3},
                                       .settings = std::move(settings),
                                       .operator_hash = hash_of(credential_of(kOperator)),
                                       .workers = workers});
  if (!world_.run_until([&] { return cluster_->report().why_not_replicated().empty(); }, 30s, 100ms))
    throw std::runtime_error("the cluster did not become fully replicated");
}

void SecureCluster::command(const std::string& json) {
  const std::string reply = cluster_->ask(cluster_->machine("a1"), json);
  if (reply != "{}") throw std::runtime_error(json + " was answered with " + reply);
  world_.run_for(100ms);  // Let the other brokers hear of it.
}

void SecureCluster::add_tenant(const std::string& tenant, const std::string& terms) {
  command(fmt::format(
      R"({{"op":"tenant","action":"add","name":"{}","hash":"{}","pseudonym_key":"{}","rights":["publish","subscribe"]{}}})",
      tenant, hash_of(credential_of(tenant)), hash_of(tenant), terms));
}

void SecureCluster::set_terms(const std::string& tenant, const std::string& terms) {
  command(fmt::format(R"({{"op":"tenant","action":"set","name":"{}"{}}})", tenant, terms));
}

RawConnection& SecureCluster::connect(const std::string& tenant, std::string_view broker, std::string_view forward_to) {
  SimNetwork& network = cluster_->network();
  Host& host = network.add_host(fmt::format("host{}", connections_.size()), 0);
  const std::string& address = cluster_->machine(broker).member().client_address;
  const std::string far_address = forward_to.empty() ? "" : cluster_->machine(forward_to).member().client_address;
  RawConnection& connection = connections_.emplace_back(network, host, address, credential_of(tenant), far_address);
  connections_by_tenant_.emplace(tenant, &connection);
  return connection;
}

RawChannel SecureCluster::open(const std::string& tenant, RawConnection& connection, wire::Role role,
                               std::string_view name, std::string_view advertisement, std::string_view sequence) {
  return open(tenant, connection,
              {.role = role, .name = name, .instance = 1, .advertisement = advertisement, .sequence = sequence});
}

RawChannel SecureCluster::open(const std::string& tenant, RawConnection& connection, wire::Open request) {
  wire::Open as_given = request;
  request.claim = wire::kUnclaimed;
  const auto is_last = [&](const auto& messages) {
    return !messages.empty() && messages.back().channel == request.channel;
  };
  while (request.claim != wire::kNoClaim) {
    request.channel = connection.new_channel();
    connection.send(request);
    until(
        [&] { return is_last(connection.received<wire::Opened>()) || is_last(connection.received<wire::Redirect>()); },
        fmt::format("{} to open", request.name));
    if (is_last(connection.received<wire::Opened>())) return {&connection, request.channel};
    request.log = connection.received<wire::Redirect>().back().log;
    request.claim = connection.received<wire::Redirect>().back().claim;
  }
  const Bytes address = connection.received<wire::Redirect>().back().address;
  if (as_given.role == wire::Role::publisher) as_given.log = request.log;
  return open(tenant, connect(tenant, address.substr(0, address.find(':'))), as_given);
}

std::vector<std::string> SecureCluster::transcript_of(const std::string& tenant) const {
  std::vector<std::string> frames;
  for (auto [next, end] = connections_by_tenant_.equal_range(tenant); next != end; ++next)
    frames.insert(frames.end(), next->second->frames().begin(), next->second->frames().end());
  return frames;
}

void SecureCluster::until(const std::function<bool()>& happens, std::string_view what) {
  if (!world_.run_until(happens, 30s, 1ms)) throw std::runtime_error(fmt::format("waited in vain for {}", what));
}

}  // namespace weir::sim
