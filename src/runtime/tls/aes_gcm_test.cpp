#include "runtime/tls/aes_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <random>

namespace weir::tls {
namespace {

class AesGcmTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcm::is_supported()) GTEST_SKIP() << "this processor has no VAES";
  }

  std::string random_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  static std::string sealed_by_openssl(Bytes key, const AesGcm::Nonce& nonce, Bytes header, Bytes text) {
    const auto bytes_of = [](const auto& bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); };
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free);
    std::string sealed(text.size() + AesGcm::kTagBytes, '\0');
    auto* const to = reinterpret_cast<unsigned char*>(sealed.data());
    int count = 0;
    EVP_EncryptInit(cipher.get(), EVP_aes_128_gcm(), bytes_of(key), bytes_of(nonce));
    EVP_EncryptUpdate(cipher.get(), nullptr, &count, bytes_of(header), static_cast<int>(header.size()));
    EVP_EncryptUpdate(cipher.get(), to, &count, bytes_of(text), static_cast<int>(text.size()));
    EVP_EncryptFinal_ex(cipher.get(), to, &count);
    EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, AesGcm::kTagBytes, to + text.size());
    return sealed;
  }

  std::mt19937 random_{1};
};

TEST_F(AesGcmTest, AgreesWithOpenSslOnEveryLengthOfARecord) {
  for (std::size_t size = 1; size <= 16'400; ++size) {
    const std::string key = random_bytes(AesGcm::kKeyBytes), header = random_bytes(size % 17),
                      text = random_bytes(size);
    AesGcm::Nonce nonce;
    random_bytes(nonce.size()).copy(nonce.data(), nonce.size());
    const AesGcm cipher(key);
    std::vector<char> sealed(size + AesGcm::kTagBytes), opened(size);  // A sanitizer sees any byte beyond these.
    const Bytes sealed_bytes(sealed.data(), sealed.size());
    cipher.seal(nonce, header, Bytes(text).substr(0, size - 1), text.back(), sealed.data());
    ASSERT_TRUE(sealed_bytes == sealed_by_openssl(key, nonce, header, text)) << size;
    ASSERT_TRUE(cipher.open(nonce, header, sealed_bytes, opened.data())) << size;
    ASSERT_TRUE(Bytes(opened.data(), size) == text) << size;
  }
}

TEST_F(AesGcmTest, RefusesAnyChangedBitAndAnyShorterText) {
  const std::string key = random_bytes(AesGcm::kKeyBytes), header = "12345";
  const std::string whole = header + sealed_by_openssl(key, {}, header, std::string(600, '\0'));
  std::string opened(whole.size(), '\0');
  const auto opens = [&](Bytes bytes) {
    return AesGcm(key).open({}, bytes.substr(0, header.size()), bytes.substr(header.size()), opened.data());
  };
  ASSERT_TRUE(opens(whole));
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string altered = whole;
    altered[bit / 8] = static_cast<char>(altered[bit / 8] ^ 1 << bit % 8);
    EXPECT_FALSE(opens(altered)) << bit;
  }
  for (std::size_t size = header.size(); size < whole.size(); ++size) EXPECT_FALSE(opens(whole.substr(0, size)));
}

}  // namespace
}  // namespace weir::tls
