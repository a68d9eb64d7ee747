#include "core/broker/roles.h"

namespace weir {

Roles::Roles(Host& host, Network& network, directory::Guard& directory, Membership& membership, Logs::Found found,
             Door::Ask ask, InspectDirectory inspect_directory)
    : host(host),
      directory(directory),
      board{host.context, host.peers, host.placements},
      edge(board, network, [this](const std::string& name, std::uint64_t tie) { door.untie(name, tie); }),
      logs(host, network, membership, edge, std::move(found)),
      door(host, network, directory, logs, edge, std::move(ask)),
      health_check(host, logs, edge, relays, directory, membership, std::move(inspect_directory)) {
  host.placements.watch_streams();
  host.peers.on_crash_report = [this](const CrashReport& report) { edge.on_crash_report(report); };
}

void Roles::on_peer_frame(Link from, Bytes frame) {
  using namespace flow;
  const auto to_child = [&](const auto& message) { board.receive(from, message); };
  const auto to_parent = [&](const auto& message) { pass_to_parent(from, message); };
  const auto to_replica = [&](const auto& message) {
    if (Replica* replica = logs.replica(message.log)) return replica->receive(from, message);
    host.peers.cut(from, "it spoke of a log that is not in our roster yet");
  };
  const bool understood =
      wire::dispatch<Batch, Advertisement, Dismiss, ShortOfRoom>(frame, to_child) ||
      wire::dispatch<Fence, Entries, Steered, More, Floors, Strands, Pause, Detach>(frame, to_parent) ||
      replication::dispatch(frame, to_replica) ||
      wire::dispatch<Attach, Rerun>(frame, [&](const auto& message) { attach(from, message); }) ||
      wire::dispatch<Tally::Statement>(frame, [&](const auto& message) { tally.receive(from, message); }) ||
      directory.on_peer_frame(from, frame);
  if (!understood) host.peers.cut(from, "it sent a malformed frame");
}

void Roles::attach(Link from, const flow::Attach& attach) {
  if (attach.tier == 0) {
    const auto stream = logs.streams().find(LogId{attach.stream});
    if (stream != logs.streams().end()) return stream->second.outlet.on(from, attach);
    if (const LogId log{attach.stream}; host.context.roster.is_stream(log))
      return host.peers.send(from, flow::Dismiss{attach.flow, log, host.placements.of(log)});
  } else if (attach.tier <= 2) {
    return relays.try_emplace(attach.tier, board, attach.tier).first->second.on(from, attach);
  }
  host.peers.send(from, flow::Dismiss{attach.flow});
}

void Roles::attach(Link from, const flow::Rerun& rerun) {
  const auto relay = relays.find(rerun.tier);
  relay == relays.end() ? host.peers.send(from, flow::Dismiss{rerun.flow}) : relay->second.reruns().on(from, rerun);
}

template <class Message>
void Roles::pass_to_parent(Link from, const Message& message) {
  for (auto& [tier, relay] : relays)
    if (relay.receive(from, message) || relay.reruns().receive(from, message)) return;
  for (auto& [log, stream] : logs.streams())
    if (stream.outlet.receive(from, message)) return;
}

void Roles::work() {
  logs.work();
  for (auto& [tier, relay] : relays) relay.work();
  if (host.context.chores) std::erase_if(relays, [](auto& relay) { return relay.second.is_idle(); });
  // Events that are only passing through need not wait for our own subscribers to be served.
  if ((!relays.empty() || !logs.streams().empty()) && edge.has_much_to_deliver()) {
    host.journal.work();
    host.peers.send_now();
  }
  edge.work();
  door.work();
  tally.work();
  health_check.work();
}

}  // namespace weir
