#include "client/session_channel.h"

namespace weir::client {

static_assert(raw(ChangeOp::subscribe) == raw(wire::Op::subscribe) && raw(ChangeOp::modify) == raw(wire::Op::modify) &&
              raw(ChangeOp::unsubscribe) == raw(wire::Op::unsubscribe) &&
              raw(ChangeOp::ensure) == raw(wire::Op::ensure));
static_assert(raw(OpenMode::either) == raw(wire::OpenMode::either) &&
              raw(OpenMode::create) == raw(wire::OpenMode::create) &&
              raw(OpenMode::resume) == raw(wire::OpenMode::resume));

SessionChannel::SessionChannel(SessionOptions options, bool temporary, Inbox& inbox, Identity identity,
                               DirtyChannels& dirty_channels)
    : Channel(options, options.window_changes, identity, dirty_channels),
      listener_(inbox.add(std::move(options.on_event))),
      temporary_(temporary),
      mode_(options.mode),
      accept_gap_(options.accept_gap),
      on_answer_(std::move(options.on_answer)),
      on_waiting_(std::move(options.on_waiting)) {}

void SessionChannel::report_wait(Bytes waiting_for) {
  if (!on_waiting_ || !listening() || waiting_for == reported_wait_) return;
  reported_wait_ = waiting_for;
  on_waiting_(waiting_for);
}

Queued SessionChannel::change(ChangeOp op, SubscriptionId id, Bytes filter, Tag tag) {
  if (room() != Queued::yes) return room();
  const Request request{.tag = tag, .id = id, .op = op};
  if (op == ChangeOp::unsubscribe) filter = {};
  if (filter.size() > kMaxFilterBytes) {
    return refuse({Code::filter_too_large, "the filter has " + std::to_string(filter.size()) + " bytes"}, request);
  }
  outbox_.push(request, filter, /*sized=*/false);
  mark_dirty();
  return Queued::yes;
}

void SessionChannel::close_at(std::string bookmark) {
  bookmark_ = std::move(bookmark);
  close_sent_ = false;
  close();
}

void SessionChannel::set_intent(Intent intent) {
  Channel::set_intent(intent);
  listener_.listening = listening();
}

std::optional<Error> SessionChannel::check_options() const {
  if (temporary_ && mode_ == OpenMode::resume) return Error{Code::invalid_name, "only a named session can be resumed"};
  // Such a session leaves no trace when it expires, so the next process to make it would never hear of the gap.
  if (!temporary_ && name().starts_with(wire::kTemporaryMark) && mode_ != OpenMode::resume && !search.erasing)
    return Error{Code::invalid_name, "only generated names may begin with ~"};
  return Channel::check_options();
}

wire::Open SessionChannel::open_message() const {
  wire::Open open = Channel::open_message();
  open.erase = search.erasing;
  open.is_own_name = open.erase && is_own_name_ && open.name.find('/') != open.name.npos;
  open.mode = wire::OpenMode{raw(mode_)};
  open.accept_gap = accept_gap_ && !search.ever_opened;  // It does not cover a gap that comes later.
  return open;
}

bool SessionChannel::on_opened(const wire::Opened& opened) {
  close_sent_ = false;
  takes_bookmark_ = opened.takes_bookmark;
  if (!search.ever_opened) earlier_bookmark_ = opened.bookmark;
  return Channel::on_opened(opened);
}

void SessionChannel::send(Buffer& out, wire::Channel number) {
  while (bookmark_.empty() && outbox_.can_send(wire::kMaxUnansweredChanges)) {
    const Outbox::Run run = outbox_.take_one();
    const Request& request = outbox_.request(run.first);
    wire::write(out,
                wire::Change{number, run.first, outbox_.answered(), wire::Op{raw(request.op)}, request.id, run.bytes});
  }
  if (intent() == Intent::close && (unanswered() == 0 || !bookmark_.empty()) && !close_sent_) {
    close_sent_ = true;
    wire::write(out, wire::Close{.channel = number, .graceful = true, .bookmark = bookmark_});
  }
}

void SessionChannel::answer(const Request& request, std::uint64_t, Code code, Bytes message) {
  reported_wait_.clear();
  if (on_answer_) on_answer_({request.tag, code, message, request.op, request.id});
}

}  // namespace weir::client
