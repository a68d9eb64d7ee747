#pragma once

// A frame is a 32-bit length and then that many bytes: one for its type, and the message's fields (base/codec.h).

#include "base/codec.h"
#include "base/ids.h"

namespace weir::wire {

inline constexpr std::uint32_t kVersion = 1;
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

template <class Message>
void write(Buffer& out, const Message& message) {
  const std::size_t start = begin_frame(out, Message::kType);
  encode(out, message);
  end_frame(out, start);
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

/// Decodes `frame` as whichever of Messages its type names, and calls `handle` with it.
/// Returns false if it is none of them, or is malformed.
template <class... Messages, class Handler>
bool dispatch(Bytes frame, Handler&& handle) {
  const auto attempt = [&]<class Message>(std::type_identity<Message>) {
    if (static_cast<std::uint8_t>(frame.front()) != raw(Message::kType)) return false;
    const auto message = decoded<Message>(frame.substr(1));
    if (message) handle(*message);
    return message.has_value();
  };
  return !frame.empty() && (attempt(std::type_identity<Messages>{}) || ...);
}

}  // namespace weir::wire
