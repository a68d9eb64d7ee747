#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/buffer.h"

namespace weir::tls {

/// A traffic secret of TLS 1.3. It is wiped when it is destroyed.
struct Secret {
  Secret() = default;
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret();

  std::array<unsigned char, 48> bytes{};
  std::size_t size = 0;
};

struct CipherSuite;
/// Takes the suite's number on the wire. Returns null unless it is one of TLS 1.3's two with AES-GCM.
const CipherSuite* find_cipher_suite(std::uint16_t id);

/// Protects the records of one direction of a TLS 1.3 connection (RFC 8446, sections 5.2, 5.3 and 7). It counts them,
/// so that no nonce is used twice. OpenSSL does all the cryptography. A RecordLayer owns two.
class TrafficKey {
 public:
  static constexpr std::size_t kHeaderBytes = 5, kTagBytes = 16;

  /// `records` have been protected with this secret already.
  TrafficKey(const CipherSuite& suite, const Secret& secret, std::uint64_t records);

  /// Appends one whole record.
  void seal(char type, Bytes content, Buffer& out);
  /// Decrypts one whole record, which is longer than a header and a tag, and writes the rest of its length. Returns
  /// false if it is not authentic.
  [[nodiscard]] bool open(Bytes record, char* to);
  /// Moves on to the next secret, as a KeyUpdate announces.
  void update();
  void prefetch() const;

 private:
  using Nonce = std::array<unsigned char, 12>;

  void derive_key();
  Nonce next_nonce();

  const CipherSuite& suite_;
  std::unique_ptr<void, void (*)(void*)> cipher_;
  std::uint64_t records_;
  Nonce iv_{};
  Secret secret_;
};

}  // namespace weir::tls
