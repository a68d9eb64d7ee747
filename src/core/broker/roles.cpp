#include "core/broker/roles.h"

namespace weir {

Roles::Roles(LogServices& host, Network& network, directory::Guard& directory, MembershipWatcher& membership_watcher,
             Logs::Found found, FrontEnd::Ask ask, InspectDirectory inspect_directory)
    : host(host),
      directory(directory),
      flows{host.context, host.peers, host.placements},
      edge(flows, network, [this](const std::string& name, std::uint64_t binding) { front_end.unbind(name, binding); }),
      logs(host, network, membership_watcher, edge, std::move(found)),
      front_end(host, network, directory, logs, edge, std::move(ask)),
      health_check(host, logs, edge, relays, directory, membership_watcher, std::move(inspect_directory)) {
  host.placements.watch_streams();
  host.peers.on_crash_report = [this](const CrashReport& report) { edge.on_crash_report(report); };
}

void Roles::on_peer_frame(Link from, Bytes frame) {
  using namespace flow;
  const auto to_child = [&](const auto& message) { flows.receive(from, message); };
  const auto to_parent = [&](const auto& message) { pass_to_parent(from, message); };
  const auto to_replica = [&](const auto& message) {
    if (Replica* replica = logs.replica(message.log)) return replica->receive(from, message);
    host.peers.disconnect(from, "it spoke of a log that is not in our membership yet");
  };
  const bool understood =
      wire::dispatch<Batch, Advertisement, FlowEnded, ShortOfRoom>(frame, to_child) ||
      wire::dispatch<Fence, Entries, SummarySynced, ReplayCredit, LowWatermarks, Sublanes, Pause, Detach>(frame,
                                                                                                          to_parent) ||
      replication::dispatch(frame, to_replica) ||
      wire::dispatch<Attach, RelayReplay>(frame, [&](const auto& message) { attach(from, message); }) ||
      wire::dispatch<UsageAggregator::UsageReport>(
          frame, [&](const auto& message) { usage_aggregator.receive(from, message); }) ||
      directory.on_peer_frame(from, frame);
  if (!understood) host.peers.disconnect(from, "it sent a frame that is malformed or of an unknown type");
}

void Roles::attach(Link from, const flow::Attach& attach) {
  if (attach.tier == 0) {
    const auto stream = logs.streams().find(LogId{attach.stream});
    if (stream != logs.streams().end()) return stream->second.stream_sender.on(from, attach);
    if (const LogId log{attach.stream}; host.context.cluster.membership.is_stream(log))
      return host.peers.send(from, flow::FlowEnded{attach.flow, log, host.placements.of(log)});
  } else if (attach.tier <= 2) {
    return relays.try_emplace(attach.tier, flows, attach.tier).first->second.on(from, attach);
  }
  host.peers.send(from, flow::FlowEnded{attach.flow});
}

void Roles::attach(Link from, const flow::RelayReplay& relay_replay) {
  const auto relay = relays.find(relay_replay.tier);
  if (relay == relays.end()) return host.peers.send(from, flow::FlowEnded{relay_replay.flow});
  relay->second.relay_replays().on(from, relay_replay);
}

template <class Message>
void Roles::pass_to_parent(Link from, const Message& message) {
  for (auto& [tier, relay] : relays)
    if (relay.receive(from, message) || relay.relay_replays().receive(from, message)) return;
  for (auto& [log, stream] : logs.streams())
    if (stream.stream_sender.receive(from, message)) return;
}

void Roles::work() {
  logs.work();
  for (auto& [tier, relay] : relays) relay.work();
  if (host.context.clock.housekeeping) std::erase_if(relays, [](auto& relay) { return relay.second.is_idle(); });
  // Events that are only passing through need not wait for our own subscribers to be served.
  if ((!relays.empty() || !logs.streams().empty()) && edge.has_much_to_deliver()) {
    host.journal.work();
    host.peers.send_now();
  }
  edge.work();
  front_end.work();
  usage_aggregator.work();
  health_check.work();
}

}  // namespace weir
