#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "gateway/stomp/frame.h"
#include "gateway/stomp/limits.h"

namespace weir::stomp {

/// The heartbeat timers of one connection, in both directions. ProtocolHandler owns it. The intervals are those that
/// the client asks for, within fixed limits.
class Heartbeats {
 public:
  /// What the client is sent as a heartbeat.
  enum class Form : std::uint8_t { line_feed, line_feed_and_nul, none };

  /// stomp.py takes two line feeds that it reads together for a frame, and discards all up to the next NUL. But it
  /// counts a line feed and a NUL as a heartbeat, which other clients refuse. It does not name itself, so it is known
  /// by its single version and sorted headers, and by the command STOMP, which few others use. If it is told to use
  /// CONNECT, it could be any client, and the only thing that is safe for all is to send nothing.
  ///
  /// Returns nothing if the frame asks for a form that cannot be given.
  static std::optional<Form> form_for(const Frame& connect, bool is_websocket) {
    if (const std::optional<Bytes> asked = connect.find("heart-beat-as")) {
      if (without_padding(*asked) == "eol") return Form::line_feed;
      return without_padding(*asked) == "nul" && !is_websocket ? std::optional(Form::line_feed_and_nul) : std::nullopt;
    }
    const bool has_one_version = connect.find("accept-version").value_or("").find(',') == Bytes::npos;
    if (is_websocket || !has_one_version || !std::ranges::is_sorted(connect.headers, {}, &Header::name))
      return Form::line_feed;
    return connect.command == "STOMP" ? Form::line_feed_and_nul : Form::none;
  }

  /// Reads a CONNECT frame's `heart-beat` header. Returns nothing if it is malformed.
  static std::optional<Heartbeats> negotiate(Bytes offer, Form form, Instant now) {
    const std::size_t comma = offer.find(',');
    if (comma == Bytes::npos) return std::nullopt;
    const Bytes second = offer.substr(std::min(offer.find_first_not_of(' ', comma + 1), offer.size()));
    const auto theirs = read_count(offer.substr(0, comma)), ours = read_count(second);
    if (!theirs || !ours) return std::nullopt;
    Heartbeats heartbeats;
    heartbeats.theirs_ = clamp_interval(*theirs);
    heartbeats.form_ = form;
    heartbeats.ours_ = clamp_interval(form == Form::none ? 0 : *ours);
    heartbeats.last_received_ = heartbeats.last_sent_ = now;
    return heartbeats;
  }

  /// The `heart-beat` header for the CONNECTED frame.
  std::string header_value() const { return fmt::format("{},{}", ours_.count(), theirs_.count()); }
  Bytes bytes() const { return form_ == Form::line_feed_and_nul ? Bytes("\n\0", 2) : "\n"; }

  void on_received(Instant now) { last_received_ = now; }
  void on_sent(Instant now) { last_sent_ = now; }

  /// We send a little early, to allow for delays.
  Instant send_due() const { return ours_ == 0ms ? kNever : last_sent_ + ours_ - ours_ / 20; }
  /// We wait for more than twice the interval, since timers in browsers and interpreters often fire late.
  Duration allowed_silence() const { return 2 * theirs_ + 1s; }
  Instant receive_deadline() const { return theirs_ == 0ms ? kNever : last_received_ + allowed_silence(); }

 private:
  static std::chrono::milliseconds clamp_interval(std::uint64_t ms) {
    return 1ms * (ms == 0 ? 0 : std::clamp<std::uint64_t>(ms, kShortestHeartbeat.count(), kLongestHeartbeat.count()));
  }

  Form form_ = Form::none;
  std::chrono::milliseconds ours_{}, theirs_{};
  Instant last_received_, last_sent_;
};

}  // namespace weir::stomp
