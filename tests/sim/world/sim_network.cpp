#include "tests/sim/world/sim_network.h"

#include "tests/sim/world/process.h"

namespace weir::sim {

using Packet = Socket::Packet;

Duration SimNetwork::latency(const Host& from, const Host& to) {
  return (from.site == to.site ? conditions_.in_site : conditions_.between_sites) + distance(from, to) +
         world_.random().between(0ns, conditions_.jitter + from.lag + to.lag);
}

void SimNetwork::heal(const Host& from, const Host& to) {
  const auto found = cuts_.find({&from, &to});
  if (found == cuts_.end() || --found->second > 0) return;
  cuts_.erase(found);
  retransmit();
}

void SimNetwork::refuse(const Host& from, const Host& to) {
  refusals_.insert({&from, &to});
  for (Socket* socket : open_sockets())
    if (socket->host == &from && socket->peer->host == &to) reset(*socket);
}

void SimNetwork::stop_losing_large_packets() {
  narrow_.clear();
  retransmit();
}

void SimNetwork::heal_all() {
  narrow_.clear();
  stop_refusing();
  cuts_.clear();
  retransmit();
}

void SimNetwork::set_power(Host& host, bool on) {
  host.powered = on;
  if (on) retransmit();
}

// Each connection has a timer of its own, so old packets on one can arrive well after new ones on another.
void SimNetwork::retransmit() {
  std::erase_if(stuck_, [this](Socket* socket) {
    if (!reaches(*socket)) return false;
    world_.after(world_.random().scaled(1ms, 300ms), [this, socket] {
      socket->stuck = false;
      arrive(*socket);
    });
    return true;
  });
}

void SimNetwork::reset(Socket& socket) {
  for (Socket* end : {&socket, socket.peer}) {
    if (end->close_sent) continue;
    abandon(*end);
    close(*end);
  }
}

void SimNetwork::release(Socket& socket) {
  socket.stranded = socket.peer->stranded = false;
  arrive(*socket.peer);
  arrive(socket);
}

bool SimNetwork::is_stranded(const Host& from, const Host& to) const {
  return std::ranges::any_of(stranded_, [&](const Socket* socket) {
    return socket->stranded && socket->owner && socket->host == &from && socket->peer->host == &to;
  });
}

std::vector<Socket*> SimNetwork::open_sockets() {
  std::vector<Socket*> open;
  for (Socket& socket : sockets_)
    if (socket.owner && socket.connected && !socket.close_sent) open.push_back(&socket);
  return open;
}

void SimNetwork::stop_listening(const Process& listener) {
  for (auto& [address, entry] : listeners_)
    if (entry.process == &listener) entry.process = nullptr;
}

Socket& SimNetwork::dial(Process& caller, std::string_view address) {
  Socket &near = sockets_.emplace_back(), &far = sockets_.emplace_back();
  const auto listener = listeners_.find(address);
  near.host = &caller.host();
  far.host = listener == listeners_.end() ? near.host : listener->second.host;
  near.address = far.address = address;
  near.peer = &far;
  far.peer = &near;
  near.handshakes_left = conditions_.handshakes;
  send(near, Packet::open);
  world_.after(conditions_.dial_timeout + 2 * distance(*near.host, *far.host), [&near] {
    if (near.connected || !near.owner) return;
    near.peer_closed = true;
    near.owner->wake();
  });
  return near;
}

std::size_t SimNetwork::room_in(const Socket& socket) const {
  if (!socket.connected || socket.handshakes_left > 0 || socket.close_sent) return 0;
  // A frame longer than the window must still get through, as it does when a real reader buffers it.
  const bool reader_starved =
      socket.peer->inbound.empty() && socket.peer->owner && socket.peer->owner->awaits_more(*socket.peer);
  // TCP widens its window to suit a long path.
  const std::size_t window = conditions_.window_bytes * (1 + distance(*socket.host, *socket.peer->host) / 20ms);
  return window - (reader_starved ? 0 : std::min(socket.peer->window_used, window));
}

void SimNetwork::transmit(Socket& socket) {
  Bytes bytes = socket.unsent.view().substr(0, room_in(socket));
  if (bytes.empty()) return;
  if (strands && !socket.stranded && strands(socket, bytes)) {
    socket.stranded = socket.peer->stranded = true;
    stranded_.push_back(&socket);
  }
  // Splitting a large write must not make it small enough to pass where large packets are lost.
  const bool is_split = world_.random().percent(10) && !is_narrow(*socket.host, *socket.peer->host);
  const std::size_t first_part = is_split ? world_.random().below(bytes.size()) : 0;
  if (first_part) send(socket, Packet::data, bytes.substr(0, first_part));
  send(socket, Packet::data, bytes.substr(first_part));
  socket.unsent.consume(bytes.size());
}

void SimNetwork::consume(Socket& socket, std::size_t bytes) {
  socket.received.consume(bytes);
  socket.window_used -= bytes;
  if (socket.peer->owner && !socket.peer->unsent.empty()) socket.peer->owner->wake();
}

void SimNetwork::close(Socket& socket) {
  if (socket.close_sent) return;
  transmit(socket);
  send(socket, Packet::close);
  socket.close_sent = true;
  socket.unsent.release();
}

void SimNetwork::abandon(Socket& socket) {
  socket.unsent.release();
  if (socket.close_sent) return;
  auto& on_the_way = socket.peer->inbound;
  while (!on_the_way.empty() && on_the_way.back().kind == Packet::data && world_.random().percent(60))
    on_the_way.pop_back();
}

void SimNetwork::send(Socket& from, Packet::Kind kind, Bytes bytes) {
  Socket& to = *from.peer;
  Duration arrival = world_.now() + latency(*from.host, *to.host);
  if (!to.inbound.empty()) arrival = std::max(arrival, to.inbound.back().arrival);
  to.inbound.push_back({kind, arrival, std::string(bytes)});
  to.window_used += bytes.size();
  world_.add_to_digest(bytes);
  world_.after(arrival - world_.now(), [this, &to] { arrive(to); });
}

bool SimNetwork::reaches(const Socket& socket) const {
  const Host &from = *socket.peer->host, &to = *socket.host;
  const bool is_too_large =
      is_narrow(from, to) && !socket.inbound.empty() && socket.inbound.front().bytes.size() > narrow_.at({&from, &to});
  return passes(from, to) && !is_too_large;
}

void SimNetwork::arrive(Socket& socket) {
  while (!socket.stuck && !socket.stranded && !socket.inbound.empty() &&
         socket.inbound.front().arrival <= world_.now()) {
    if (!reaches(socket)) {
      socket.stuck = true;
      stuck_.push_back(&socket);
      return;
    }
    const Packet packet = std::move(socket.inbound.front());
    socket.inbound.pop_front();
    if (packet.kind == Packet::open) accept(socket);
    if (!socket.owner) {
      close(socket);  // No process has the socket, so the host resets the connection.
      continue;
    }
    if (packet.kind == Packet::handshake) shake_hands(socket);
    socket.received.append(packet.bytes);
    socket.peer_closed |= packet.kind == Packet::close;
    socket.owner->wake_for_input();
  }
}

// An `open` is the request to connect at the far end, and its acceptance at the near one.
void SimNetwork::accept(Socket& socket) {
  socket.connected = true;
  if (socket.peer->connected) {
    if (socket.handshakes_left > 0 && !socket.close_sent) send(socket, Packet::handshake);
    return;
  }
  if (refusals_.contains({socket.peer->host, socket.host})) return;
  const auto listener = listeners_.find(socket.address);
  if (listener == listeners_.end() || !listener->second.process) return;
  listener->second.process->accept(socket);
  send(socket, Packet::open);
}

// The called end answers each `handshake`, and the calling end counts the answers.
void SimNetwork::shake_hands(Socket& socket) {
  const bool is_caller = socket.handshakes_left > 0;
  if (is_caller && --socket.handshakes_left == 0) return;
  if (!socket.close_sent) send(socket, Packet::handshake);
}

}  // namespace weir::sim
