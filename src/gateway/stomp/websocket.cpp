#include "gateway/stomp/websocket.h"

#include <fmt/format.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/detail/hybi13.hpp>
#include <boost/beast/websocket/detail/utf8_checker.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "base/ids.h"

namespace weir::stomp::websocket {
namespace {

namespace beast = boost::beast;
using beast::http::field;

constexpr std::uint8_t kFinal = 0x80, kReserved = 0x70, kOpcodeBits = 0x0f, kMasked = 0x80;
constexpr std::uint8_t kMostShortLength = 125, kTwoByteLength = 126, kEightByteLength = 127;
constexpr std::size_t kKeyBytes = 24;

bool is_control(Opcode opcode) { return opcode >= Opcode::close; }
bool is_known(Opcode opcode) { return opcode <= Opcode::binary || (is_control(opcode) && opcode <= Opcode::pong); }

void append_big_endian(Buffer& out, std::uint64_t value, int bytes) {
  while (bytes-- > 0) out.append_fixed<std::uint8_t>(value >> 8 * bytes);
}

Handshake refusal() {
  constexpr Bytes kBody = "This port speaks STOMP, over TCP or version 13 of WebSocket.\n";
  return {.response = fmt::format("HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                                  "Connection: close\r\nContent-Length: {}\r\n\r\n{}",
                                  kBody.size(), kBody)};
}

}  // namespace

Handshake answer_upgrade(Bytes text, const WebPolicy* policy) {
  beast::http::request_parser<beast::http::empty_body> parser;
  parser.header_limit(text.size() + 1);
  beast::error_code failure;
  parser.put(boost::asio::const_buffer(text.data(), text.size()), failure);
  const auto& request = parser.get();
  const auto key = request[field::sec_websocket_key];
  if (failure || !beast::websocket::is_upgrade(request) || key.size() != kKeyBytes ||
      request[field::sec_websocket_version] != "13")
    return refusal();
  if (policy && !policy->admits(request[field::host], request[field::origin])) {
    return {.response = fmt::format("HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
                                    WebPolicy::kRefusal.size(), WebPolicy::kRefusal)};
  }

  beast::websocket::detail::sec_ws_accept_type proof;
  beast::websocket::detail::make_sec_ws_accept(proof, key);
  std::string response = fmt::format(
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: {}\r\n",
      proof.c_str());
  for (const char* protocol : {"v12.stomp", "v11.stomp", "v10.stomp", "stomp"}) {
    if (!beast::http::token_list(request[field::sec_websocket_protocol]).exists(protocol)) continue;
    response += fmt::format("Sec-WebSocket-Protocol: {}\r\n", protocol);
    break;
  }
  return {true, response + "\r\n"};
}

void write(Buffer& out, Opcode opcode, Bytes payload) {
  out.append_fixed<std::uint8_t>(kFinal | raw(opcode));
  const int length_bytes = payload.size() <= kMostShortLength ? 1 : payload.size() <= 0xffff ? 2 : 8;
  if (length_bytes > 1) out.append_fixed(length_bytes == 2 ? kTwoByteLength : kEightByteLength);
  append_big_endian(out, payload.size(), length_bytes);
  out.append(payload);
}

void write_message(Buffer& out, Bytes payload) {
  const bool is_text = beast::websocket::detail::check_utf8(payload.data(), payload.size());
  write(out, is_text ? Opcode::text : Opcode::binary, payload);
}

void write_close(Buffer& out, Status status) {
  Buffer payload;
  append_big_endian(payload, raw(status), 2);
  write(out, Opcode::close, payload.view());
}

Unframer::Outcome Unframer::read(Buffer& framed, Buffer& payloads) {
  Outcome outcome;
  while (!outcome.end && (in_frame_ || read_header(framed, outcome))) {
    unmask(framed, is_control(opcode_) ? control_ : payloads);
    if (remaining_ > 0) break;
    in_frame_ = false;
    if (opcode_ == Opcode::ping) outcome.ping = control_.view();
    if (opcode_ == Opcode::close) outcome.end = Status::normal;
    control_.clear();
  }
  return outcome;
}

bool Unframer::read_header(Buffer& framed, Outcome& outcome) {
  Reader in(framed.view());
  const auto first = in.fixed<std::uint8_t>(), second = in.fixed<std::uint8_t>();
  if (!in.ok()) return false;
  const Opcode opcode{static_cast<std::uint8_t>(first & kOpcodeBits)};
  std::uint64_t length = second & ~kMasked;
  const bool is_in_place = is_control(opcode) ? first & kFinal && length <= kMostShortLength
                                              : in_message_ == (opcode == Opcode::continuation);
  if (first & kReserved || !(second & kMasked) || !is_known(opcode) || !is_in_place) {
    outcome.end = Status::protocol_error;
    return false;
  }
  if (length > kMostShortLength) {
    const std::size_t length_bytes = length == kTwoByteLength ? 2 : 8;
    length = 0;
    for (const char byte : in.bytes(length_bytes)) length = length << 8 | static_cast<std::uint8_t>(byte);
  }
  mask_ = in.fixed<decltype(mask_)>();
  if (!in.ok()) return false;
  framed.consume(framed.size() - in.rest().size());
  opcode_ = opcode;
  remaining_ = length;
  if (!is_control(opcode)) in_message_ = !(first & kFinal);
  in_frame_ = true;
  return true;
}

void Unframer::unmask(Buffer& framed, Buffer& to) {
  const Bytes masked = framed.view().substr(0, remaining_);
  char* const plain = to.room(masked.size());
  for (std::size_t at = 0; at < masked.size(); ++at) plain[at] = masked[at] ^ mask_[at % 4];
  to.commit(masked.size());
  std::rotate(mask_.begin(), mask_.begin() + masked.size() % 4, mask_.end());
  remaining_ -= masked.size();
  framed.consume(masked.size());
}

}  // namespace weir::stomp::websocket
