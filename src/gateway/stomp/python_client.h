#pragma once

#include <algorithm>

#include "gateway/stomp/frame.h"

namespace weir::stomp {

/// Recognises stomp.py, which does not name itself, by the way it writes its frames. ProtocolHandler owns it.
/// Every sign must be there, since what is done for that client is outside the standard (see Transport).
class PythonClientSigns {
 public:
  void on_frame(const Frame& frame) {
    if (frame.is_connect()) {
      is_possible_ = frame.command == "STOMP" && frame.find("accept-version").value_or(",").find(',') == Bytes::npos;
    } else if (frame.command == "SUBSCRIBE") {
      has_subscribed_ = true;
      is_possible_ &= frame.find("ack").has_value();
    }
    is_possible_ = is_possible_ && std::ranges::is_sorted(frame.headers, {}, &Header::name);
  }
  bool are_all_there() const { return is_possible_ && has_subscribed_; }

 private:
  bool is_possible_ = false, has_subscribed_ = false;
};

}  // namespace weir::stomp
