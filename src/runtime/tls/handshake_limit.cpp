#include "runtime/tls/handshake_limit.h"

namespace weir::tls {
namespace {

constexpr int kRecordHeaderBytes = 5, kMessageHeaderBytes = 4;
constexpr std::uint8_t kChangeCipherSpec = 20, kHandshake = 22;

}  // namespace

bool HandshakeLimit::Unit::add_to_header(char byte, int size) {
  header = header << 8 | static_cast<std::uint8_t>(byte);
  header_bytes = (header_bytes + 1) % size;
  return header_bytes == 0;
}

bool HandshakeLimit::admits(Bytes bytes, bool is_tls13) {
  for (const char byte : bytes) {
    if (record_.remaining > 0) {
      --record_.remaining;
      if (is_in_plain_handshake_record_ && !admits_in_message(byte)) return false;
    } else if (record_.add_to_header(byte, kRecordHeaderBytes)) {
      const auto type = static_cast<std::uint8_t>(record_.header >> 32);
      record_.remaining = record_.header & 0xffff;
      // In TLS 1.3 this record means nothing, and a second ClientHello may follow it in the clear.
      if (type == kChangeCipherSpec && !is_tls13) is_encrypted_ = true;
      is_in_plain_handshake_record_ = type == kHandshake && !is_encrypted_;
    }
  }
  return true;
}

bool HandshakeLimit::admits_in_message(char byte) {
  if (message_.remaining > 0)
    --message_.remaining;
  else if (message_.add_to_header(byte, kMessageHeaderBytes))
    message_.remaining = message_.header & 0xffffff;
  return message_.remaining <= kMostMessageBytes;
}

}  // namespace weir::tls
