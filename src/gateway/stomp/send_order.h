#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

namespace weir::stomp {

/// Keeps the connections that share a `client-id` at one gateway in the order of their arrival, so that each can wait
/// until those before it have published what they have read. There is one for each tenant, and it must outlive its
/// places.
class SendOrder {
  struct Line {
    std::size_t places = 0;
    std::map<std::uint64_t, std::function<void()>> busy, waiting;  ///< How to wake each place, by its number.
    std::set<std::uint64_t> urgent;
  };
  using Lines = std::map<std::string, Line>;

 public:
  /// One connection's place in the order, which it has for as long as this object lives.
  class Place {
   public:
    /// `wake` is called when is_first() or is_awaited() may have become true.
    Place(SendOrder& order, const std::string& client_id, std::function<void()> wake);
    ~Place();
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;

    /// A connection is busy while it holds SENDs that it has read and that are still to be published.
    void set_busy(bool is_busy);
    /// Says whether the connection has a frame that waits until is_first(). One that `is_urgent` cannot give up
    /// waiting.
    void set_waiting(bool is_waiting, bool is_urgent);

    /// Whether no earlier connection is busy.
    bool is_first() const { return line().busy.empty() || line().busy.begin()->first >= number_; }
    /// Whether a later connection is waiting urgently for this one.
    bool is_awaited() const;

   private:
    Line& line() const { return line_->second; }

    SendOrder& order_;
    const Lines::iterator line_;
    const std::uint64_t number_;
    const std::function<void()> wake_;
  };

 private:
  Lines lines_;
  std::uint64_t last_number_ = 0;
};

}  // namespace weir::stomp
