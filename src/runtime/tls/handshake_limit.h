#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace weir::tls {

/// Reads along with OpenSSL while a server's handshake lasts, and finds any message that announces too great a length.
/// OpenSSL allocates that much as soon as it has the first four bytes, and has no setting that limits a ClientHello.
/// A Stream owns it.
class HandshakeLimit {
 public:
  /// A hello with a post-quantum key share, or a chain of certificates, takes a few KiB.
  static constexpr std::size_t kMostMessageBytes = 16 << 10;

  /// Takes the next bytes from the client, and returns false if they announce a message that is too long.
  /// `is_tls13` says whether that version has been chosen so far.
  bool admits(Bytes bytes, bool is_tls13);

 private:
  /// A header that ends with the length of what follows it.
  struct Unit {
    std::uint64_t header = 0;
    int header_bytes = 0;
    std::size_t remaining = 0;

    /// Returns whether the byte completes a header of that size.
    bool add_to_header(char byte, int size);
  };

  bool admits_in_message(char byte);

  Unit record_, message_;
  bool is_in_plain_handshake_record_ = false, is_encrypted_ = false;
};

}  // namespace weir::tls
