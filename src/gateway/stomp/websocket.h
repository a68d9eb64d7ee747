#pragma once

// The server's half of RFC 6455, as functions of bytes. STOMP has framing of its own, so the payloads of incoming
// messages are simply joined, and nothing need wait for a message to end.

#include <array>
#include <optional>
#include <string>

#include "protocol/web_policy.h"

namespace weir::stomp::websocket {

enum class Opcode : std::uint8_t { continuation = 0, text = 1, binary = 2, close = 8, ping = 9, pong = 10 };

/// Why a connection is closed, in the standard's numbers.
enum class Status : std::uint16_t { normal = 1000, protocol_error = 1002 };

struct Handshake {
  bool accepted = false;
  std::string response;
};

/// Answers an HTTP request, given up to and including its blank line. Without a policy any page may connect.
Handshake answer_upgrade(Bytes request, const WebPolicy* policy = nullptr);

void write(Buffer& out, Opcode opcode, Bytes payload);
/// As text if it is UTF-8, which is what browsers' libraries expect, and otherwise as binary.
void write_message(Buffer& out, Bytes payload);
void write_close(Buffer& out, Status status);

/// Decodes a client's WebSocket frames from a stream that arrives in pieces of any size. Transport owns it.
class Unframer {
 public:
  struct Outcome {
    std::optional<std::string> ping;  ///< The last, which is the only one that need be answered.
    std::optional<Status> end;        ///< The client has closed, or has broken the protocol.
  };

  /// Moves all the data that `framed` holds to `payloads`.
  Outcome read(Buffer& framed, Buffer& payloads);

 private:
  bool read_header(Buffer& framed, Outcome& outcome);
  void unmask(Buffer& framed, Buffer& to);

  Opcode opcode_ = Opcode::continuation;
  std::uint64_t remaining_ = 0;
  std::array<char, 4> mask_{};  ///< Rotated so that its first byte applies to the next byte of payload.
  bool in_frame_ = false, in_message_ = false;
  Buffer control_;
};

}  // namespace weir::stomp::websocket
