#pragma once

// The frames between clients and brokers. The other headers of this folder have the messages, by subject. They are
// positional (base/codec.h), so that a client is easy to write by hand. A member may be added only at the end of a
// struct, and its `kRequiredFields` never changes. See docs/internals/wire.md.
//
// A connection carries any number of channels, each one publisher or one session. Both kinds work alike: the client
// numbers its requests (events, or changes) 1, 2, 3... for the life of its process, keeps each until it is answered,
// and after reopening the channel sends again whatever is still unanswered. The broker remembers outcomes, so a
// request sent twice takes effect once.

#include "protocol/frame.h"

namespace weir::wire {

enum class ClientType : std::uint8_t {
  hello = 1,
  open,
  publish,
  change,
  confirm,
  close,
  admin_request,
  forward,
  ping,
  list,
  save_bookmark,
  welcome = 32,
  opened,
  redirect,
  answered,
  refused,
  deliveries,
  checkpoint,
  ended,
  reply,
  heartbeat,
  part,
  pong,
  standing_by,
  snapshot_row,
  snapshot_incomplete,
  left,
  existed,
  listed,
  caught_up,
  position,
  bookmark_saved,
  receipt = 60,
  snapshot_outdated,
  no_room,
};

/// Chosen by the client, and not reused on a connection, not even when a channel is opened again after a Redirect.
using Channel = std::uint32_t;
using SubscriptionId = std::int64_t;

/// A piece of a broker's frame that is longer than kMaxClientFrameBytes. The pieces follow one another with nothing
/// between them, and together they are that frame without its length.
struct Part {
  static constexpr auto kType = ClientType::part;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t bytes_to_follow = 0;  ///< How much of the frame is in later parts.
  Bytes bytes;
};

/// Replaces the frame that begins at `start`, and is the last in `out`, with Part frames.
[[gnu::cold, gnu::noinline]] inline void split_into_parts(Buffer& out, std::size_t start) {
  constexpr std::size_t kPartBytes = 1 << 20;
  const std::string whole(out.view().substr(start + kLengthBytes));
  out.commit_to(out.data() + start);
  for (Bytes rest = whole; !rest.empty();) {
    const Bytes piece = rest.substr(0, kPartBytes);
    rest.remove_prefix(piece.size());
    const std::size_t part_start = begin_frame(out, Part::kType);
    encode(out, Part{rest.size(), piece});
    end_frame(out, part_start);
  }
}

/// Every frame for a client ends here, so none is longer than a client may read.
inline void end_frame(Buffer& out, std::size_t start, ClientType type) {
  if (out.size() - start - kLengthBytes > kMaxClientFrameBytes && type >= ClientType::welcome) [[unlikely]]
    split_into_parts(out, start);
  else
    end_frame(out, start);
}

}  // namespace weir::wire
