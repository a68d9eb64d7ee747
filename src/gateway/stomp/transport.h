#pragma once

#include "gateway/stomp/websocket.h"

namespace weir::stomp {

/// Carries STOMP over one connection, either directly or inside a WebSocket. The first byte tells which, since no STOMP
/// command starts with the G of GET. StompClient owns it. It does no I/O.
class Transport {
 public:
  // ---- Toward the socket ----

  /// Call it before any input. The policy must outlive the transport.
  void restrict_pages(const WebPolicy& policy) { web_policy_ = &policy; }
  void on_received(Bytes bytes);
  /// The client will send no more, though it may still be reading.
  void on_hung_up() { has_hung_up_ = true; }
  /// Discards the output and closes, as after a failed write. There may still be input to read.
  void abort_output();
  /// The owner of the socket consumes this as it sends it.
  Buffer& output() { return output_; }
  /// Records that the client's machine has all of the consumed output but at most the last `bytes`. Returns whether
  /// that is progress. Once the transport is closed nothing more counts, since output may have been discarded, and a
  /// client that has closed a WebSocket ignores what follows.
  bool on_in_flight(std::size_t bytes);

  // ---- Toward the protocol handler ----

  Buffer& input() { return input_; }
  const Buffer& input() const { return input_; }
  /// Sends a whole frame. It is discarded if the transport is closed.
  void send(Bytes frame);
  void send_heartbeat();
  /// From now on the line feed after a frame waits for the next frame, and a heartbeat takes its place. Otherwise a
  /// client that reads it late would take it for a second heartbeat. The bytes must outlive the transport.
  void expect_heartbeats(Bytes heartbeat) { heartbeat_ = heartbeat; }
  void close();

  /// Throws away the input, and the output too if there is more than a client that reads would have left.
  void shed();
  /// Gives back the memory of buffers that are empty.
  void trim();
  std::size_t buffered_bytes() const { return framed_.bytes_held() + input_.bytes_held() + output_bytes(); }
  std::size_t output_bytes() const { return output_.bytes_held(); }

  bool is_websocket() const { return kind_ == Kind::websocket; }
  bool has_hung_up() const { return has_hung_up_; }
  bool is_closed() const { return is_closed_; }
  std::size_t backlog() const { return output_.size(); }
  /// Counts of bytes since the start.
  std::uint64_t written() const { return written_; }
  std::uint64_t delivered() const { return delivered_; }

 private:
  enum class Kind : std::uint8_t { unknown, bare, upgrading, websocket };

  void upgrade();
  void unframe();
  void send_message(Bytes message);
  template <class Writer>
  void write(const Writer& writer);

  const WebPolicy* web_policy_ = nullptr;
  Kind kind_ = Kind::unknown;
  Buffer framed_, input_, output_;
  websocket::Unframer unframer_;
  websocket::Status status_ = websocket::Status::normal;
  std::uint64_t written_ = 0, delivered_ = 0;
  bool has_hung_up_ = false, is_closed_ = false;
  bool owes_line_feed_ = false;
  Bytes heartbeat_;  ///< Empty if none is sent.
};

}  // namespace weir::stomp
