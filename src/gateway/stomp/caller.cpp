#include "gateway/stomp/caller.h"

#include <fmt/format.h>

namespace weir::stomp {

Result<std::unique_ptr<Native>> Caller::dial(std::function<void(Checkpoint)> on_checkpoint) {
  return host.dial({.credential = credential, .on_checkpoint = std::move(on_checkpoint)});
}

void Caller::send(Bytes frame) {
  line.send(frame);
  host.wake();
}

OwedReceipt Caller::owe(Receipt receipt) {
  constexpr std::size_t kBytesOfARequest = 96;  // Here and in the native client's outbox.
  MemoryReservation reservation(receipt_bytes, kBytesOfARequest + (receipt ? receipt->size() : 0));
  return {std::move(receipt), std::move(reservation)};
}

void Caller::answer(const Receipt& receipt, Code code, Bytes message) {
  host.wake();
  if (code != Code::ok) return fail({code, std::string(message)}, receipt);
  if (receipt) send(encode({"RECEIPT", {{"receipt-id", *receipt}}}, version));
}

void Caller::fail(const Error& error, const Receipt& receipt) {
  host.wake();
  if (failure_) return;
  failure_ = error_frame(error, version, receipt);
}

Frame error_frame(const Error& error, Version version, const Receipt& receipt) {
  const std::string body = fmt::format("{}: {}\n", name_of(error.code), error.message);
  Frame frame{"ERROR",
              {{"message", error.message.substr(0, error.message.find('\n'))},
               {"code", std::string(name_of(error.code))},
               {"content-type", "text/plain"},
               {"content-length", std::to_string(body.size())}},
              body};
  if (receipt) frame.headers.push_back({"receipt-id", *receipt});
  if (version == Version::v1_0) frame.headers.push_back({"version", "1.0,1.1,1.2"});
  return frame;
}

}  // namespace weir::stomp
