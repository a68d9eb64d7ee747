#include "runtime/tls/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/per_thread.h"
#include "base/prefetch.h"
#include "runtime/tls/session_cache.h"

namespace weir::tls {
namespace {

constexpr std::size_t kRecordBytes = 16 << 10;
/// This much is encrypted at a time. It fills a socket in few calls, and is still in the cache when it is sent.
constexpr std::size_t kBatchBytes = 256 << 10;
/// What padding and the tag may add to the use of a key by a short record.
constexpr std::size_t kBlocksAddedBytes = 32;

/// A record starts with its type, of which only alerts and handshakes can come first, and then the major version.
bool could_be_tls(Bytes first) { return (first[0] == 21 || first[0] == 22) && (first.size() < 2 || first[1] == 3); }

}  // namespace

/// OpenSSL reads from incoming_ and writes to outgoing_, which saves a copy each way compared with its memory BIOs.
BIO* Stream::make_bio(Stream& stream) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "weir");
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int count) {
      static_cast<Stream*>(BIO_get_data(bio))->outgoing_.append(Bytes(bytes, count));
      return count;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* into, int most) {
      Stream& stream = *static_cast<Stream*>(BIO_get_data(bio));
      BIO_clear_retry_flags(bio);
      if (stream.incoming_.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      return stream.read_incoming(into, most);
    });
    return made;
  }();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, &stream);
  BIO_set_init(bio, 1);
  return bio;
}

int Stream::read_incoming(char* into, int most) {
  const Bytes bytes = incoming_.substr(0, most);
  incoming_.remove_prefix(bytes.size());
  if (!established_ && SSL_is_server(ssl_) && !SSL_is_init_finished(ssl_) &&
      !handshake_limit_.admits(bytes, SSL_version(ssl_) == TLS1_3_VERSION)) {
    failure_ = "a message of the handshake is too long";
    return -1;
  }
  return static_cast<int>(bytes.copy(into, most));
}

Stream::Stream(const Context& context, const std::string& host, const std::string& port) : ssl_(context.begin(host)) {
  if (!port.empty()) sessions_ = context.sessions();
  if (sessions_) {
    server_ = host + ' ' + port;
    sessions_->offer(server_, ssl_);
  }
  SSL_set_bio(ssl_, bio_, bio_);
  if (!SSL_is_server(ssl_)) on_ssl_error(SSL_do_handshake(ssl_));
}

Stream::~Stream() { SSL_free(ssl_); }

void Stream::prefetch_state() const {
  constexpr std::size_t kBytes = 128;
  prefetch(ssl_, kBytes);
  prefetch(bio_, kBytes);
}

bool Stream::was_resumed() const { return SSL_session_reused(ssl_); }

bool Stream::distrusts_peer() const { return SSL_get_verify_result(ssl_) != X509_V_OK; }

bool Stream::is_peer_out_of_date() const {
  const long result = SSL_get_verify_result(ssl_);
  return result == X509_V_ERR_CERT_HAS_EXPIRED || result == X509_V_ERR_CERT_NOT_YET_VALID;
}

void Stream::on_ssl_error(int result) {
  const int why = SSL_get_error(ssl_, result);
  if (why == SSL_ERROR_WANT_READ) return;
  over_ = true;
  if (why != SSL_ERROR_ZERO_RETURN && failure_.empty()) failure_ = take_error();
  if (distrusts_peer()) failure_ = X509_verify_cert_error_string(SSL_get_verify_result(ssl_));
}

bool Stream::decrypt(Bytes encrypted, Buffer& plain) {
  const bool is_first_input = !encrypted.empty() && !has_received_;
  if (is_first_input) has_received_ = true;
  if (is_first_input && !could_be_tls(encrypted)) {
    over_ = peer_is_plain_ = true;
    failure_ = "the other side does not speak TLS";
  }
  // An error that the application left on this thread must not be taken for ours.
  if (ERR_peek_error()) ERR_clear_error();
  unfinished_bytes_ += encrypted.size();
  // OpenSSL reads one record at a time, and there is room for a whole one, so it never keeps plaintext back.
  for (incoming_ = encrypted; !over_ && !incoming_.empty();) {
    const int count = SSL_read(ssl_, plain.room(kRecordBytes), kRecordBytes);
    if (count > 0) {
      plain.commit(count);
      unfinished_bytes_ = incoming_.size();
      if (sessions_) std::exchange(sessions_, nullptr)->keep(server_, ssl_);  // The ticket precedes any plaintext.
    } else {
      on_ssl_error(count);
    }
  }
  incoming_ = {};
  established_ = !over_ && (established_ || SSL_is_init_finished(ssl_));
  return !over_;
}

void Stream::encrypt(Buffer& plain, std::size_t most) {
  if (!established_ || plain.empty()) return;
  const std::size_t bytes = std::min(plain.size(), most);
  if (bytes_under_key_ >= bytes_per_key_ && SSL_version(ssl_) == TLS1_3_VERSION &&
      SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    bytes_under_key_ = 0;
  bytes_under_key_ += bytes + kBlocksAddedBytes;
  outgoing_.room(bytes + 64 * (1 + bytes / kRecordBytes));
  if (const int count = SSL_write(ssl_, plain.data(), bytes); count > 0) return plain.consume(count);
  over_ = true;
  established_ = false;
  failure_ = take_error();
}

void Stream::limit_records(std::size_t bytes) { SSL_set_max_send_fragment(ssl_, bytes); }

void Stream::close() {
  if (!failure_.empty() || !SSL_is_init_finished(ssl_) || (SSL_get_shutdown(ssl_) & SSL_SENT_SHUTDOWN)) return;
  if (SSL_shutdown(ssl_) < 0) ERR_clear_error();
}

ssize_t Stream::receive(int socket, Buffer& plain, std::size_t most) {
  if (over_) return 0;
  Buffer& encrypted = per_thread<Buffer, struct ForReceiving>();
  char* const into = encrypted.room(most);
  prefetch_state();
  const ssize_t count = recv(socket, into, most, 0);
  if (count <= 0) return count;
  const std::size_t before = plain.size();
  if (decrypt(Bytes(into, count), plain)) return count;
  // Plaintext that preceded the end is returned first. The shutdown makes the socket readable again, to report the end.
  shutdown(socket, SHUT_RD);
  return plain.size() > before ? count : 0;
}

/// The socket nearly always takes everything, so records are built in the thread's buffer, which is in the cache, and
/// the stream needs memory only for what is left over.
ssize_t Stream::send(int socket, Buffer& plain) {
  if (!outgoing_.empty()) {
    const ssize_t sent = send_all(socket, plain);
    if (outgoing_.empty()) outgoing_.release();
    return sent;
  }
  Buffer& borrowed = per_thread<Buffer, struct ForSending>();
  outgoing_.swap(borrowed);
  const ssize_t sent = send_all(socket, plain);
  outgoing_.swap(borrowed);
  outgoing_.append(borrowed.view());
  borrowed.clear();
  return sent;
}

ssize_t Stream::send_all(int socket, Buffer& plain) {
  ssize_t sent = 0;
  while (has_to_send(plain)) {
    if (outgoing_.size() < kRecordBytes) encrypt(plain, kBatchBytes);
    if (outgoing_.empty()) return -1;
    const ssize_t count = ::send(socket, outgoing_.data(), outgoing_.size(), MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN || errno == EINTR ? sent : -1;
    sent += count;
    outgoing_.consume(count);
    if (!outgoing_.empty()) return sent;
  }
  return sent;
}

}  // namespace weir::tls
