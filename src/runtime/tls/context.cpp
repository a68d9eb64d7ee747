#include "runtime/tls/context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <strings.h>

#include <functional>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "base/time.h"
#include "runtime/tls/handshake_limit.h"
#include "runtime/tls/session_cache.h"

namespace weir::tls {
namespace {

Error unusable(const std::filesystem::path& file) {
  if (ERR_GET_LIB(ERR_peek_error()) == ERR_LIB_PEM && ERR_GET_REASON(ERR_peek_error()) == PEM_R_NO_START_LINE) {
    ERR_clear_error();
    return {Code::invalid_config, "cannot use " + file.string() + ": it is not PEM, saved as ASCII or UTF-8"};
  }
  return {Code::invalid_config, "cannot use " + file.string() + ": " + take_error()};
}

using Text = std::unique_ptr<BIO, decltype(&BIO_free)>;

/// OpenSSL would pass over a certificate that has a byte order mark before it, as one has if two files were joined.
/// The result is null if the file cannot be read.
Text read_plain(const std::filesystem::path& file) {
  const Text raw(BIO_new_file(file.c_str(), "rb"), BIO_free);
  if (!raw) return {nullptr, BIO_free};
  constexpr std::size_t kMostBytes = 16 << 20;
  std::string text;
  char piece[4096];
  for (int count = 0; text.size() < kMostBytes && (count = BIO_read(raw.get(), piece, sizeof piece)) > 0;)
    text.append(piece, count);
  text = plain_text(text);
  Text plain(BIO_new(BIO_s_mem()), BIO_free);
  WEIR_CHECK(plain && BIO_write(plain.get(), text.data(), text.size()) == std::ssize(text));
  return plain;
}

/// Calls `use` for each certificate in the file, with whether it is the first. Fails if there is none.
bool use_certificates(const std::filesystem::path& file, const std::function<bool(X509*, bool)>& use) {
  const Text text = read_plain(file);
  if (!text) return false;
  bool is_first = true;
  while (const std::unique_ptr<X509, decltype(&X509_free)> certificate{
      PEM_read_bio_X509_AUX(text.get(), nullptr, nullptr, nullptr), X509_free})
    if (!use(certificate.get(), std::exchange(is_first, false))) return false;
  if (is_first || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) return false;
  ERR_clear_error();
  return true;
}

bool use_key(SSL_CTX* native, const std::filesystem::path& file) {
  const Text text = read_plain(file);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      text ? PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, nullptr) : nullptr, EVP_PKEY_free);
  return key && SSL_CTX_use_PrivateKey(native, key.get()) == 1;
}

void choose_protocols(SSL_CTX* native) {
  SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);  // etcd 3.4 has nothing newer. Weir's own connections use 1.3.
  SSL_CTX_set_cipher_list(native, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  // A client's first choice decides. With P-384, which some systems put first, a handshake takes over ten times as
  // long. If OpenSSL lacks one of these, as in FIPS mode, the system's list stays.
  if (SSL_CTX_set1_groups_list(native, "X25519:P-256:P-384:P-521") != 1) ERR_clear_error();
  SSL_CTX_set_options(native, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_NO_COMPRESSION);
  SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_mode(native, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

/// Thousands of clients in one process may connect together, and all but the first can then resume its session. The
/// tickets' key is made for this context, so no other process takes them. Peers always show their certificates.
void give_tickets(SSL_CTX* native) {
  constexpr std::chrono::seconds kLifetime = 10min;  // A certificate that has expired is trusted for so much longer.
  SSL_CTX_clear_options(native, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(native, 1);
  SSL_CTX_set_timeout(native, kLifetime.count());
  const auto use_without_renewing = [](SSL*, SSL_SESSION*, const unsigned char*, std::size_t, SSL_TICKET_STATUS status,
                                       void*) -> SSL_TICKET_RETURN {
    const bool is_valid = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
    return is_valid ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE_RENEW;
  };
  SSL_CTX_set_session_ticket_cb(native, nullptr, use_without_renewing, nullptr);
}

using Native = std::shared_ptr<SSL_CTX>;

Result<Native> load_native(Context::Side side, const Files& files) {
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);  // Other threads may be using it while the process exits.
  ERR_clear_error();
  using Side = Context::Side;
  const Native context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* native = context.get();
  if (!native) return Error{Code::invalid_config, "cannot start OpenSSL: " + take_error()};
  choose_protocols(native);
  if (side == Side::server) give_tickets(native);
  // In TLS 1.3 a caller's certificates are encrypted, so the HandshakeLimit cannot see their length.
  if (side != Side::client) SSL_CTX_set_max_cert_list(native, HandshakeLimit::kMostMessageBytes);
  if (side != Side::server) {
    const auto trust = [native](X509* authority, bool) {
      return X509_STORE_add_cert(SSL_CTX_get_cert_store(native), authority) == 1;
    };
    if (!use_certificates(files.authority, trust)) return unusable(files.authority);
    // OpenSSL decodes a certificate's extensions when it first needs them. Do that before threads share it.
    STACK_OF(X509)* const authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(native));
    for (int index = 0; index < sk_X509_num(authorities); ++index)
      X509_check_purpose(sk_X509_value(authorities, index), -1, 0);
    sk_X509_pop_free(authorities, X509_free);
    // The authority may be an intermediate, whose root has certified much else.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(native), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_verify(native, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  if (side == Side::client && files.certificate.empty()) return context;
  const auto show = [native](X509* certificate, bool is_own) {
    return (is_own ? SSL_CTX_use_certificate(native, certificate) : SSL_CTX_add1_chain_cert(native, certificate)) == 1;
  };
  if (!use_certificates(files.certificate, show)) return unusable(files.certificate);
  if (!use_key(native, files.key)) return unusable(files.key);
  if (SSL_CTX_check_private_key(native) != 1) {
    ERR_clear_error();
    return Error{Code::invalid_config, files.key.string() + " is not the key of " + files.certificate.string()};
  }
  return context;
}

/// A server's context owns this, and so keeps it for the handshakes that outlast a reload.
struct SecondContext {
  Native native;
  std::string own_host;

  static int index() {
    const auto destroy = [](void*, void* second, CRYPTO_EX_DATA*, int, long, void*) {
      delete static_cast<SecondContext*>(second);
    };
    static const int index = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, destroy);
    return index;
  }
  bool has_name(const char* name) const {
    return X509_check_host(SSL_CTX_get0_certificate(native.get()), name, 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT,
                           nullptr) == 1;
  }
};

int choose_certificate(SSL* connection, int*, void* argument) {
  const SecondContext& second = *static_cast<const SecondContext*>(argument);
  const char* const name = SSL_get_servername(connection, TLSEXT_NAMETYPE_host_name);
  if (name && strcasecmp(name, second.own_host.c_str()) != 0 && second.has_name(name))
    SSL_set_SSL_CTX(connection, second.native.get());
  return SSL_TLSEXT_ERR_OK;
}

std::optional<Error> add_second(SSL_CTX* server, const SecondCertificate& files) {
  const Result<Native> native = load_native(Context::Side::server, {{}, files.certificate, files.key});
  if (!native) return native.error();
  // OpenSSL decodes a certificate's extensions when it first needs them. Do that before threads share it.
  X509_check_purpose(SSL_CTX_get0_certificate(native->get()), -1, 0);
  auto second = std::make_unique<SecondContext>(SecondContext{*native, files.own_host});
  if (!files.needed_name.empty() && !second->has_name(files.needed_name.c_str()))
    return Error{Code::invalid_config, files.certificate.string() + " is not a certificate for " + files.needed_name};
  SSL_CTX_set_tlsext_servername_callback(server, choose_certificate);
  SSL_CTX_set_tlsext_servername_arg(server, second.get());
  WEIR_CHECK(SSL_CTX_set_ex_data(server, SecondContext::index(), second.release()) == 1);
  return std::nullopt;
}

}  // namespace

struct Context::Loaded {
  Loaded(Side side, Files files, std::optional<SecondCertificate> second)
      : side(side), files(std::move(files)), second(std::move(second)) {}

  Native native() {
    const std::lock_guard lock(mutex);
    return latest;
  }

  const Side side;
  const Files files;
  const std::optional<SecondCertificate> second;
  std::mutex mutex;
  Native latest;
};

std::string take_error() {
  const unsigned long first = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(first)) return std::generic_category().message(ERR_GET_REASON(first));
  const char* reason = ERR_reason_error_string(first);
  return reason ? reason : "no reason was given";
}

Result<Context> Context::load(Side side, const Files& files, std::optional<SecondCertificate> second) {
  Context context;
  if (side == Side::client) context.sessions_ = std::make_shared<SessionCache>();
  context.loaded_ = std::make_shared<Loaded>(side, files, std::move(second));
  if (auto error = context.reload()) return *error;
  return context;
}

std::optional<Error> Context::reload() const {
  if (!loaded_) return std::nullopt;
  const Result<Native> native = load_native(loaded_->side, loaded_->files);
  if (!native) return native.error();
  if (loaded_->second)
    if (auto error = add_second(native->get(), *loaded_->second)) return error;
  const std::lock_guard lock(loaded_->mutex);
  loaded_->latest = *native;
  return std::nullopt;
}

static std::optional<std::chrono::seconds> validity_left_of(const X509* certificate) {
  int days = 0, seconds = 0;
  if (!certificate || ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate)) != 1)
    return std::nullopt;
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

std::optional<std::chrono::seconds> peer_validity_left(const ssl_st* connection) {
  return validity_left_of(SSL_get0_peer_certificate(connection));
}

/// While authorities are being changed the file has several, and an authority may be renewed with the same key. Any of
/// them counts if there is no certificate.
static const X509* longest_lasting_signer(X509* certificate, STACK_OF(X509) * authorities) {
  const X509* latest = nullptr;
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    const X509* authority = sk_X509_value(authorities, index);
    if (certificate && X509_verify(certificate, X509_get0_pubkey(authority)) != 1) continue;
    if (!latest || ASN1_TIME_compare(X509_get0_notAfter(authority), X509_get0_notAfter(latest)) > 0) latest = authority;
  }
  ERR_clear_error();
  return latest;
}

std::chrono::seconds Context::validity_left() const {
  std::chrono::seconds least = std::chrono::seconds::max();
  const auto consider = [&least](const X509* certificate) {
    least = std::min(least, validity_left_of(certificate).value_or(least));
  };
  const Native native = loaded_->native();
  consider(SSL_CTX_get0_certificate(native.get()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(native.get(), &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index) consider(sk_X509_value(chain, index));
  STACK_OF(X509)* const authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(native.get()));
  X509* const top =
      sk_X509_num(chain) > 0 ? sk_X509_value(chain, sk_X509_num(chain) - 1) : SSL_CTX_get0_certificate(native.get());
  consider(longest_lasting_signer(top, authorities));
  sk_X509_pop_free(authorities, X509_free);
  if (const auto* second = static_cast<const SecondContext*>(SSL_CTX_get_ex_data(native.get(), SecondContext::index())))
    consider(SSL_CTX_get0_certificate(second->native.get()));
  return least;
}

SSL* Context::begin(const std::string& host) const {
  SSL* ssl = SSL_new(loaded_->native().get());
  WEIR_CHECK(ssl);
  if (loaded_->side != Side::client) {
    SSL_set_accept_state(ssl);
    return ssl;
  }
  SSL_set_connect_state(ssl);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1) return ssl;
  // OpenSSL takes an empty name to mean that any will do, and a leading dot to mean any in that domain.
  const char* name = host.empty() || host.starts_with('.') ? "invalid" : host.c_str();
  SSL_set_hostflags(ssl, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  WEIR_CHECK(X509_VERIFY_PARAM_set1_host(SSL_get0_param(ssl), name, 0) == 1);
  SSL_set_tlsext_host_name(ssl, name);
  return ssl;
}

}  // namespace weir::tls
