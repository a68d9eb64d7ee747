#pragma once

#include "runtime/net/exchange.h"

namespace weir::net {

class IoAgent;

/// What the event loop knows of a connection. TcpNetwork owns it. The socket itself is in the SocketSet of `agent`.
struct Connection {
  ConnectionId id{};
  Output output;           ///< Not yet handed to the agent.
  bool is_closed = false;  ///< It is destroyed at the end of the turn.
  bool is_touched = false, is_lingering = false;
  bool is_paused = false, is_queued_to_read = false;
  Port port = Port::client;

  IoAgent* agent = nullptr;  ///< Null while a host name is being resolved, and if dialling failed at once.
  int descriptor = -1;
  std::uint64_t handed_over = 0;  ///< Bytes of output so far.
  SocketStatus status;            ///< As last reported.

  std::vector<Buffer> input;  ///< Whole frames that the receiver has yet to get. No buffer is empty.
  std::size_t input_bytes = 0;
  Instant input_read_at;         ///< When the agent read the first of it.
  std::uint64_t read_up_to = 0;  ///< See command::Read.
  InputGroup input_group = 0;
  Instant queued_to_read_at;
  std::string caller;

  std::size_t on_the_way_to_socket() const { return handed_over - status.taken; }
  std::size_t backlog() const { return output.size() + on_the_way_to_socket() + status.unsent; }
};

}  // namespace weir::net
