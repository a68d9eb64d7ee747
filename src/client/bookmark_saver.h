#pragma once

#include <functional>
#include <list>

#include "protocol/client/progress.h"

namespace weir::client {

/// A session's unanswered requests to save a bookmark. One is under way at a time, and of those that wait behind it
/// only the latest is sent, since it stands for them all.
class BookmarkSaver {
 public:
  using OnSaved = std::function<void(const Error&)>;

  void add(std::string bookmark, OnSaved on_saved) {
    latest_ = std::move(bookmark);
    ++added_;
    if (on_saved) waiting_.push_back({added_, std::move(on_saved)});
  }
  bool has_to_send() const { return sent_ == answered_ && added_ > answered_; }
  void on_opened() { sent_ = answered_; }

  void send(Buffer& out, wire::Channel channel) {
    if (!has_to_send()) return;
    sent_ = sent_ahead_ = added_;
    wire::write(out, wire::SaveBookmark{channel, sent_, latest_});
  }
  /// For a turn that is too long to wait for, since no answer is read meanwhile. The broker may ignore it, so send()
  /// will still send it.
  void send_ahead(Buffer& out, wire::Channel channel) {
    if (std::exchange(sent_ahead_, added_) < added_ && added_ > answered_)
      wire::write(out, wire::SaveBookmark{channel, 0, latest_});
  }

  /// Both of these stop making callbacks once `is_wanted` returns false.
  void take(const wire::BookmarkSaved& saved, const auto& is_wanted) {
    if (saved.number == sent_)
      answer({saved.code, std::string(saved.message)}, is_wanted);
    else
      sent_ = answered_;  // The broker may have ignored ours while it was saving that one.
  }
  void fail_all(const Error& error, const auto& is_wanted) {
    sent_ = added_;
    answer(error, is_wanted);
  }

 private:
  struct Waiting {
    std::uint64_t number = 0;
    OnSaved on_saved;
  };

  void answer(const Error& outcome, const auto& is_wanted) {
    answered_ = sent_;
    if (answered_ == added_) std::string().swap(latest_);
    while (!waiting_.empty() && waiting_.front().number <= answered_ && is_wanted()) {
      const OnSaved on_saved = std::move(waiting_.front().on_saved);
      waiting_.pop_front();
      on_saved(outcome);
    }
  }

  std::string latest_;
  std::list<Waiting> waiting_;
  std::uint64_t added_ = 0, sent_ = 0, sent_ahead_ = 0, answered_ = 0;
};

}  // namespace weir::client
