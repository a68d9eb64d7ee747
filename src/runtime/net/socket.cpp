#include "runtime/net/socket.h"

#include <sys/socket.h>

#include "protocol/frame.h"
#include "runtime/os/socket.h"
#include "runtime/os/tcp_state.h"

namespace weir::net {
namespace {

constexpr std::size_t kLeastRead = 4 << 10, kMostRead = 256 << 10;
/// Decrypting needs room for a record that was begun earlier, and then for one more.
constexpr std::size_t kRoomForRecords = 32 << 10;
/// Input up to this size is copied out of the shared buffer. More takes the buffer with it.
constexpr std::size_t kMostCopiedBytes = 64 << 10;
constexpr std::size_t kMostKeptBytes = 4 << 20;
constexpr std::size_t kLargeWriteBytes = 16 << 10;
/// A socket must keep up with its sender even when turns take milliseconds.
constexpr int kMostReadsInARow = 4;
/// One read or write in so many is timed. It is prime, so that connections that take turns are all seen.
constexpr std::uint64_t kTimedOneIn = 17;

}  // namespace

WholeFrames whole_frames(Bytes input, Port port) {
  const std::size_t limit = port == Port::peer ? wire::kMaxPeerFrameBytes : wire::kMaxClientFrameBytes;
  for (Bytes rest = input, frame;;) {
    const wire::Split split = wire::split_frame(rest, frame, limit);
    if (split != wire::Split::frame) return {input.size() - rest.size(), split == wire::Split::garbage};
  }
}

SocketStatus Socket::status() const {
  SocketStatus status{
      .received = received,
      .unsent = unsent.size() + next.size(),
      .partial_bytes = partial_frame.size(),
      .bytes_held = partial_frame.capacity() + unsent.capacity() + next.own.capacity() + next.spliced_bytes,
      .write_gap = pace.gap(),
      .has_ended = has_ended,
      .is_broken = is_broken};
  if (!tls) return status;
  status.unsent += tls->outgoing().size();
  status.bytes_held += tls->outgoing().capacity();
  // Only a peer is timed out by this figure. A client is charged for it as memory.
  if (port == Port::peer) status.partial_bytes += tls->unfinished_bytes();
  return status;
}

// ---- Input ----

void Socket::read(IoScratch& scratch) {
  const std::uint64_t received_before = received;
  const auto age = ++scratch.attempts % kTimedOneIn == 0 ? os::age_of_input(descriptor) : std::nullopt;
  Buffer& bytes = partial_frame.size() <= kMostCopiedBytes ? scratch.input : partial_frame;
  if (&bytes != &partial_frame) {
    bytes.clear();
    bytes.append(partial_frame.view());
    partial_frame.release();
  }
  for (int reads = 0; reads < kMostReadsInARow && can_be_read(); ++reads) {
    has_ended = !receive(bytes);
    ++scratch.counters.reads;
  }
  last_read_bytes = received - received_before;
  scratch.counters.bytes_read += last_read_bytes;
  if (age) scratch.in_sockets.push_back({*age, last_read_bytes});
  if (has_ended && tls && !tls->failure().empty()) scratch.tls_failures.push_back(tls->failure());

  const WholeFrames whole = whole_frames(bytes.view(), port);
  if (whole.bytes > kMostCopiedBytes) {
    frames.swap(bytes);
    partial_frame.append(frames.view().substr(whole.bytes));
    frames.shrink_to(whole.bytes);
  } else {
    frames.append(bytes.view().substr(0, whole.bytes));
    bytes.consume(whole.bytes);
    if (&bytes != &partial_frame) partial_frame.append(bytes.view());
  }
  scratch.counters.dropped_for_bad_input += whole.is_garbage_next;
  has_ended |= whole.is_garbage_next;
}

bool Socket::receive(Buffer& into) {
  const std::size_t most = std::clamp<std::uint64_t>(read_up_to - received, kLeastRead, kMostRead);
  const std::size_t before = into.size();
  char* const room = into.room(most + kRoomForRecords);
  const ssize_t count = tls ? tls->receive(*descriptor, into, most) : recv(*descriptor, room, most, 0);
  if (count > 0 && !tls) into.commit(count);
  received += into.size() - before;
  if (count <= 0) {
    is_readable = false;
    return count < 0 && errno == EAGAIN && !is_broken;
  }
  // A short read means that the socket is empty, which saves a system call to find that out. But if the other side has
  // closed, one more read is needed to report the end of the stream.
  is_readable = static_cast<std::size_t>(count) == most || has_hung_up || is_broken;
  return true;
}

// ---- Output ----

void Socket::write(IoScratch& scratch) {
  if (port == Port::client && is_writable)
    pace.before_write(Instant::clock::now(), written, os::unacknowledged_bytes(descriptor),
                      [this] { return os::shortest_round_trip(descriptor); });
  const std::size_t sent = send_all(scratch);
  written += sent;
  if (++scratch.attempts % kTimedOneIn == 0 && unsent_since != Instant())
    scratch.in_output.push_back({Instant::clock::now() - unsent_since, sent});
  is_awaited = sent >= kLargeWriteBytes || (sent > 0 && was_full) || is_broken;
  was_full = has_to_send();
  if (unsent.empty()) unsent.release();
  if (port == Port::peer) return;
  unsent.release_spare();
  if (tls) tls->outgoing().release_spare();
}

/// The kernel nearly always takes everything, so the bytes are put together in one buffer that stays in the cache.
std::size_t Socket::send_all(IoScratch& scratch) {
  if (!unsent.empty()) {
    next.move_to(unsent);
    return send(unsent, scratch.counters);
  }
  Buffer& bytes = next.splices.empty() ? next.own : scratch.output;
  if (!next.splices.empty()) next.move_to(bytes);
  const std::size_t sent = send(bytes, scratch.counters);
  if (!bytes.empty()) unsent.swap(bytes);
  if (scratch.output.capacity() > kMostKeptBytes) scratch.output.release();
  return sent;
}

std::size_t Socket::send(Buffer& bytes, IoCounters& counters) {
  if (is_broken) bytes.clear();
  if (is_broken || !is_writable || !has_to_send(bytes)) return 0;
  const ssize_t count =
      tls ? tls->send(*descriptor, bytes) : ::send(*descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0 && (tls || errno != EAGAIN)) is_broken = is_readable = true;
  if (count > 0 && !tls) bytes.consume(count);
  is_writable = !has_to_send(bytes);
  if (count <= 0) return 0;
  ++counters.writes;
  counters.bytes_written += count;
  return count;
}

}  // namespace weir::net
