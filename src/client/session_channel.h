#pragma once

#include <map>
#include <set>

#include "client/bookmark.h"
#include "client/bookmark_saver.h"
#include "client/channel.h"
#include "client/inbox.h"
#include "client/listings.h"
#include "protocol/client/deliveries.h"

namespace weir::client {

/// The Core's state for one session. Its requests are changes, and its events arrive through the Inbox.
class SessionChannel final : public Channel {
 public:
  /// A `temporary` session is deleted when it is closed.
  SessionChannel(SessionOptions options, bool temporary, Inbox& inbox, Identity identity,
                 DirtyChannels& dirty_channels);

  /// `filter` is ignored when unsubscribing.
  Queued change(ChangeOp op, SubscriptionId id, Bytes filter, Tag tag = 0, ChangeOptions options = {});
  /// The session must not have ended.
  void list(Listings::OnReply on_reply);
  /// Stops delivering, and deletes the session from the brokers. It then ends with Code::closed.
  void erase() { set_intent(Intent::erase); }
  /// The same, but an administrator's name for the session may be TENANT/NAME.
  void erase_by_name() {
    is_own_name_ = false;
    erase();
  }
  /// Closes without waiting for answers or confirmations, once the broker has saved the bookmark (see wire::Close).
  /// The session must have been open, and the bookmark not be empty. One that is not whole makes the ending an error.
  void close_at(Bookmark::Encoded bookmark);
  /// Has the broker save a bookmark while the session stays open, also across a failover. `on_saved` is told the
  /// outcome of this one or of a later one that has replaced it, or else why the session has ended.
  void save_bookmark(std::string bookmark, BookmarkSaver::OnSaved on_saved = {});
  bool has_bookmark_to_send() const { return saver_.has_to_send(); }
  /// What an earlier process left, or nothing if it has been taken already. It is known before the first event. Only a
  /// session with a rank has any: for others the library skips those events itself.
  std::string take_earlier_bookmark() { return std::exchange(earlier_bookmark_, {}); }

  std::size_t snapshot_bytes() const { return snapshot_bytes_; }

  // ---- For the core ----

  bool temporary() const { return temporary_; }
  Listener& listener() const { return listener_; }

  /// What this process and earlier ones have confirmed.
  const Bookmark& handled() const { return handled_; }
  Bookmark& handled() { return handled_; }
  void note_handled(Bytes name, std::uint64_t number, Checkpoint checkpoint);
  /// It has just been opened. Whatever is to be sent again must not rely on what an earlier broker was told.
  void unsettle_through(Checkpoint last_issued);
  void save_handled();
  /// The two steps of Confirmations::stop(). The second may be repeated.
  void stop_delivering();
  void close_at_handled();
  /// How a stopped session ends, if it has nothing more to hear from a broker.
  std::optional<Error> ending_without_bookmark() const;

  /// Tells the application, unless it was told the same last, and has had no answer since.
  void report_wait(Bytes waiting_for);

  void on(const wire::SnapshotRow& row);
  void on(const wire::SnapshotIncomplete& notice);
  void on(const wire::SnapshotOutdated& notice);
  void on(const wire::Left& left);
  /// For an owner that keeps the bookmark itself. It is called in order with the events. See wire::Left.
  void call_when_spared(std::function<void(const Delivery&)> on_spared) { on_spared_ = std::move(on_spared); }
  void on(const wire::Existed& existed) { existed_.insert(existed.change); }
  void on(const wire::Listed& page);
  void on(const wire::CaughtUp& notice);
  void on(const wire::BookmarkSaved& saved);

  void set_intent(Intent intent) override;
  std::optional<Error> check_options() const override;
  wire::Open open_message() const override;
  bool on_opened(const wire::Opened& opened) override;
  void on_ending() override;
  void complete_local_refusals() override;
  wire::Role role() const override { return wire::Role::subscriber; }
  bool has_to_send() const override {
    return outbox_.can_send(wire::kMaxUnansweredChanges) || intent() == Intent::close || listings_.has_to_send() ||
           saver_.has_to_send();
  }
  void send(Buffer& out, wire::Channel number) override;
  void send_ahead(Buffer& out, wire::Channel number) override {
    if (bookmark_.empty()) saver_.send_ahead(out, number);
  }

 private:
  struct Snapshot {
    Buffer rows;  ///< Frames.
    Error incomplete;
  };

  bool lacks_gap_filters() const { return outbox_.answered() + outbox_.size() < gap_filters_; }
  void skip_what_was_handled(Bytes bookmark);
  bool is_of_an_older_series(const Delivery& delivery);
  std::function<void(const Delivery&)> with_conflation(bool conflates, std::function<void(const Delivery&)> on_event);
  void renew_snapshot(SubscriptionId id);
  void give_snapshot(SubscriptionId id, std::uint64_t change);
  void answer(const Request& request, std::uint64_t number, Code code, Bytes message) override;

  Listener& listener_;
  bool temporary_;
  OpenMode mode_;
  const bool insists_on_new_;  ///< See wire::Open.
  bool accept_gap_;
  const std::uint32_t gap_filters_;
  bool is_own_name_ = true;
  bool close_sent_ = false;
  std::string earlier_bookmark_, bookmark_;
  Bookmark handled_;
  BookmarkSaver saver_;
  bool has_handled_any_ = false, is_stopped_ = false, is_ready_to_close_ = true;
  std::function<void(const ChangeAnswer&)> on_answer_;
  std::function<void(std::string_view)> on_waiting_;
  std::string reported_wait_;
  Listings listings_;
  std::set<std::uint64_t> existed_;  ///< The numbers of unanswered changes for which Existed has come.
  std::function<void()> on_caught_up_;
  bool has_caught_up_ = false;

  Inbox& inbox_;
  std::size_t snapshot_bytes_ = 0, most_snapshot_bytes_;
  bool wants_times_;
  std::chrono::milliseconds conflate_;
  Instant interval_ends_at_;
  std::optional<ReplayStart> from_;
  std::function<void(const Delivery&)> on_snapshot_, on_left_, on_spared_;
  std::function<void(SubscriptionId, const Error&)> on_snapshot_end_;
  std::map<std::uint64_t, Snapshot> snapshots_;     ///< By the numbers of unanswered changes.
  std::map<SubscriptionId, std::string> outdated_;  ///< The selectors of snapshots that have yet to be asked for again.
  using Newest = std::pair<std::uint16_t, Time>;
  std::map<std::string, Newest, std::less<>> newest_series_;  ///< By publisher, if it conflates.
};

}  // namespace weir::client
