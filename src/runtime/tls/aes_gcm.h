#pragma once

#include <array>

#include "base/buffer.h"

namespace weir::tls {

/// AES-128-GCM (NIST SP 800-38D) on the processor's 256-bit AES and carry-less multiplication, which OpenSSL 3.0 does
/// not use (journal/tls-records.md). No branch or address depends on the key or the text. It wipes its key when it is
/// destroyed. A TrafficKey owns it.
class AesGcm {
 public:
  static constexpr std::size_t kKeyBytes = 16, kTagBytes = 16;
  using Nonce = std::array<char, 12>;

  /// Nothing else may be called unless this is true.
  static bool is_supported();

  explicit AesGcm(Bytes key) { expand(key); }
  AesGcm(const AesGcm&) = default;
  AesGcm& operator=(const AesGcm&) = default;
  ~AesGcm();

  /// Encrypts `text` and then `last`, and writes them and the tag. The `header`, of at most 16 bytes, is only
  /// authenticated.
  void seal(const Nonce& nonce, Bytes header, Bytes text, char last, char* to) const;
  /// Takes a text and its tag, and decrypts the text. If this returns false, what it wrote must not be used.
  [[nodiscard]] bool open(const Nonce& nonce, Bytes header, Bytes sealed, char* to) const;

 private:
  class Message;
  using Block = std::array<char, 16>;

  void expand(Bytes key);

  std::array<Block, 11> round_keys_;
  /// The hash key to the powers of 16 down to 1, and then zero.
  std::array<Block, 17> hash_keys_{};
};

}  // namespace weir::tls
