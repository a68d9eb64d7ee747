#pragma once

#include <optional>

#include "runtime/tls/record_layer.h"

struct ssl_st;
struct ssl_ctx_st;

namespace weir::tls {

/// It is not if the processor lacks the instructions, OpenSSL is in FIPS mode, or WEIR_OPENSSL_ONLY is in the
/// environment. That variable leaves all cryptography to OpenSSL. It is off because records then cost over twice as
/// much. Set it if policy demands one audited library (journal/tls-records.md).
bool is_own_record_layer_allowed();

/// Learns a connection's traffic secrets from OpenSSL, and counts the records that OpenSSL protects with them, so that
/// a RecordLayer can carry on from there. A Stream owns it, and destroys it before the connection.
class HandshakeObserver {
 public:
  /// Call it once for each of OpenSSL's contexts.
  static void prepare(ssl_ctx_st* context);

  /// The handshake must not have begun.
  explicit HandshakeObserver(ssl_st* connection);
  ~HandshakeObserver();
  HandshakeObserver(const HandshakeObserver&) = delete;
  HandshakeObserver& operator=(const HandshakeObserver&) = delete;

  /// The handshake must be over, and OpenSSL must hold no part of a record. If this returns a layer, the connection
  /// must never write again, since it would use a nonce twice. It returns none for anything but TLS 1.3 with
  /// AES-128-GCM, records of the usual size and the first keys.
  std::optional<RecordLayer> make_record_layer() const;

 private:
  struct Direction {
    Secret secret;
    std::uint64_t records = 0;  ///< Since Finished.
  };

  void on_key_log(Bytes line);
  void on_message(bool is_sent, int content_type, Bytes message);

  ssl_st* connection_;
  Direction sent_, received_;
  bool has_seen_key_update_ = false;
};

}  // namespace weir::tls
