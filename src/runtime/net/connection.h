#pragma once

#include "runtime/net/exchange.h"

namespace weir::net {

class IoAgent;

/// What the event loop knows of a connection. TcpNetwork owns it. The socket itself is in the SocketSet of `agent`.
/// All that a round of deliveries needs of it is in the first three cache lines, and mostly in the first.
struct alignas(64) Connection {
  static constexpr std::size_t kBytesForOutput = 192;

  ConnectionId id{};
  bool is_closed = false;  ///< It is destroyed at the end of the turn.
  bool is_touched = false, is_lingering = false, is_expedited = false;
  Port port = Port::client;
  std::size_t with_agent = 0;  ///< Bytes of output that have been handed over, and are not known to be sent.
  Output output;               ///< Not yet handed to the agent.
  Instant handed_over_at;
  IoAgent* agent = nullptr;  ///< Null while a host name is being resolved, and if dialling failed at once.
  int descriptor = -1;
  bool is_paused = false, is_queued_to_read = false;
  std::uint64_t handed_over = 0;  ///< Bytes of output so far.
  SocketStatus status;            ///< As last reported.

  std::vector<Buffer> input;  ///< Whole frames that the receiver has yet to get. No buffer is empty.
  std::size_t input_bytes = 0, last_reported_bytes = 0;
  Instant input_read_at;         ///< When the agent read the first of it.
  std::uint64_t read_up_to = 0;  ///< See command::Read.
  InputGroup input_group = 0;
  Instant queued_to_read_at;
  std::string caller;

  std::size_t on_the_way_to_socket() const { return handed_over - status.taken; }
  std::size_t backlog() const { return output.size() + with_agent; }
};

}  // namespace weir::net
