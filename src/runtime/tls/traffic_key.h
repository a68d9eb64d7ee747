#pragma once

#include "runtime/tls/aes_gcm.h"

namespace weir::tls {

/// A traffic secret of TLS 1.3. It is wiped when it is destroyed.
struct Secret {
  Secret() = default;
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret();

  Bytes view() const { return {reinterpret_cast<const char*>(bytes.data()), size}; }

  std::array<unsigned char, 32> bytes{};
  std::size_t size = 0;
};

/// Protects the records of one direction of a TLS 1.3 connection (RFC 8446, sections 5.2, 5.3 and 7). It counts them,
/// so that no nonce is used twice. The suite is TLS_AES_128_GCM_SHA256. A RecordLayer owns two.
class TrafficKey {
 public:
  static constexpr std::size_t kHeaderBytes = 5, kTagBytes = AesGcm::kTagBytes;

  /// `records` have been protected with this secret already.
  TrafficKey(const Secret& secret, std::uint64_t records);

  /// Appends one whole record.
  void seal(char type, Bytes content, Buffer& out);
  /// Decrypts one whole record, which is longer than a header and a tag, and writes the rest of its length. Returns
  /// false if it is not authentic.
  [[nodiscard]] bool open(Bytes record, char* to);
  /// Moves on to the next secret, as a KeyUpdate announces.
  void update();

 private:
  AesGcm::Nonce next_nonce();

  std::uint64_t records_;
  AesGcm::Nonce iv_{};
  AesGcm cipher_;
  Secret secret_;
};

}  // namespace weir::tls
