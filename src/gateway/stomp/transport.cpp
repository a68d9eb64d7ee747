#include "gateway/stomp/transport.h"

#include "gateway/stomp/limits.h"

namespace weir::stomp {

template <class Writer>
void Transport::write(const Writer& writer) {
  if (is_closed_) return;
  const std::size_t before = output_.size();
  writer();
  written_ += output_.size() - before;
}

void Transport::on_received(Bytes bytes) {
  if (has_hung_up_ || bytes.empty()) return;
  if (kind_ == Kind::unknown) kind_ = bytes.front() == 'G' ? Kind::upgrading : Kind::bare;
  (kind_ == Kind::bare ? input_ : framed_).append(bytes);
  if (kind_ == Kind::upgrading) upgrade();
  if (kind_ == Kind::websocket) unframe();
}

void Transport::upgrade() {
  constexpr Bytes kBlankLine = "\r\n\r\n";
  const Bytes head = framed_.view().substr(0, kUnauthenticatedLimits.head_bytes);
  const std::size_t end = head.find(kBlankLine);
  if (end == Bytes::npos && head.size() < kUnauthenticatedLimits.head_bytes) return;
  const Bytes request = end == Bytes::npos ? head : head.substr(0, end + kBlankLine.size());
  const websocket::Handshake handshake = websocket::answer_upgrade(request, web_policy_);
  framed_.consume(request.size());
  write([&] { output_.append(handshake.response); });
  if (handshake.accepted) {
    kind_ = Kind::websocket;
  } else {
    has_hung_up_ = is_closed_ = true;
  }
}

void Transport::unframe() {
  const websocket::Unframer::Outcome outcome = unframer_.read(framed_, input_);
  if (outcome.ping && backlog() < kMostBacklog)
    write([&] { websocket::write(output_, websocket::Opcode::pong, *outcome.ping); });
  if (!outcome.end) return;
  status_ = *outcome.end;
  has_hung_up_ = true;
  close();
}

void Transport::abort_output() {
  is_closed_ = true;
  output_.release();
}

bool Transport::on_in_flight(std::size_t bytes) {
  if (is_closed_ || delivered_ + bytes + backlog() >= written_) return false;
  delivered_ = written_ - backlog() - bytes;
  return true;
}

void Transport::shed() {
  framed_.release();
  input_.release();
  if (backlog() > 2 * kPauseAtBacklog) abort_output();
}

void Transport::trim() {
  for (Buffer* buffer : {&framed_, &input_, &output_})
    if (buffer->empty() && buffer->capacity() > kSpareBytes) buffer->release();
}

void Transport::send(Bytes frame) {
  if (std::exchange(owes_line_feed_, false)) send_message("\n");
  send_message(frame);
  if (kind_ == Kind::websocket) return;
  // The standard only allows a line feed here, but PHP's client drops whatever byte follows a frame.
  owes_line_feed_ = !heartbeat_.empty();
  if (!owes_line_feed_) send_message("\n");
}

void Transport::send_heartbeat() {
  owes_line_feed_ = false;
  send_message(heartbeat_);
}

void Transport::send_message(Bytes message) {
  write([&] {
    if (kind_ == Kind::websocket) {
      websocket::write_message(output_, message);
    } else {
      output_.append(message);
    }
  });
}

void Transport::close() {
  if (kind_ == Kind::websocket) write([&] { websocket::write_close(output_, status_); });
  is_closed_ = true;
}

}  // namespace weir::stomp
