#include "server/courier.h"

#include <sys/socket.h>

#include "os/process.h"

namespace weir::server {

Courier::~Courier() {
  if (!thread_.joinable()) return;
  state_.wait(State::out);
  state_ = State::dismissed;
  state_.notify_all();
  thread_.join();
}

void Courier::set_out() {
  if (!thread_.joinable()) thread_ = std::thread(&Courier::work, this);
  state_ = State::out;
  state_.notify_all();
}

void Courier::work() {
  os::name_this_thread("weir-courier");
  while (state_.wait(State::in), state_ == State::out) {
    for (Parcel& parcel : parcels_) deliver(parcel);
    state_ = State::in;
    state_.notify_all();
  }
}

void Courier::deliver(Parcel& parcel) {
  parcel.is_broken = parcel.tls && !parcel.tls->seal_apart(parcel.bytes, sealed_);
  Buffer& bytes = parcel.tls ? sealed_ : parcel.bytes;
  if (bytes.empty()) return;
  const ssize_t count = send(parcel.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  parcel.is_broken |= count < 0 && errno != EAGAIN;
  bytes.consume(parcel.sent = std::max<ssize_t>(count, 0));
  parcel.is_full = !bytes.empty();
  if (!sealed_.empty()) parcel.sealed.swap(sealed_);
}

}  // namespace weir::server
