#include "runtime/tls/record_layer.h"

#include <openssl/ssl.h>

namespace weir::tls {
namespace {

constexpr std::size_t kTypeAndLengthBytes = 4, kLongestTicketBytes = 128 << 10;

std::size_t big_endian(Bytes bytes) {
  std::size_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

/// The size of the record that begins with these bytes, or of a header if they are fewer than that.
std::size_t size_of_record(Bytes start) {
  return TrafficKey::kHeaderBytes + (start.size() < TrafficKey::kHeaderBytes ? 0 : big_endian(start.substr(3, 2)));
}

}  // namespace

void RecordLayer::seal(Bytes plain, std::size_t record_bytes, Buffer& out) {
  if (std::exchange(owes_key_update_, false)) {
    const char update[] = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
    sending_.seal(SSL3_RT_HANDSHAKE, {update, sizeof update}, out);
    sending_.update();
  }
  for (std::size_t at = 0; at < plain.size(); at += record_bytes)
    sending_.seal(SSL3_RT_APPLICATION_DATA, plain.substr(at, record_bytes), out);
}

void RecordLayer::close(Buffer& out) {
  if (std::exchange(has_sent_alert_, true)) return;
  const char alert[] = {static_cast<char>(alert_ == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL),
                        static_cast<char>(alert_)};
  sending_.seal(SSL3_RT_ALERT, {alert, sizeof alert}, out);
}

bool RecordLayer::open(Bytes encrypted, Buffer& plain, Buffer& out) {
  if (open_records(encrypted, plain)) return true;
  if (alert_ != SSL_AD_CLOSE_NOTIFY) close(out);
  return false;
}

bool RecordLayer::open_records(Bytes encrypted, Buffer& plain) {
  constexpr std::size_t kShortest = TrafficKey::kHeaderBytes + 1 + TrafficKey::kTagBytes;
  while (!encrypted.empty()) {
    const std::size_t wanted = size_of_record(unfinished_.empty() ? encrypted : unfinished_.view());
    Bytes record = encrypted.substr(0, wanted - unfinished_.size());
    encrypted.remove_prefix(record.size());
    if (record.size() < wanted) {
      unfinished_.append(record);
      record = unfinished_.view();
    }
    if (record.size() < TrafficKey::kHeaderBytes) continue;
    const std::size_t size = size_of_record(record);
    if (record[0] != SSL3_RT_APPLICATION_DATA || size < kShortest) return fail(SSL_AD_UNEXPECTED_MESSAGE);
    if (size > kShortest + kRecordBytes) return fail(SSL_AD_RECORD_OVERFLOW);
    if (record.size() < size) continue;
    if (!open_record(record, plain)) return false;
    if (!unfinished_.empty()) unfinished_.release();
  }
  return true;
}

/// The plaintext is written beyond the end of `plain`, and becomes part of it only when it has proved to be authentic.
bool RecordLayer::open_record(Bytes record, Buffer& plain) {
  const std::size_t size = record.size() - TrafficKey::kHeaderBytes - TrafficKey::kTagBytes;
  char* const to = plain.room(size);
  if (!receiving_.open(record, to)) return fail(SSL_AD_BAD_RECORD_MAC);
  const std::size_t type_at = Bytes(to, size).find_last_not_of('\0');  // Padding follows the type.
  if (type_at == Bytes::npos) return fail(SSL_AD_UNEXPECTED_MESSAGE);
  const Bytes content(to, type_at);
  if (to[type_at] == SSL3_RT_HANDSHAKE && !content.empty()) return on_handshake(content);
  if (!message_.empty()) return fail(SSL_AD_UNEXPECTED_MESSAGE);
  if (to[type_at] == SSL3_RT_ALERT) return on_alert(content);
  if (to[type_at] != SSL3_RT_APPLICATION_DATA) return fail(SSL_AD_UNEXPECTED_MESSAGE);
  plain.commit(content.size());
  return true;
}

/// A ticket that comes as late as this is ignored.
bool RecordLayer::on_handshake(Bytes content) {
  message_ += content;
  Bytes rest = message_;
  while (rest.size() >= kTypeAndLengthBytes) {
    const std::size_t length = big_endian(rest.substr(1, 3));
    const bool is_update = rest[0] == SSL3_MT_KEY_UPDATE;
    if (!is_update && (is_server_ || rest[0] != SSL3_MT_NEWSESSION_TICKET)) return fail(SSL_AD_UNEXPECTED_MESSAGE);
    if (is_update ? length != 1 : length > kLongestTicketBytes) return fail(SSL_AD_DECODE_ERROR);
    const Bytes body = rest.substr(kTypeAndLengthBytes, length);
    if (body.size() < length) break;
    rest.remove_prefix(kTypeAndLengthBytes + length);
    if (!is_update) continue;
    if (!rest.empty()) return fail(SSL_AD_UNEXPECTED_MESSAGE);  // It would be under the old key.
    if (big_endian(body) > SSL_KEY_UPDATE_REQUESTED) return fail(SSL_AD_ILLEGAL_PARAMETER);
    owes_key_update_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
    receiving_.update();
  }
  message_.erase(0, message_.size() - rest.size());
  return true;
}

bool RecordLayer::on_alert(Bytes content) {
  if (content.size() != 2) return fail(SSL_AD_DECODE_ERROR);
  const auto alert = static_cast<std::uint8_t>(content[1]);
  if (alert == SSL_AD_USER_CANCELLED) return true;  // close_notify follows.
  if (alert != SSL_AD_CLOSE_NOTIFY) failure_ = std::string("the other side says: ") + SSL_alert_desc_string_long(alert);
  return false;
}

bool RecordLayer::fail(std::uint8_t alert) {
  alert_ = alert;
  failure_ = SSL_alert_desc_string_long(alert);
  return false;
}

}  // namespace weir::tls
