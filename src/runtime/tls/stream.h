#pragma once

#include <sys/types.h>

#include <mutex>

#include "base/buffer.h"
#include "runtime/tls/context.h"

struct bio_st;

namespace weir::tls {

/// One end of a TLS connection. It turns bytes into bytes and keeps back none that could be used, so a loop that knows
/// when a socket is ready needs to know nothing more. The handshake happens along the way.
class Stream {
 public:
  explicit Stream(const Context& context, const std::string& host = {});
  ~Stream();
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // ---- Without I/O ----

  /// Takes what came from the other side, and appends what it says to `plain`. Returns false once the stream is over.
  bool decrypt(Bytes encrypted, Buffer& plain);
  /// Moves up to `most` bytes from `plain` to outgoing(). Until the handshake is done it moves none.
  void encrypt(Buffer& plain, std::size_t most);
  /// Moves all of `plain` to `sealed`, which must be sent before anything that is later in outgoing(). Moves none if
  /// something is there already, or the handshake is not done. Returns false if the stream is broken.
  /// Only this may be called by a second thread, while the first neither seals, sends nor changes outgoing().
  bool encrypt_into(Buffer& plain, Buffer& encrypted);
  /// What is ready for the other side. decrypt() may add to it too.
  Buffer& outgoing() { return outgoing_; }
  const Buffer& outgoing() const { return outgoing_; }

  // ---- On a non-blocking socket ----

  /// One recv() of at most `most` bytes, passed to decrypt(). Returns what recv() did, but 0 once the stream is over.
  ssize_t receive(int socket, Buffer& plain, std::size_t most);
  /// Seals and sends until nothing is left or the socket is full. Returns the bytes sent, or -1 if it is broken.
  ssize_t send(int socket, Buffer& plain);

  /// Whether send() would have anything to do.
  bool has_to_send(const Buffer& plain) const { return !outgoing_.empty() || (established_ && !plain.empty()); }
  bool is_established() const { return established_; }
  /// Hands OpenSSL's state to one who will do its own I/O, and must free it. The stream is of no more use.
  ssl_st* release() { return std::exchange(ssl_, nullptr); }
  /// Why the stream is over. Empty if it is not, or if the other side just said goodbye.
  const std::string& failure() const { return failure_; }
  /// The other side's certificate is not from our authority, or not for the host that we meant.
  bool distrusts_peer() const;
  /// The first bytes from the other side were not TLS at all.
  bool peer_is_plain() const { return peer_is_plain_; }

 private:
  static bio_st* make_bio(Stream& stream);
  void on_ssl_error(int result);
  bool write(Buffer& plain, std::size_t bytes);

  std::mutex mutex_;  ///< Between decrypt() and encrypt_into().
  ssl_st* ssl_;
  Bytes incoming_;
  Buffer outgoing_;
  Buffer* sink_ = &outgoing_;  ///< Where OpenSSL writes.
  bool has_received_ = false, established_ = false, over_ = false, peer_is_plain_ = false;
  std::string failure_;
};

}  // namespace weir::tls
