#pragma once

#include <vector>

#include "ports/network.h"
#include "runtime/net/output.h"
#include "runtime/net/write_pace.h"
#include "runtime/os/descriptor.h"
#include "runtime/tls/stream.h"

namespace weir::net {

/// A connection's id has a serial number in its high bits and an index in the low bits, so finding a connection needs
/// no hashing, and a stale id never matches a reused index.
inline constexpr int kSlotBits = 24;
inline std::size_t slot_of(ConnectionId id) { return raw(id) & ((1 << kSlotBits) - 1); }

struct WholeFrames {
  std::size_t bytes = 0;
  bool is_garbage_next = false;
};
/// Measures the whole frames at the start of `input`.
WholeFrames whole_frames(Bytes input, Port port);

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

/// What one thread needs for reading and writing sockets, and what it has counted.
struct alignas(64) IoScratch {
  /// How long some bytes have waited, for the metrics.
  struct Wait {
    Duration time;
    std::size_t bytes;
  };

  Buffer input, output;
  IoCounters counters;
  std::vector<Wait> in_sockets, in_output;
  std::vector<std::string> tls_failures;
  std::uint64_t attempts = 0;
};

/// A socket's state after a read or a write.
struct SocketStatus {
  std::uint64_t received = 0;  ///< Bytes read so far, after decryption.
  std::size_t unsent = 0;
  std::size_t partial_bytes = 0;  ///< See Network.
  std::size_t bytes_held = 0;
  Duration write_gap{};    ///< See WritePace.
  bool has_ended = false;  ///< No more frames will come.
  bool is_broken = false;  ///< Nothing more can be sent.
};

/// One connection's descriptor and TLS. A SocketSet owns it, and one thread at a time uses it. It never blocks.
struct Socket {
  ConnectionId id;
  Port port;
  os::Descriptor descriptor;         ///< It may still be connecting.
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP.
  Buffer partial_frame;
  Buffer frames;  ///< The whole ones that have been read, until they are taken.
  Buffer unsent;
  Output next;  ///< It follows `unsent`, and waits here only until write().
  /// It reads nothing once `received` has reached `read_up_to`, which bounds the input that waits for the core.
  std::uint64_t received = 0, read_up_to = 0;
  std::size_t last_read_bytes = 0;
  InputGroup group = 0;
  Instant queued_to_read_at, unsent_since;
  std::uint64_t written = 0;  ///< After encryption.
  WritePace pace;

  bool is_readable = false;  ///< There may be input or an end of stream that epoll will not report again.
  /// The kernel took all of the last write, or has since announced room. A socket that is still connecting refuses the
  /// first write, and is then announced.
  bool is_writable = true;
  bool has_hung_up = false;  ///< The other side will send no more.
  bool has_ended = false, is_broken = false;
  bool is_queued_to_read = false, is_queued_to_write = false, is_served = false;
  bool was_full = false;  ///< The last write left something unsent.
  /// The core may be waiting for the last write before it produces more.
  bool is_awaited = false;

  bool can_be_read() const { return is_readable && !has_ended && received < read_up_to; }
  bool has_to_send() const { return has_to_send(unsent); }
  /// Roughly how long read() and write() will take.
  Duration cost_of_reading() const { return 6us + Duration(last_read_bytes * 2 / 3); }
  Duration cost_of_writing() const { return 14us + Duration((unsent.size() + next.size()) * 2 / 3); }
  SocketStatus status() const;

  void prefetch() const {
    if (tls) tls->prefetch_state();
    next.prefetch_bytes();
  }
  void read(IoScratch& scratch);
  /// Writes as much as the kernel takes. Afterwards `next` is empty, and no shared bytes are held.
  void write(IoScratch& scratch);

 private:
  bool has_to_send(const Buffer& bytes) const { return tls ? tls->has_to_send(bytes) : !bytes.empty(); }
  /// Appends one read to `into`, and returns false at the end of the stream.
  bool receive(Buffer& into);
  /// These return the number of bytes written.
  std::size_t send_all(IoScratch& scratch);
  std::size_t send(Buffer& bytes, IoCounters& counters);
};

}  // namespace weir::net
