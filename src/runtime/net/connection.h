#pragma once

#include "runtime/net/socket.h"

namespace weir::net {

/// Which of TcpNetwork's sets of sockets has a connection. The last is the shard's, and the others are transit's.
enum class Lane : std::uint8_t { peers, publishers, clients };

/// What the core can see of a connection. TcpNetwork owns it, and the StateLock guards it. All that a round of
/// deliveries needs of it is in the first three cache lines, and mostly in the first.
struct alignas(64) Connection {
  static constexpr std::size_t kBytesForOutput = 192;

  ConnectionId id{};
  bool is_closed = false;  ///< It is destroyed at the end of its lane's turn.
  bool is_touched = false, is_lingering = false, is_expedited = false;
  Lane lane = Lane::clients;
  Lane next_lane = lane;  ///< If this differs, it moves there at the end of its lane's turn.
  /// False while a host name is being resolved, and if dialling failed at once.
  bool has_socket = false;
  bool has_new_allowance = false;  ///< The socket has yet to be told `read_up_to` and `input_group`.
  std::size_t being_written = 0;   ///< Bytes that have been handed to the socket since `status` was taken.
  Output output;                   ///< Not yet handed to the socket.
  std::size_t awaiting_write = 0;  ///< What it counts for in its lane's total.
  Instant handed_over_at;
  std::unique_ptr<Socket> arriving;  ///< Its lane's thread has yet to take this.
  SocketStatus status;               ///< As last taken.
  int descriptor = -1;
  bool is_paused = false, is_queued_to_read = false;

  std::vector<Buffer> input;  ///< Whole frames that the receiver has yet to get. No buffer is empty.
  std::size_t input_bytes = 0, last_reported_bytes = 0;
  Instant input_read_at;         ///< When the first of it was read.
  std::uint64_t read_up_to = 0;  ///< See Socket.
  InputGroup input_group = 0;
  Instant queued_to_read_at;
  std::string caller;

  Port port() const { return lane == Lane::peers ? Port::peer : Port::client; }
  std::size_t not_yet_offered() const { return output.size() + being_written; }
  std::size_t backlog() const { return not_yet_offered() + status.unsent; }
};

}  // namespace weir::net
