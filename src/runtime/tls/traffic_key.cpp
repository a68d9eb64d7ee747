#include "runtime/tls/traffic_key.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>

#include <optional>

#include "base/check.h"
#include "base/prefetch.h"

namespace weir::tls {

/// The cipher is called through its provider's table (see provider-cipher(7)). EVP would look parameters up by name
/// twice more for each record, and would hide the cipher's state, which then could not be prefetched.
struct CipherSuite {
  const char* digest;
  std::size_t key_bytes;
  EVP_CIPHER* cipher;  ///< Keeps the provider loaded.
  void* provider = nullptr;
  OSSL_FUNC_cipher_newctx_fn* make = nullptr;
  OSSL_FUNC_cipher_freectx_fn* free = nullptr;
  OSSL_FUNC_cipher_encrypt_init_fn* begin_encrypting = nullptr;
  OSSL_FUNC_cipher_decrypt_init_fn* begin_decrypting = nullptr;
  OSSL_FUNC_cipher_update_fn* update = nullptr;
  OSSL_FUNC_cipher_final_fn* final = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get = nullptr;

  /// If `to` is null, the bytes are only authenticated.
  bool process(void* state, Bytes from, char* to) const {
    std::size_t written = 0;
    return update(state, reinterpret_cast<unsigned char*>(to), &written, from.size(),
                  reinterpret_cast<const unsigned char*>(from.data()), from.size()) == 1;
  }
  bool finish(void* state) const {
    std::size_t written = 0;
    return final(state, nullptr, &written, 0) == 1;
  }
};

namespace {

void take_function(const OSSL_DISPATCH* entry, CipherSuite& suite) {
  const int id = entry->function_id;
  if (id == OSSL_FUNC_CIPHER_NEWCTX) suite.make = OSSL_FUNC_cipher_newctx(entry);
  if (id == OSSL_FUNC_CIPHER_FREECTX) suite.free = OSSL_FUNC_cipher_freectx(entry);
  if (id == OSSL_FUNC_CIPHER_ENCRYPT_INIT) suite.begin_encrypting = OSSL_FUNC_cipher_encrypt_init(entry);
  if (id == OSSL_FUNC_CIPHER_DECRYPT_INIT) suite.begin_decrypting = OSSL_FUNC_cipher_decrypt_init(entry);
  if (id == OSSL_FUNC_CIPHER_UPDATE) suite.update = OSSL_FUNC_cipher_update(entry);
  if (id == OSSL_FUNC_CIPHER_FINAL) suite.final = OSSL_FUNC_cipher_final(entry);
  if (id == OSSL_FUNC_CIPHER_GET_CTX_PARAMS) suite.get = OSSL_FUNC_cipher_get_ctx_params(entry);
}

std::optional<CipherSuite> load_suite(const char* cipher, const char* digest, std::size_t key_bytes) {
  CipherSuite suite{digest, key_bytes, EVP_CIPHER_fetch(nullptr, cipher, nullptr)};
  if (!suite.cipher) return std::nullopt;
  const OSSL_PROVIDER* const provider = EVP_CIPHER_get0_provider(suite.cipher);
  suite.provider = OSSL_PROVIDER_get0_provider_ctx(provider);
  int is_temporary = 0;
  const OSSL_ALGORITHM* const all = OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_temporary);
  for (const OSSL_ALGORITHM* one = all; one && one->algorithm_names && !is_temporary && !suite.make; ++one) {
    const Bytes names = one->algorithm_names;
    if (!EVP_CIPHER_is_a(suite.cipher, std::string(names.substr(0, names.find(':'))).c_str())) continue;
    for (const OSSL_DISPATCH* entry = one->implementation; entry->function_id != 0; ++entry)
      take_function(entry, suite);
  }
  OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, all);
  if (suite.make && suite.free && suite.begin_encrypting && suite.begin_decrypting && suite.update && suite.final &&
      suite.get)
    return suite;
  EVP_CIPHER_free(suite.cipher);
  return std::nullopt;
}

/// HKDF-Expand-Label, with no context.
Secret expand(const CipherSuite& suite, Secret secret, std::string label, std::size_t size) {
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> kdf(EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr),
                                                              EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kdf.get()), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = suite.digest, prefix = "tls13 ";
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

const CipherSuite* find_cipher_suite(std::uint16_t id) {
  static const auto aes_128 = load_suite("AES-128-GCM", "SHA256", 16),
                    aes_256 = load_suite("AES-256-GCM", "SHA384", 32);
  if (id == 0x1301 && aes_128) return &*aes_128;
  return id == 0x1302 && aes_256 ? &*aes_256 : nullptr;
}

TrafficKey::TrafficKey(const CipherSuite& suite, const Secret& secret, std::uint64_t records)
    : suite_(suite), cipher_(suite.make(suite.provider), suite.free), records_(records), secret_(secret) {
  WEIR_CHECK(cipher_);
  derive_key();
}

void TrafficKey::update() {
  secret_ = expand(suite_, secret_, "traffic upd", secret_.size);
  records_ = 0;
  derive_key();
}

void TrafficKey::derive_key() {
  const Secret key = expand(suite_, secret_, "key", suite_.key_bytes), iv = expand(suite_, secret_, "iv", iv_.size());
  std::copy_n(iv.bytes.begin(), iv_.size(), iv_.begin());
  // GCM uses the same key schedule in both directions.
  WEIR_CHECK(suite_.begin_encrypting(cipher_.get(), key.bytes.data(), key.size, nullptr, 0, nullptr) == 1);
}

TrafficKey::Nonce TrafficKey::next_nonce() {
  Nonce nonce = iv_;
  char* const counter = reinterpret_cast<char*>(nonce.data()) + nonce.size() - sizeof records_;
  store(counter, load<std::uint64_t>(counter) ^ __builtin_bswap64(records_++));
  return nonce;
}

void TrafficKey::prefetch() const {
  constexpr std::size_t kStateBytes = 960;  // In OpenSSL 3.0. A wrong guess costs only time.
  weir::prefetch(cipher_.get(), kStateBytes);
}

void TrafficKey::seal(char type, Bytes content, Buffer& out) {
  const std::size_t length = content.size() + sizeof type + kTagBytes;
  const char header[kHeaderBytes] = {23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
  char* const body = std::copy_n(header, kHeaderBytes, out.room(kHeaderBytes + length));
  OSSL_PARAM tag[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, body + length - kTagBytes, kTagBytes),
                      OSSL_PARAM_END};
  const Nonce nonce = next_nonce();
  void* const state = cipher_.get();
  WEIR_CHECK(suite_.begin_encrypting(state, nullptr, 0, nonce.data(), nonce.size(), nullptr) == 1 &&
             suite_.process(state, {header, kHeaderBytes}, nullptr) && suite_.process(state, content, body) &&
             suite_.process(state, {&type, 1}, body + content.size()) && suite_.finish(state) &&
             suite_.get(state, tag) == 1);
  out.commit(kHeaderBytes + length);
}

bool TrafficKey::open(Bytes record, char* to) {
  char expected[kTagBytes];
  record.copy(expected, kTagBytes, record.size() - kTagBytes);
  record.remove_suffix(kTagBytes);
  const OSSL_PARAM tag[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, expected, kTagBytes), OSSL_PARAM_END};
  const Nonce nonce = next_nonce();
  void* const state = cipher_.get();
  return suite_.begin_decrypting(state, nullptr, 0, nonce.data(), nonce.size(), tag) == 1 &&
         suite_.process(state, record.substr(0, kHeaderBytes), nullptr) &&
         suite_.process(state, record.substr(kHeaderBytes), to) && suite_.finish(state);
}

}  // namespace weir::tls
