#pragma once

#include "gateway/stomp/websocket.h"

namespace weir::stomp {

/// Carries STOMP over one connection, bare or in a WebSocket. The first byte tells which: no command starts as GET
/// does.
class Transport {
 public:
  // ---- Toward the socket ----

  void on_received(Bytes bytes);
  /// The client will say no more, though it may still be listening.
  void on_hung_up() { has_hung_up_ = true; }
  /// Nothing more can be sent, though there may be more to read.
  void abort_output();
  /// To be consumed as it is sent.
  Buffer& output() { return output_; }
  /// Says how much of what was consumed is still in this process, as with TLS it may be.
  void on_sent(std::size_t kept_back) { sent_ = written_ - std::min<std::uint64_t>(written_, backlog() + kept_back); }

  // ---- Toward the conversation ----

  Buffer& input() { return input_; }
  const Buffer& input() const { return input_; }
  /// A whole frame or a heart-beat. Once the line is closed it is thrown away.
  void send(Bytes frame);
  void close();

  /// Throws away the input, and the output too if there is more than a client that reads would have left.
  void shed();
  /// Gives back the memory of buffers that are empty.
  void trim();
  std::size_t buffered_bytes() const { return framed_.bytes_held() + input_.bytes_held() + output_.bytes_held(); }

  bool has_hung_up() const { return has_hung_up_; }
  bool is_closed() const { return is_closed_; }
  std::size_t backlog() const { return output_.size(); }
  /// Counts of bytes since the start.
  std::uint64_t written() const { return written_; }
  std::uint64_t sent() const { return sent_; }

 private:
  enum class Kind : std::uint8_t { unknown, bare, upgrading, websocket };

  void upgrade();
  void unframe();
  template <class Writer>
  void write(const Writer& writer);

  Kind kind_ = Kind::unknown;
  Buffer framed_, input_, output_;
  websocket::Unframer unframer_;
  websocket::Status status_ = websocket::Status::normal;
  std::uint64_t written_ = 0, sent_ = 0;
  bool has_hung_up_ = false, is_closed_ = false;
};

}  // namespace weir::stomp
