#pragma once

// What the event loop and a SocketSet send each other. Everything is moved, so they share no state.

#include <boost/container/small_vector.hpp>
#include <variant>
#include <vector>

#include "base/prefetch.h"
#include "ports/network.h"
#include "runtime/os/descriptor.h"
#include "runtime/tls/stream.h"

namespace weir::net {

/// A connection's id has a serial number in its high bits and an index in the low bits, so finding a connection needs
/// no hashing, and a stale id never matches a reused index.
inline constexpr int kSlotBits = 24;
inline std::size_t slot_of(ConnectionId id) { return raw(id) & ((1 << kSlotBits) - 1); }

/// Bytes to send on one connection: its own, with shared ones spliced in.
struct Output {
  struct Splice {
    std::size_t at;  ///< How many of the own bytes precede it.
    Bytes bytes;
    std::shared_ptr<const void> owner;
  };

  Buffer own;
  std::size_t spliced_bytes = 0;
  Instant began;  ///< The start of the turn that wrote its first byte.
  boost::container::small_vector<Splice, 1> splices;

  std::size_t size() const { return own.size() + spliced_bytes; }

  /// Other threads wrote the bytes. The processor fetches the rest of a long piece by itself.
  void prefetch_bytes() const {
    constexpr std::size_t kMost = 1024;
    prefetch(own.view().data(), std::min(own.size(), kMost));
    if (!splices.empty()) prefetch(splices.front().bytes.data(), std::min(splices.front().bytes.size(), kMost));
  }

  /// Moves all the bytes to the end of `into`, and lets go of the shared ones. `own` keeps its memory.
  void move_to(Buffer& into) {
    into.room(size());
    std::size_t moved = 0;
    for (const Splice& splice : splices) {
      into.append(own.view().substr(moved, splice.at - moved));
      into.append(splice.bytes);
      moved = splice.at;
    }
    into.append(own.view().substr(moved));
    own.clear();
    splices.clear();
    spliced_bytes = 0;
  }
};

namespace command {

/// Takes over a socket, which may still be connecting.
struct Open {
  os::Descriptor socket;
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP.
  Buffer partial_frame;              ///< What has been read already.
};
/// Lets it read until Report::received reaches `up_to`. It reads nothing without this, which bounds the input that
/// waits for the loop.
struct Read {
  std::uint64_t up_to;
  InputGroup group;
};
/// Sends what it can without waiting, and closes. Only this closes the descriptor, so the loop may use it until then.
struct Close {};

}  // namespace command

struct Command {
  ConnectionId connection;
  std::variant<Output, command::Open, command::Read, command::Close> action;
};

/// A socket's state after a read or a write.
struct SocketStatus {
  std::uint64_t received = 0;  ///< Bytes read so far, after decryption.
  std::uint64_t taken = 0;     ///< Bytes of Output taken so far. Of those, `unsent` are still waiting.
  std::size_t unsent = 0;
  std::size_t partial_bytes = 0;  ///< See Network.
  std::size_t bytes_held = 0;
  bool has_ended = false;  ///< No more frames will come.
  bool is_broken = false;  ///< Nothing more can be sent.
};

struct Report {
  ConnectionId connection;
  SocketStatus status;
  Buffer frames;    ///< Only whole ones.
  Buffer spare;     ///< An output buffer that can be used again.
  Instant read_at;  ///< When `frames` were.
};

/// How long some bytes have waited, for the metrics.
struct Wait {
  Duration time;
  std::size_t bytes;
};

struct IoCounters {
  std::uint64_t reads = 0, writes = 0, bytes_read = 0, bytes_written = 0;
  std::uint64_t dropped_for_bad_input = 0, tls_failures = 0;
  Duration busy{};

  void operator+=(const IoCounters& more) {
    reads += more.reads;
    writes += more.writes;
    bytes_read += more.bytes_read;
    bytes_written += more.bytes_written;
    dropped_for_bad_input += more.dropped_for_bad_input;
    tls_failures += more.tls_failures;
    busy += more.busy;
  }
};

struct Reports {
  std::vector<Report> list;
  IoCounters counters;
  std::vector<Wait> in_sockets, in_output;
  Duration input_delay{};  ///< How long sockets are waiting to be read.
  /// The loop should take a turn for these. News of small writes can wait for its next one.
  bool is_urgent = false;
};

/// Moves all of `from` to the end of `to`.
template <class T>
void move_all(std::vector<T>& from, std::vector<T>& to) {
  if (to.empty()) return to.swap(from);
  to.insert(to.end(), std::move_iterator(from.begin()), std::move_iterator(from.end()));
  from.clear();
}

}  // namespace weir::net
