#pragma once

#include <deque>
#include <memory>
#include <set>

#include "base/ids.h"
#include "tests/sim/world/world.h"

namespace weir::sim {

class Process;

/// A machine, as the network sees it.
struct Host {
  std::string name;
  std::uint32_t site = 0;
  bool powered = true;  ///< A host without power answers nothing, not even with a reset.
  Duration lag{};       ///< Up to this much is added to whatever it sends or is sent.
  /// How far it is from the rest, one way. Two hosts at the same distance are near each other.
  Duration distance{};
};

/// One end of a TCP connection.
struct Socket {
  struct Packet {
    enum Kind { open, handshake, data, close } kind;
    Duration arrival;
    std::string bytes;
  };

  Host* host = nullptr;
  Process* owner = nullptr;  ///< Null until accepted, and once closed or dead.
  ConnectionId id{};
  std::string address;  ///< What was dialled.
  Socket* peer = nullptr;

  Buffer unsent;               ///< Written by the owner, and waiting for the peer's window.
  std::deque<Packet> inbound;  ///< Packets that are on their way here, or stuck behind a cut.
  Buffer received;
  std::size_t window_used = 0;     ///< The bytes in `inbound` and `received`.
  std::size_t awaiting_write = 0;  ///< See Network.
  bool is_queued_to_write = false, awaits_accepting = false;
  int handshakes_left = 0;  ///< At the calling end: round trips still to make before data may be sent.
  bool connected = false, input_paused = false, peer_closed = false, close_sent = false, stuck = false;
  bool stranded = false;  ///< Nothing arrives here until the connection is released.
};

/// The simulated network between hosts: ordered byte streams with delay and flow control. A cut link stalls a stream
/// but never reorders it. The Cluster owns the network, which owns every host and socket.
class SimNetwork {
 public:
  struct Conditions {
    Duration in_site = 100us, between_sites = 5ms;  ///< One way.
    Duration jitter = 100us;
    Duration dial_timeout = 1s;  ///< On top of the round trip.
    int handshakes = 0;          ///< Round trips between connecting and the first data. TLS takes one.
    std::size_t window_bytes = 64 << 10;
  };

  SimNetwork(World& world, Conditions conditions) : world_(world), conditions_(conditions) {}

  World& world() { return world_; }
  void set_window(std::size_t bytes) { conditions_.window_bytes = bytes; }
  Host& add_host(std::string name, std::uint32_t site) { return hosts_.emplace_back(Host{std::move(name), site}); }
  std::deque<Host>& hosts() { return hosts_; }
  Duration latency(const Host& from, const Host& to);
  /// The part of the latency that comes from the hosts' distances.
  static Duration distance(const Host& from, const Host& to) { return abs(from.distance - to.distance); }

  // ---- Faults ----

  /// Stops what `from` sends to `to`, until heal() has been called as many times as cut().
  void cut(const Host& from, const Host& to) { ++cuts_[{&from, &to}]; }
  void heal(const Host& from, const Host& to);
  /// Loses the large packets that `from` sends to `to`, as a wrong MTU does. A connection stalls at its first.
  void lose_large_packets(const Host& from, const Host& to, std::size_t largest = 1400) {
    narrow_[{&from, &to}] = largest;
  }
  void stop_losing_large_packets();
  /// Resets the connections between the two, and refuses every call that `from` makes to `to`, as a firewall might.
  void refuse(const Host& from, const Host& to);
  void stop_refusing() { refusals_.clear(); }
  void heal_all();
  void set_power(Host& host, bool on);
  bool is_cut(const Host& from, const Host& to) const { return cuts_.contains({&from, &to}); }
  bool is_narrow(const Host& from, const Host& to) const { return narrow_.contains({&from, &to}); }
  bool is_refused(const Host& from, const Host& to) const { return refusals_.contains({&from, &to}); }
  bool passes(const Host& from, const Host& to) const { return to.powered && !cuts_.contains({&from, &to}); }
  /// Breaks the connection. Both ends see it close, and some of what was on its way is lost.
  void reset(Socket& socket);
  std::vector<Socket*> open_sockets();
  /// If set, it sees the bytes that a socket is about to send, and says whether the connection is to be stranded: it
  /// carries nothing either way until release(), though its owner may give up or die, and other connections work.
  std::function<bool(Socket& from, Bytes bytes)> strands;
  void release(Socket& socket);
  /// Whether a process on `from` still has a connection to `to` open that it has stranded.
  bool is_stranded(const Host& from, const Host& to) const;
  /// If set, may alter each frame just before it is read. TCP does no such thing: this is for fuzzing.
  std::function<void(std::string& frame)> tamper;

  // ---- For Process ----

  void listen(const std::string& address, Host& host, Process* listener) { listeners_[address] = {&host, listener}; }
  void stop_listening(const Process& listener);
  Socket& dial(Process& caller, std::string_view address);
  /// Sends as much of `unsent` as the peer's window allows.
  void transmit(Socket& socket);
  /// How many bytes that would take.
  std::size_t room_in(const Socket& socket) const;
  void consume(Socket& socket, std::size_t bytes);
  void close(Socket& socket);
  /// Drops a socket whose process died, perhaps part of the way through a write. The peer is not told.
  void abandon(Socket& socket);

 private:
  struct Listener {
    Host* host = nullptr;
    Process* process = nullptr;
  };

  void send(Socket& from, Socket::Packet::Kind kind, Bytes bytes = {});
  /// Whether the first of the packets that are on their way to the socket gets through.
  bool reaches(const Socket& socket) const;
  void arrive(Socket& socket);
  void accept(Socket& socket);
  void shake_hands(Socket& socket);
  void retransmit();

  World& world_;
  Conditions conditions_;
  std::deque<Host> hosts_;
  std::deque<Socket> sockets_;  ///< Kept for the whole run, so that nothing dangles.
  std::vector<Socket*> stuck_, stranded_;
  std::map<std::pair<const Host*, const Host*>, int> cuts_;
  std::set<std::pair<const Host*, const Host*>> refusals_;
  std::map<std::pair<const Host*, const Host*>, std::size_t> narrow_;  ///< The largest packet that gets through.
  std::map<std::string, Listener, std::less<>> listeners_;
};

}  // namespace weir::sim
