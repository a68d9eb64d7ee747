#include "stomp/caller.h"

#include <fmt/format.h>

#include "stomp/limits.h"

namespace weir::stomp {

std::unique_ptr<Native> Caller::dial(std::function<void(Checkpoint)> on_checkpoint) {
  return host.dial({.credential = credential, .on_checkpoint = std::move(on_checkpoint)});
}

void Caller::send(Bytes frame) {
  line.send(frame);
  host.wake();
  if (line.backlog() > kMostBacklog) fail({Code::quota_exceeded, "this connection is too far behind with its reading"});
}

void Caller::answer(const Receipt& receipt, Code code, Bytes message) {
  host.wake();
  if (code != Code::ok) return fail({code, std::string(message)}, receipt);
  if (receipt) send(encode({"RECEIPT", {{"receipt-id", *receipt}}}, version));
}

void Caller::fail(const Error& error, const Receipt& receipt) {
  host.wake();
  if (failure_) return;
  const std::string body = fmt::format("{}: {}\n", name_of(error.code), error.message);
  failure_ = Frame{"ERROR",
                   {{"message", error.message.substr(0, error.message.find('\n'))},
                    {"code", std::string(name_of(error.code))},
                    {"content-type", "text/plain"},
                    {"content-length", std::to_string(body.size())}},
                   body};
  if (receipt) failure_->headers.push_back({"receipt-id", *receipt});
  if (version == Version::v1_0) failure_->headers.push_back({"version", "1.0,1.1,1.2"});
}

}  // namespace weir::stomp
