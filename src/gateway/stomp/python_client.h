#pragma once

#include <algorithm>

#include "gateway/stomp/frame.h"

namespace weir::stomp {

/// Recognises stomp.py, which does not name itself, by the way it writes its frames. ProtocolHandler owns it.
/// It takes several signs, since what is done for that client is outside the standard (see Transport).
class PythonClientSigns {
 public:
  void on_frame(const Frame& frame) {
    if (frame.is_connect()) {
      said_stomp_ = frame.command == "STOMP";
      is_possible_ = frame.find("accept-version").value_or(",").find(',') == Bytes::npos;
    } else if (frame.command == "SUBSCRIBE") {
      has_shown_enough_ = true;
      is_possible_ &= frame.find("ack").has_value();
    } else if (frame.command == "SEND") {
      has_shown_enough_ |= frame.find("content-length") && frame.find("receipt");
    }
    is_possible_ = is_possible_ && std::ranges::is_sorted(frame.headers, {}, &Header::name);
  }
  /// It begins with CONNECT only if told to, and most other clients always do. So such a client counts only while it
  /// `owes_acks`, when it may be busy and a later ACK would make the loss final.
  bool are_enough(bool owes_acks) const { return is_possible_ && has_shown_enough_ && (said_stomp_ || owes_acks); }

 private:
  bool is_possible_ = false, has_shown_enough_ = false, said_stomp_ = false;
};

}  // namespace weir::stomp
