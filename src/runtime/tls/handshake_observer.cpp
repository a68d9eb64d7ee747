#include "runtime/tls/handshake_observer.h"

#include <openssl/ssl.h>

namespace weir::tls {
namespace {

int observer_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

}  // namespace

bool is_own_record_layer_allowed() {
  return AesGcm::is_supported() && !EVP_default_properties_is_fips_enabled(nullptr) &&
         !std::getenv("WEIR_OPENSSL_ONLY");
}

void HandshakeObserver::prepare(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, [](const SSL* connection, const char* line) {
    if (void* observer = SSL_get_ex_data(connection, observer_index()))
      static_cast<HandshakeObserver*>(observer)->on_key_log(line);
  });
}

HandshakeObserver::HandshakeObserver(SSL* connection) : connection_(connection) {
  SSL_set_ex_data(connection, observer_index(), this);
  SSL_set_msg_callback_arg(connection, this);
  SSL_set_msg_callback(
      connection, [](int is_sent, int, int type, const void* bytes, std::size_t size, SSL*, void* self) {
        static_cast<HandshakeObserver*>(self)->on_message(is_sent, type, {static_cast<const char*>(bytes), size});
      });
}

HandshakeObserver::~HandshakeObserver() {
  SSL_set_ex_data(connection_, observer_index(), nullptr);
  SSL_set_msg_callback(connection_, nullptr);
}

/// A line is a label, the client's random bytes and the secret in hexadecimal, and then a zero byte.
void HandshakeObserver::on_key_log(Bytes line) {
  const bool is_servers = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_servers && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  Secret& secret = (is_servers == (SSL_is_server(connection_) == 1) ? sent_ : received_).secret;
  const char* const digits = line.data() + line.rfind(' ') + 1;
  // Another suite's secret is longer, and an error left in OpenSSL's queue would fail its handshake.
  if (std::strlen(digits) != 2 * secret.bytes.size()) return;
  if (OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size, digits, '\0') != 1) secret.size = 0;
}

/// OpenSSL reports each record's header, and afterwards any handshake message that the record completes.
void HandshakeObserver::on_message(bool is_sent, int content_type, Bytes message) {
  Direction& direction = is_sent ? sent_ : received_;
  if (content_type == SSL3_RT_HEADER) ++direction.records;
  if (content_type != SSL3_RT_HANDSHAKE || message.empty()) return;
  if (message[0] == SSL3_MT_FINISHED) direction.records = 0;
  has_seen_key_update_ |= message[0] == SSL3_MT_KEY_UPDATE;
}

std::optional<RecordLayer> HandshakeObserver::make_record_layer() const {
  static const bool is_allowed = is_own_record_layer_allowed();
  if (!is_allowed || SSL_version(connection_) != TLS1_3_VERSION || has_seen_key_update_) return std::nullopt;
  if (SSL_CIPHER_get_id(SSL_get_current_cipher(connection_)) != TLS1_3_CK_AES_128_GCM_SHA256) return std::nullopt;
  const int fragments = SSL_SESSION_get_max_fragment_length(SSL_get_session(connection_));
  const bool has_short_records =
      fragments >= TLSEXT_max_fragment_length_512 && fragments <= TLSEXT_max_fragment_length_4096;
  if (has_short_records || sent_.secret.size == 0 || received_.secret.size == 0) return std::nullopt;
  return RecordLayer({sent_.secret, sent_.records}, {received_.secret, received_.records}, SSL_is_server(connection_));
}

}  // namespace weir::tls
