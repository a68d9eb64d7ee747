#pragma once

#include <fmt/core.h>

#include <boost/json/serialize.hpp>

#include "tools/cli/client_flags.h"

namespace weir::cli {

/// Prints how the command went, and returns its exit status.
inline int print_outcome(const ClientFlags& flags, const Result<std::string>& outcome) {
  if (flags.json) {
    boost::json::object line{{"type", outcome ? "ack" : "error"},
                             {"message", outcome ? *outcome : outcome.error().message}};
    if (!outcome) line["code"] = name_of(outcome.error().code);
    fmt::print("{}\n", boost::json::serialize(line));
    return outcome ? 0 : 1;
  }
  if (!outcome) return fail(outcome.error());
  print("{}\n", Message{*outcome});
  return 0;
}

}  // namespace weir::cli
