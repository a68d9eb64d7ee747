#include "runtime/net/socket_writer.h"

#include <sys/socket.h>

#include "runtime/os/process.h"

namespace weir::net {

SocketWriter::~SocketWriter() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  is_dismissed_ = true;
  lock.unlock();
  wake_.notify_one();
  thread_.join();
}

void SocketWriter::set_out() {
  if (!thread_.joinable()) thread_ = std::thread(&SocketWriter::work, this);
  std::unique_lock lock(mutex_);
  is_out_ = true;
  lock.unlock();
  wake_.notify_one();
}

bool SocketWriter::wait_for_a_round() {
  std::unique_lock lock(mutex_);
  wake_.wait(lock, [this] { return is_out_ || is_dismissed_; });
  return is_out_;
}

void SocketWriter::work() {
  os::name_this_thread("weir-writer");
  for (os::ThreadMeter meter; wait_for_a_round(); is_out_ = false) {
    for (Parcel& parcel : parcels_) deliver(parcel);
    last_round_ = meter.take();
  }
}

void SocketWriter::deliver(Parcel& parcel) {
  parcel.is_broken = parcel.tls && !parcel.tls->seal_apart(parcel.bytes, sealed_);
  Buffer& bytes = parcel.tls ? sealed_ : parcel.bytes;
  if (bytes.empty()) return;
  const ssize_t count = send(parcel.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  parcel.is_broken |= count < 0 && errno != EAGAIN;
  bytes.consume(parcel.sent = std::max<ssize_t>(count, 0));
  parcel.is_full = !bytes.empty();
  if (!sealed_.empty()) parcel.sealed.swap(sealed_);
}

}  // namespace weir::net
