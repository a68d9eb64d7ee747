#pragma once

#include <sys/types.h>

#include "base/buffer.h"
#include "runtime/tls/context.h"
#include "runtime/tls/handshake_limit.h"

struct bio_st;

namespace weir::tls {

/// One end of a TLS connection, owned together with its socket. It never holds back plaintext that could be delivered,
/// so an event loop needs to watch only the socket. The handshake happens within the ordinary calls.
class Stream {
 public:
  /// A client names the `host` that it expects. If it names the `port` too, it may resume an earlier session there.
  explicit Stream(const Context& context, const std::string& host = {}, const std::string& port = {});
  ~Stream();
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // ---- Without I/O ----

  /// Decrypts bytes from the other side, and appends the plaintext to `plain`. Returns false once the stream has ended.
  bool decrypt(Bytes encrypted, Buffer& plain);
  /// Moves up to `most` bytes from `plain` to outgoing(). Until the handshake is done it moves none.
  void encrypt(Buffer& plain, std::size_t most);
  /// From now on no record holds more plaintext than this, which must be between 512 bytes and 16 KiB.
  void limit_records(std::size_t bytes);
  /// The key for sending is replaced whenever it has encrypted this much. Only tests need to change that.
  void limit_key_use(std::uint64_t bytes) { bytes_per_key_ = bytes; }
  /// Adds close_notify to outgoing(), once, unless the stream has failed. Nothing can be encrypted afterwards.
  void close();
  /// What is ready for the other side. decrypt() may add to it too.
  Buffer& outgoing() { return outgoing_; }
  const Buffer& outgoing() const { return outgoing_; }

  // ---- On a non-blocking socket ----

  /// One recv() of at most `most` bytes, passed to decrypt(). Returns what recv() did, but 0 once the stream is over.
  ssize_t receive(int socket, Buffer& plain, std::size_t most);
  /// Encrypts and sends until nothing is left or the socket is full. Returns the bytes sent, or -1 if it is broken.
  ssize_t send(int socket, Buffer& plain);

  /// Whether send() would have anything to do.
  bool has_to_send(const Buffer& plain) const { return !outgoing_.empty() || (established_ && !plain.empty()); }
  /// With thousands of connections, OpenSSL's state is never in the cache. This fetches the parts that it reads first.
  void prefetch_state() const;
  bool is_established() const { return established_; }
  bool was_resumed() const;
  /// How much has arrived since the last plaintext, and cannot be decrypted until its record is whole.
  std::size_t unfinished_bytes() const { return unfinished_bytes_; }
  /// Hands OpenSSL's state to the caller, which must free it. The stream cannot be used afterwards.
  ssl_st* release() { return std::exchange(ssl_, nullptr); }
  /// Why the stream failed. It is empty if the stream is still open or was closed cleanly.
  const std::string& failure() const { return failure_; }
  /// The other side's certificate is not from our authority, or not for the host that we meant.
  bool distrusts_peer() const;
  /// Whether that is only because a certificate has expired, or is not valid yet.
  bool is_peer_out_of_date() const;
  /// The first bytes from the other side were not TLS at all.
  bool peer_is_plain() const { return peer_is_plain_; }

 private:
  static bio_st* make_bio(Stream& stream);
  int read_incoming(char* into, int most);
  void on_ssl_error(int result);
  ssize_t send_all(int socket, Buffer& plain);

  ssl_st* ssl_;
  bio_st* bio_ = make_bio(*this);           ///< `ssl_` owns it.
  std::shared_ptr<SessionCache> sessions_;  ///< Null unless it is waiting for a session to keep.
  std::string server_;
  Bytes incoming_;
  std::size_t unfinished_bytes_ = 0;
  /// RFC 8446, section 5.5, allows AES-GCM about 2^38.5 bytes.
  std::uint64_t bytes_per_key_ = std::uint64_t{1} << 36, bytes_under_key_ = 0;
  HandshakeLimit handshake_limit_;
  Buffer outgoing_;
  bool has_received_ = false, established_ = false, over_ = false, peer_is_plain_ = false;
  std::string failure_;
};

}  // namespace weir::tls
