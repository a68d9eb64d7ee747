#include "mailbox.h"

#include <sys/eventfd.h>

#include <system_error>

namespace weir::python {
namespace {

/// Small, since a change takes effect only when the application has worked through all that is queued.
constexpr std::size_t kPauseAtBytes = 256 << 10;

os::Descriptor make_bell() {
  os::Descriptor bell(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell) throw std::system_error(errno, std::generic_category(), "eventfd");
  return bell;
}

ClientOptions posting_checkpoints(ClientOptions options, Mailbox& mailbox) {
  options.on_checkpoint = [&mailbox](Checkpoint checkpoint) { mailbox.post(checkpoint); };
  return options;
}

}  // namespace

Mailbox::Mailbox(ClientOptions options, bool holds_checkpoints)
    : bell_(make_bell()), client_(holds_checkpoints ? posting_checkpoints(options, *this) : options) {}

void Mailbox::post(Letter letter, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (letters_.empty()) ::eventfd_write(*bell_, 1);
  letters_.push_back(std::move(letter));
  if ((bytes_ += bytes) > kPauseAtBytes) client_.pause_reading(true);
}

std::vector<Letter> Mailbox::take() {
  std::unique_lock lock(mutex_);
  if (letters_.empty()) return {};
  eventfd_t rings;
  ::eventfd_read(*bell_, &rings);
  std::vector<Letter> taken = std::exchange(letters_, {});
  const bool was_paused = std::exchange(bytes_, 0) > kPauseAtBytes;
  lock.unlock();  // Callbacks hold the client's lock when they take ours.
  if (was_paused) client_.pause_reading(false);
  return taken;
}

}  // namespace weir::python
