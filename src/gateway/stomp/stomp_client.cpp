#include "gateway/stomp/stomp_client.h"

#include <fmt/format.h>

namespace weir::stomp {

Result<std::unique_ptr<NativeClient>> StompClient::dial(std::function<void(Checkpoint)> on_checkpoint) {
  return environment.dial({.credential = credential, .on_checkpoint = std::move(on_checkpoint)});
}

void StompClient::send(Bytes frame) {
  transport.send(frame);
  end_of_frames = transport.written();
  environment.wake();
}

PendingReceipt StompClient::reserve_receipt(Receipt receipt) {
  constexpr std::size_t kBytesOfARequest = 96;  // Here and in the native client's outbox.
  MemoryReservation reservation(receipt_bytes, kBytesOfARequest + (receipt ? receipt.id->size() : 0));
  return {std::move(receipt), std::move(reservation)};
}

void StompClient::answer(const Receipt& receipt, Code code, Bytes message) {
  environment.wake();
  if (code != Code::ok && code != Code::duplicate) return fail({code, std::string(message)}, receipt);
  if (!receipt || receipt.frame >= first_refused_) return;
  Frame frame{"RECEIPT", {{"receipt-id", *receipt.id}}};
  if (receipt.resumed) frame.headers.push_back({"resumed", *receipt.resumed ? "true" : "false"});
  if (code == Code::duplicate) frame.headers.push_back({"duplicate", "true"});
  if (unsaved_acks.erase(receipt.frame) > 0) frame.headers.push_back({"saved", "false"});
  send(encode(frame, version));
}

void StompClient::fail(const Error& error, const Receipt& receipt) {
  has_refused_a_frame_ |= receipt.frame != kNoFrame;
  interrupt(error, receipt);
}

void StompClient::interrupt(const Error& error, const Receipt& receipt) {
  environment.wake();
  if (!failure_ || (is_failure_of_a_frame_ && receipt.frame < first_refused_)) {
    failure_ = error_frame(error, version, receipt);
    is_failure_of_a_frame_ = receipt.frame != kNoFrame;
  }
  stop_receipts_at(receipt.frame);
}

Frame error_frame(const Error& error, Version version, const Receipt& receipt) {
  const std::string body = fmt::format("{}: {}\n", name_of(error.code), error.message);
  Frame frame{"ERROR",
              {{"message", error.message.substr(0, error.message.find('\n'))},
               {"code", std::string(name_of(error.code))},
               {"content-type", "text/plain"},
               {"content-length", std::to_string(body.size())}},
              body};
  if (receipt) frame.headers.push_back({"receipt-id", *receipt.id});
  if (version == Version::v1_0) frame.headers.push_back({"version", "1.0,1.1,1.2"});
  return frame;
}

}  // namespace weir::stomp
