#include "request.h"

#include <sys/eventfd.h>

namespace weir::python {

void Request::Reply::give(Result<HeldFilters> given) {
  const std::lock_guard lock(mutex);
  if (!outcome) outcome = std::move(given);
  ::eventfd_write(*wakeup_fd, 1);
}

std::unique_ptr<Request> Request::list(Mailbox& mailbox, Session& session) {
  auto request = std::make_unique<Request>();
  request->reading_on_ = mailbox.read_on();
  // If the session is abandoned, the callback is destroyed without having been called.
  const std::shared_ptr<Reply> reply(request->reply_.get(), [kept = request->reply_](Reply*) {
    kept->give(Error{Code::closed, "it was abandoned"});
  });
  session.subscriptions([reply](Result<HeldFilters> held) { reply->give(std::move(held)); });
  return request;
}

std::unique_ptr<Request> Request::delete_session(ClientOptions options, std::string name) {
  auto request = std::make_unique<Request>();
  const auto on_ended = [reply = request->reply_](const Ending& ending) {
    reply->give(ending.error.code == Code::closed ? Result(HeldFilters{}) : ending.error);
  };
  Result<Session> deletion = Client(std::move(options)).begin_deleting_session(std::move(name), on_ended);
  if (deletion)
    request->deletion_ = std::move(*deletion);
  else
    request->reply_->give(deletion.error());
  return request;
}

std::optional<Result<HeldFilters>> Request::outcome() const {
  const std::lock_guard lock(reply_->mutex);
  return reply_->outcome;
}

void Request::abandon() {
  reading_on_.reset();
  deletion_.reset();
}

}  // namespace weir::python
