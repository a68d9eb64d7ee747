#include "runtime/tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <string>

#include "base/check.h"

namespace weir::tls {
namespace {

/// HKDF-Expand-Label, with no context.
Secret expand(Secret secret, std::string label, std::size_t size) {
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> kdf(EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr),
                                                              EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kdf.get()), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256", prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.bytes.data(), secret.size),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Secret result;
  result.size = size;
  WEIR_CHECK(context && EVP_KDF_derive(context.get(), result.bytes.data(), size, parameters) == 1);
  return result;
}

}  // namespace

Secret::~Secret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

TrafficKey::TrafficKey(const Secret& secret, std::uint64_t records)
    : records_(records), cipher_(expand(secret, "key", AesGcm::kKeyBytes).view()), secret_(secret) {
  expand(secret, "iv", iv_.size()).view().copy(iv_.data(), iv_.size());
}

void TrafficKey::update() { *this = TrafficKey(expand(secret_, "traffic upd", secret_.size), 0); }

AesGcm::Nonce TrafficKey::next_nonce() {
  AesGcm::Nonce nonce = iv_;
  char* const counter = nonce.data() + nonce.size() - sizeof records_;
  store(counter, load<std::uint64_t>(counter) ^ __builtin_bswap64(records_++));
  return nonce;
}

void TrafficKey::seal(char type, Bytes content, Buffer& out) {
  const std::size_t length = content.size() + sizeof type + kTagBytes;
  const char header[kHeaderBytes] = {23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
  char* const body = std::copy_n(header, kHeaderBytes, out.room(kHeaderBytes + length));
  cipher_.seal(next_nonce(), {header, kHeaderBytes}, content, type, body);
  out.commit(kHeaderBytes + length);
}

bool TrafficKey::open(Bytes record, char* to) {
  return cipher_.open(next_nonce(), record.substr(0, kHeaderBytes), record.substr(kHeaderBytes), to);
}

}  // namespace weir::tls
