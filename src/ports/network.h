#pragma once

#include <algorithm>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/time.h"

namespace weir {

/// Every default time-out must work across a path this long.
inline constexpr Duration kLongestRoundTrip = 1s;

/// How long a healthy connection may be quiet, if `heartbeat_timeout` is the limit on a short path. TCP may deliver
/// nothing for a round trip while its window grows, and for two when it has lost a packet. Half of `heartbeat_timeout`
/// is left for that anyway.
inline Duration allowed_silence(Duration heartbeat_timeout, Duration round_trip) {
  return std::max(heartbeat_timeout, heartbeat_timeout / 2 + 2 * round_trip);
}

/// Whether a connection carries the traffic of another broker or of a client.
enum class Port { peer, client };

/// Names a set of client connections that share one part of the time for reading. Each connection starts in group 0.
using InputGroup = std::uint32_t;

/// The connections of a broker or a client, as ordered byte streams. The runtime and the simulator implement it. No
/// method calls back into its caller.
class Network {
 public:
  virtual ~Network() = default;

  /// Starts connecting to HOST:PORT. It may be written to at once; failure is reported later as a close.
  virtual ConnectionId dial(std::string_view address) = 0;

  /// As dial(), for a connection that carries a client's traffic. It gets a client's priority and limits.
  virtual ConnectionId dial_for_client(std::string_view address) { return dial(address); }

  /// Whether dial() has yet to begin, because this process has too many handshakes under way. A turn follows when it
  /// does.
  virtual bool is_waiting_to_dial(ConnectionId) const { return false; }

  /// The connection's unsent bytes, to append frames to. They leave when the turn ends, or may linger
  /// (base/waits.h). The reference is good until the turn ends, the StateLock is let go or the connection closes. For a
  /// closed connection it is a buffer that is thrown away.
  virtual Buffer& output(ConnectionId connection) = 0;

  /// Appends bytes to the output, if possible without copying them. They must not change while `owner` lives,
  /// and any thread may be the last to drop it. That happens within a few turns, however slow the other side is.
  /// output() may not show the bytes, so the length of a frame that includes them cannot be read from there.
  virtual void share(ConnectionId connection, Bytes frames, const std::shared_ptr<const void>& /*owner*/) {
    output(connection).append(frames);
  }

  /// Call it while a frame is being reported. Returns an owner that keeps that part of the frame where it is, or null
  /// if a copy would be better. An owner also keeps the frames that were read with it, so do not hold it for long.
  virtual std::shared_ptr<const void> retain(Bytes /*input*/) { return nullptr; }

  /// For a caller that is about to write to thousands of connections. The second reads what the first fetches.
  virtual void prefetch_connection(ConnectionId) const {}
  virtual void prefetch_output(ConnectionId) const {}

  /// How many bytes are waiting because the other side has not taken them.
  virtual std::size_t backlog(ConnectionId connection) const = 0;

  /// How many bytes of output have yet to be offered to that port's sockets. They are waiting for this
  /// process, so they drain whatever the other sides do.
  virtual std::size_t awaiting_write(Port) const { return 0; }

  /// The host that an accepted connection came from, for a line of the log.
  virtual std::string caller(ConnectionId) const { return "an unknown host"; }

  /// How much of a frame that is still arriving has come. On a slow link it is the only sign of life for a while.
  virtual std::size_t partial_bytes(ConnectionId) const { return 0; }

  /// The memory that the connection's buffers take, which may be a few times what is in them.
  virtual std::size_t bytes_held(ConnectionId connection) const {
    return backlog(connection) + partial_bytes(connection);
  }

  /// Returns the round trip as TCP has measured it, which does not depend on how busy the other process is. Zero if it
  /// is not known.
  virtual Duration round_trip(ConnectionId) const { return {}; }

  /// For how long TCP has been resending without an acknowledgement. It is zero for a process that merely does not
  /// read, and where it is not known. It takes a system call.
  virtual Duration unacknowledged_for(ConnectionId) const { return {}; }

  /// Whether its socket would take more now, so that any backlog() is waiting for this process. It takes a system call.
  virtual bool is_writable(ConnectionId) const { return false; }

  /// Stops or resumes reporting the connection's frames, from the next one on. This applies back-pressure to the
  /// sender.
  virtual void pause_input(ConnectionId connection, bool paused) = 0;

  /// The time for reading from clients and handling their frames is shared equally among groups.
  virtual void set_input_group(ConnectionId, InputGroup) {}

  /// For how long the connection has had input that waits for its turn to be read.
  virtual Duration input_delay(ConnectionId) const { return {}; }

  /// What this turn writes to that port has lingered already, or is the last, so it leaves when the turn ends.
  virtual void end_batch(Port) {}

  /// What has just been added to the output is late already, so it should not queue behind other connections.
  virtual void expedite(ConnectionId) {}

  /// Sends the peers' output as the end of the turn would, so that it need not wait for the rest of the turn's work.
  /// References to that output are no longer good.
  virtual void send_to_peers() {}
  /// Does the same for clients' output, which has lingered already. It may let go of the StateLock meanwhile.
  virtual void send_to_clients() { end_batch(Port::client); }

  /// Has transit serve a client's connection, until it brings a frame that is not for transit, or closes.
  virtual void move_to_transit(ConnectionId) {}

  /// Sends what it can without waiting, and closes. Nothing more is reported of the connection, not even the close.
  virtual void close(ConnectionId connection) = 0;
};

}  // namespace weir
