#pragma once

// A frame is a 32-bit length and then that many bytes: one for its type, and then a message. A message whose struct has
// `kFieldNumbers` is Protobuf (base/protobuf.h), and one that has `kRequiredFields` is positional (base/codec.h).

#include "base/codec.h"
#include "base/ids.h"
#include "base/protobuf.h"

namespace weir::wire {

inline constexpr std::size_t kLengthBytes = 4;
inline constexpr std::size_t kMaxClientFrameBytes = 4 << 20;
inline constexpr std::size_t kMaxPeerFrameBytes = 64 << 20;

/// Starts a frame whose body the caller writes by hand, and returns what end_frame() needs.
template <class Type>
std::size_t begin_frame(Buffer& out, Type type) {
  const std::size_t start = out.size();
  out.append_fixed(std::uint32_t{0});
  out.append_fixed(raw(type));
  return start;
}

inline void end_frame(Buffer& out, std::size_t start) {
  store(out.data() + start, static_cast<std::uint32_t>(out.size() - start - kLengthBytes));
}

/// A protocol may overload this for its type of frame, as that of clients does to split long frames.
template <class Type>
void end_frame(Buffer& out, std::size_t start, Type) {
  end_frame(out, start);
}

/// Appends a whole frame.
template <class Message>
void write(Buffer& out, const Message& message) {
  const std::size_t start = begin_frame(out, Message::kType);
  if constexpr (proto::Message<Message>) {
    proto::encode(out, message);
  } else {
    static_assert(Message::kRequiredFields <= boost::pfr::tuple_size_v<Message>);
    encode(out, message);
  }
  end_frame(out, start, Message::kType);
}

enum class Split { frame, incomplete, garbage };

/// Moves the first frame of `input`, without its length, to `frame`.
inline Split split_frame(Bytes& input, Bytes& frame, std::size_t max_bytes) {
  if (input.size() < kLengthBytes) return Split::incomplete;
  const std::size_t length = load<std::uint32_t>(input.data());
  if (length == 0 || length > max_bytes) return Split::garbage;
  if (input.size() - kLengthBytes < length) return Split::incomplete;
  frame = input.substr(kLengthBytes, length);
  input.remove_prefix(kLengthBytes + length);
  return Split::frame;
}

/// Reads what follows a frame's type into a newly made `message`. Returns false if it is malformed.
template <class Message>
bool read_body(Bytes body, Message& message) {
  if constexpr (proto::Message<Message>) {
    return proto::decode(body, message);
  } else {
    Reader in(body);
    decode(in, message);
    return in.ok();
  }
}

/// Decodes `frame` as whichever of Messages its type names, and calls `handle` with it.
/// Returns false if it is none of them, or is malformed.
template <class... Messages, class Handler>
bool dispatch(Bytes frame, Handler&& handle) {
  const auto attempt = [&]<class Message>(std::type_identity<Message>) {
    if (static_cast<std::uint8_t>(frame.front()) != raw(Message::kType)) return false;
    Message message{};
    if (!read_body(frame.substr(1), message)) return false;
    handle(std::as_const(message));
    return true;
  };
  return !frame.empty() && (attempt(std::type_identity<Messages>{}) || ...);
}

}  // namespace weir::wire
