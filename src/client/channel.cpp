#include "client/channel.h"

namespace weir::client {

void Channel::close() { set_intent(Intent::close); }

void Channel::set_intent(Intent intent) {
  intent_ = std::max(intent_, intent);
  mark_dirty();
}

Queued Channel::refuse(Error error, Request request) {
  if (room() != Queued::yes) return room();
  outbox_.push_refused(request, std::move(error));
  mark_dirty();
  return Queued::yes;
}

Queued Channel::request_in_callback(const std::function<Queued()>& request) {
  // Holding deliveries does not stop one callback that goes on for ever, nor a backlog of changes.
  constexpr std::size_t kMostOverflowBytes = 1 << 30;
  const std::size_t bytes = outbox_.bytes() + unanswered() * sizeof(Outbox::Refusal);
  may_overflow_ = bytes - std::min(bytes, window_bytes_) < kMostOverflowBytes;
  const Queued queued = request();
  may_overflow_ = false;
  if (queued == Queued::full)
    note_dropped({Code::quota_exceeded, "a callback's request was dropped, since 1 GiB waited beyond the window"});
  if (queued == Queued::yes && role() == wire::Role::publisher && !overflow_) overflow_ = std::make_shared<bool>();
  return queued;
}

void Channel::push_own(Request request, Bytes body) {
  request.is_own = true;
  outbox_.push(request, body, /*sized=*/false);
  ++own_requests_;
  own_bytes_ += body.size();
  mark_dirty();
}

std::optional<Error> Channel::check_options() const {
  const bool may_have_tenant = intent_ == Intent::erase && name_.find('/') != name_.npos;
  if (name_.size() > (may_have_tenant ? wire::kMaxQualifiedNameBytes : wire::kMaxNameBytes)) {
    return Error{Code::invalid_name, "a name has at most " + std::to_string(wire::kMaxNameBytes) + " bytes"};
  }
  if (open_message().advertisement.size() > kMaxFilterBytes) {
    return Error{Code::filter_too_large, "the advertisement is too large"};
  }
  if (open_message().sequence.size() > kMaxAttributeNameBytes) {
    return Error{Code::invalid_request, "the name of the sequence attribute is too long"};
  }
  return std::nullopt;
}

wire::Open Channel::open_message() const {
  return {.role = role(),
          .name = name_,
          .instance = identity_.instance,
          .resuming = search.ever_opened,
          .log = search.log,
          .answered = outbox_.answered(),
          .claim = search.claim,
          .rank = identity_.rank,
          .log_start = search.log_start,
          .receipt = search.receipt,
          .is_lost = search.is_lost,
          .takes_receipts = true};
}

bool Channel::on_opened(const wire::Opened& opened) {
  if (opened.taken > outbox_.ever_sent()) return false;
  outbox_.rewind(opened.taken);
  mark_dirty();
  return true;
}

bool Channel::complete(std::uint64_t through, Code code, Bytes message) {
  if (through > outbox_.ever_sent()) return false;
  complete_local_refusals();
  while (listening() && outbox_.answered() < through) {
    const Request request = outbox_.pop();
    give_answer(request, outbox_.answered(), code, message);
    complete_local_refusals();
  }
  mark_dirty();
  return true;
}

void Channel::complete_local_refusals() {
  while (listening()) {
    const auto refusal = outbox_.pop_refused();
    if (!refusal) return;
    give_answer(refusal->request, 0, refusal->error.code, refusal->error.message);
  }
}

void Channel::give_answer(const Request& request, std::uint64_t number, Code code, Bytes message) {
  if (request.is_own) {
    --own_requests_;
    own_bytes_ -= request.bytes;
    return answer(request, number, code, message);
  }
  if (overflow_ && is_within_window()) overflow_.reset();
  if (code != Code::ok && code != Code::duplicate && first_refusal_.code == Code::ok)
    first_refusal_ = {code, std::string(message)};
  is_answering_ = true;
  answer(request, number, code, message);
  is_answering_ = false;
}

void Channel::report(ConnectionStatus status) {
  if (on_status_ && listening()) on_status_(status);
}

void Channel::end(Error error) {
  if (ended()) return;
  ending_ =
      error.code == Code::closed && intent_ == Intent::close ? instead_of_closed_.value_or(error) : std::move(error);
  never_answered_ = unanswered();
  const Ending ending{ending_, never_answered_};
  outbox_.clear();
  own_requests_ = own_bytes_ = 0;
  overflow_.reset();
  is_reporting_end_ = true;
  if (intent_ != Intent::release) on_ending();
  if (on_ended_ && intent_ != Intent::release) on_ended_(ending);
  is_reporting_end_ = false;
}

}  // namespace weir::client
