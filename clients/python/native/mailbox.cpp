#include "mailbox.h"

#include <sys/eventfd.h>

#include <system_error>

namespace weir::python {
namespace {

/// This is small, since a change takes effect only when the application has handled all that is queued.
constexpr std::size_t kPauseAtBytes = 256 << 10;

ClientOptions posting_to(Mailbox& mailbox, ClientOptions options, bool holds_checkpoints) {
  options.on_unreachable = [&mailbox](std::string_view address, std::string_view reason) {
    mailbox.post(Unreachable{std::string(address), std::string(reason)});
  };
  if (holds_checkpoints) options.on_checkpoint = [&mailbox](Checkpoint checkpoint) { mailbox.post(checkpoint); };
  return options;
}

}  // namespace

os::Descriptor make_wakeup_fd() {
  os::Descriptor fd(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!fd) throw std::system_error(errno, std::generic_category(), "eventfd");
  return fd;
}

Mailbox::Mailbox(ClientOptions options, bool holds_checkpoints)
    : wakeup_fd_(make_wakeup_fd()), client_(posting_to(*this, std::move(options), holds_checkpoints)) {}

void Mailbox::post(Notification notification, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (notifications_.empty()) ::eventfd_write(*wakeup_fd_, 1);
  notifications_.push_back(std::move(notification));
  bytes_ += bytes;
  if (bytes_ > kPauseAtBytes && reading_on_.expired()) client_->pause_reading(true);
}

std::shared_ptr<void> Mailbox::read_on() {
  std::unique_lock lock(mutex_);
  std::shared_ptr<void> token = reading_on_.lock();
  if (!token) reading_on_ = token = std::make_shared<bool>();
  lock.unlock();
  client_->pause_reading(false);
  return token;
}

std::vector<Notification> Mailbox::take() {
  std::unique_lock lock(mutex_);
  if (notifications_.empty()) return {};
  eventfd_t count;
  ::eventfd_read(*wakeup_fd_, &count);
  std::vector<Notification> taken = std::exchange(notifications_, {});
  const bool was_paused = std::exchange(bytes_, 0) > kPauseAtBytes;
  // If this undoes a newer pause, the next post() repeats that.
  lock.unlock();
  if (was_paused && client_) client_->pause_reading(false);
  return taken;
}

}  // namespace weir::python
