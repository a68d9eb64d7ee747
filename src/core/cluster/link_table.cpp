#include "core/cluster/link_table.h"

#include "base/check.h"

namespace weir {

PathState& LinkTable::state_of(BrokerId peer) {
  if (direct.size() < context_.cluster.membership.members.size()) {
    direct.resize(context_.cluster.membership.members.size());
    proxied.resize(direct.size());
    direct[raw(context_.cluster.self)].established = kLoopback;
  }
  PathState& state = direct[raw(peer)];
  if (!std::exchange(state.is_met, true) && peer != context_.cluster.self) met.insert(peer);
  return state;
}

PathState& LinkTable::state_of(PeerPath path) {
  PathState& direct_path = state_of(path.peer);
  return path.is_proxied ? proxied[raw(path.peer)] : direct_path;
}

void LinkTable::forget_unused() {
  const auto is_unused = [this](const PathState& state) {
    return !raw(state.established) && state.handshakes.empty() && context_.clock.now - state.wanted_at > kIdleTimeout;
  };
  std::erase_if(met, [&](BrokerId peer) {
    PathState& state = direct[raw(peer)];
    state.is_met = !is_unused(state) || !is_unused(proxied[raw(peer)]);
    return !state.is_met;
  });
}

std::size_t LinkTable::linked_peers() const {
  return std::ranges::count_if(met, [this](BrokerId peer) { return raw(direct[raw(peer)].established) != 0; });
}

std::size_t LinkTable::proxied_links() const {
  return std::ranges::count_if(proxied, [](const PathState& state) { return raw(state.established) != 0; });
}

bool LinkTable::is_in_our_site(BrokerId peer) const {
  return context_.cluster.membership[peer].site == context_.cluster.membership[context_.cluster.self].site;
}

Buffer& LinkTable::output(PathState& state) {
  Buffer& out = network_.output(state.established);
  state.written_at = context_.clock.now;
  if (state.held.empty()) return out;
  out.append(state.held.view());
  state.held.clear();
  return out;
}

Buffer& LinkTable::held_output(PathState& state) {
  constexpr std::size_t kWorthAPacket = 16 << 10;
  if (held_until(state) <= context_.clock.now || state.held.size() >= kWorthAPacket) return output(state);
  if (state.held.empty()) {
    if (Buffer& out = network_.output(state.established); !out.empty()) return out;
    if (std::ranges::count(holding_, state.established) == 0) holding_.push_back(state.established);
  }
  return state.held;
}

void LinkTable::send_held() {
  std::erase_if(holding_, [this](ConnectionId connection) {
    const auto found = connections.find(connection);
    if (found == connections.end()) return true;
    PathState& state = state_of(found->second);
    if (!state.held.empty() && context_.clock.due(held_until(state))) output(state);
    return state.held.empty();
  });
}

void LinkTable::close(ConnectionId connection) {
  if (!raw(connection)) return;
  const auto found = connections.find(connection);
  WEIR_CHECK(found != connections.end());
  const PeerPath path = found->second;
  connections.erase(found);
  network_.close(connection);
  if (path.peer == kNoBroker) return;
  PathState& state = state_of(path);
  std::erase_if(state.handshakes, [&](const OpenHandshake& handshake) { return handshake.connection == connection; });
  if (state.established == connection) {
    state.established = {};
    state.held.release();
  }
  if (state.dialling == connection) state.dialling = {};
}

}  // namespace weir
