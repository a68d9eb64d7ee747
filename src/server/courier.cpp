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
    for (Parcel& parcel : parcels_) {
      const ssize_t count = send(parcel.socket, parcel.bytes.data(), parcel.bytes.size(), MSG_NOSIGNAL);
      parcel.is_broken = count < 0 && errno != EAGAIN;
      parcel.bytes.consume(parcel.sent = std::max<ssize_t>(count, 0));
    }
    state_ = State::in;
    state_.notify_all();
  }
}

}  // namespace weir::server
