#pragma once

#include <string>

#include "base/prefetch.h"
#include "runtime/tls/traffic_key.h"

namespace weir::tls {

/// The most plaintext that a record may hold.
inline constexpr std::size_t kRecordBytes = 16 << 10;

/// TLS 1.3 after its handshake: application data, alerts and key updates. It takes over from OpenSSL's connection
/// object, which reads a dozen scattered structures and copies twice for each record. A Stream owns it.
class RecordLayer {
 public:
  RecordLayer(TrafficKey sending, TrafficKey receiving, bool is_server)
      : sending_(std::move(sending)), receiving_(std::move(receiving)), is_server_(is_server) {}

  /// Appends records to `out`, each with at most `record_bytes` of `plain`.
  void seal(Bytes plain, std::size_t record_bytes, Buffer& out);
  /// Has the next seal() begin by replacing its key.
  void update_key() { owes_key_update_ = true; }
  /// Appends close_notify, unless an alert has been sent already.
  void close(Buffer& out);

  /// Appends the plaintext of each whole record to `plain`, and keeps the rest. Returns false once the stream has
  /// ended, and must not be called again. If the other side has broken the protocol, an alert is appended to `out`.
  bool open(Bytes encrypted, Buffer& plain, Buffer& out);
  std::size_t unfinished_bytes() const { return unfinished_.size(); }
  /// Empty unless the stream has ended without close_notify.
  const std::string& failure() const { return failure_; }

  void prefetch_to_seal() const { prefetch(&sending_, sizeof sending_); }
  void prefetch_to_open() const { prefetch(&receiving_, sizeof receiving_); }

 private:
  bool open_records(Bytes encrypted, Buffer& plain);
  bool open_record(Bytes record, Buffer& plain);
  bool on_handshake(Bytes content);
  bool on_alert(Bytes content);
  bool fail(std::uint8_t alert);

  TrafficKey sending_, receiving_;
  bool is_server_, owes_key_update_ = false, has_sent_alert_ = false;
  std::uint8_t alert_ = 0;  ///< What close() sends. Zero is close_notify.
  Buffer unfinished_;       ///< The beginning of a record.
  std::string message_;     ///< The beginning of a handshake message.
  std::string failure_;
};

}  // namespace weir::tls
