#pragma once

#include <mutex>

#include "mailbox.h"

namespace weir::python {

/// A listing or a deletion, which Python waits for by its file descriptor. No thread waits on its behalf, so nothing is
/// left of one that has been abandoned.
class Request {
 public:
  static std::unique_ptr<Request> list(Mailbox& mailbox, Session& session);
  static std::unique_ptr<Request> delete_session(ClientOptions options, std::string name);

  /// It becomes readable once there is an outcome.
  int fileno() const { return *reply_->wakeup_fd; }
  /// A deletion that has succeeded has no filters.
  std::optional<Result<HeldFilters>> outcome() const;
  void abandon();

 private:
  struct Reply {
    /// Only the first call counts.
    void give(Result<HeldFilters> given);

    os::Descriptor wakeup_fd = make_wakeup_fd();
    std::mutex mutex;
    std::optional<Result<HeldFilters>> outcome;
  };

  std::shared_ptr<Reply> reply_ = std::make_shared<Reply>();
  std::shared_ptr<void> reading_on_;
  std::optional<Session> deletion_;
};

}  // namespace weir::python
