#include "runtime/tls/certificates.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/check.h"
#include "runtime/tls/context.h"

namespace weir::tls {
namespace {

template <auto kFree>
struct Freeing {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Key = std::unique_ptr<EVP_PKEY, Freeing<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Freeing<X509_free>>;
using Memory = std::unique_ptr<BIO, Freeing<BIO_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kAuthorityDays = 3650, kMemberDays = 730;

Memory reading(const std::string& text) { return Memory(BIO_new_mem_buf(text.data(), text.size())); }

template <class Write>
std::string written(Write write) {
  const Memory memory(BIO_new(BIO_s_mem()));
  WEIR_CHECK(write(memory.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return std::string(text, size);
}

Certificate draft(const std::string& name, EVP_PKEY* key, int days) {
  Certificate certificate(X509_new());
  const std::unique_ptr<BIGNUM, Freeing<BN_free>> serial(BN_new());
  WEIR_CHECK(certificate && serial && BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
  X509* fields = certificate.get();
  X509_set_version(fields, X509_VERSION_3);
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(fields));
  X509_time_adj_ex(X509_getm_notBefore(fields), -1, 0, nullptr);  // For machines whose clocks are behind.
  X509_time_adj_ex(X509_getm_notAfter(fields), days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(fields), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(name.substr(0, ub_common_name).c_str()), -1, -1, 0);
  X509_set_pubkey(fields, key);
  return certificate;
}

/// With no issuer it signs itself.
Result<Identity> make(const std::string& name, int days, const Extensions& extensions, X509* issuer,
                      EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  WEIR_CHECK(key);
  const Certificate certificate = draft(name, key.get(), days);
  if (!issuer) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  for (const auto& [kind, text] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Freeing<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, text.c_str()));
    if (!extension) return Error{Code::invalid_config, "cannot certify " + text + ": " + take_error()};
    X509_add_ext(certificate.get(), extension.get(), -1);
  }
  if (X509_sign(certificate.get(), issuer_key, EVP_sha256()) <= 0)
    return Error{Code::invalid_config, "cannot sign a certificate: " + take_error()};
  return Identity{written([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); }), written([&](BIO* out) {
                    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
                  })};
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    in6_addr parsed;
    const bool is_numeric = inet_pton(AF_INET, host.c_str(), &parsed) || inet_pton(AF_INET6, host.c_str(), &parsed);
    names += std::string(names.empty() ? "" : ",") + (is_numeric ? "IP:" : "DNS:") + host;
  }
  return names;
}

}  // namespace

Identity make_authority(const std::string& name) {
  return *make(name, kAuthorityDays,
               {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_subject_key_identifier, "hash"}},
               nullptr, nullptr);
}

Result<Identity> issue(const Identity& authority, const std::string& name, const std::vector<std::string>& hosts) {
  const Certificate issuer(PEM_read_bio_X509(reading(authority.certificate).get(), nullptr, nullptr, nullptr));
  const Key key(PEM_read_bio_PrivateKey(reading(authority.key).get(), nullptr, nullptr, nullptr));
  if (!issuer || !key || X509_check_private_key(issuer.get(), key.get()) != 1)
    return Error{Code::invalid_config, "the authority's certificate and key cannot be used: " + take_error()};
  return make(name, kMemberDays,
              {{NID_basic_constraints, "critical,CA:FALSE"},
               {NID_key_usage, "critical,digitalSignature"},
               {NID_ext_key_usage, "serverAuth,clientAuth"},
               {NID_subject_key_identifier, "hash"},
               {NID_authority_key_identifier, "keyid"},
               {NID_subject_alt_name, alternative_names(hosts)}},
              issuer.get(), key.get());
}

}  // namespace weir::tls
