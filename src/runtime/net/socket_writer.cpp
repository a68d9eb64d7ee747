#include "runtime/net/socket_writer.h"

#include <sys/socket.h>

#include "runtime/os/process.h"
#include "runtime/os/try_thread.h"

namespace weir::net {

SocketWriter::~SocketWriter() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  wake_.notify_one();
  thread_.join();
}

void SocketWriter::start_batch() {
  if (!thread_.joinable() && !os::try_to_start_thread([this] { thread_ = std::thread(&SocketWriter::work, this); })) {
    for (PendingWrite& pending : batch_) write(pending);
    return;
  }
  std::unique_lock lock(mutex_);
  is_busy_ = true;
  lock.unlock();
  wake_.notify_one();
}

bool SocketWriter::wait_for_batch() {
  std::unique_lock lock(mutex_);
  wake_.wait(lock, [this] { return is_busy_ || is_stopping_; });
  return is_busy_;
}

void SocketWriter::work() {
  os::name_this_thread("weir-writer");
  os::ThreadMeter meter;
  while (wait_for_batch()) {
    for (PendingWrite& pending : batch_) write(pending);
    last_batch_times_ = meter.take();
    is_busy_ = false;
  }
}

void SocketWriter::write(PendingWrite& pending) {
  pending.is_broken = pending.tls && !pending.tls->encrypt_into(pending.bytes, encrypted_);
  Buffer& bytes = pending.tls ? encrypted_ : pending.bytes;
  if (bytes.empty()) return;
  const ssize_t count = send(pending.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  pending.is_broken |= count < 0 && errno != EAGAIN;
  pending.sent = std::max<ssize_t>(count, 0);
  bytes.consume(pending.sent);
  pending.is_full = !bytes.empty();
  if (!encrypted_.empty()) pending.encrypted.swap(encrypted_);
}

}  // namespace weir::net
