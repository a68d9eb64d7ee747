#include "admin/status/explain.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "admin/status/fields.h"
#include "gateway/stomp/attributes.h"
#include "jsonl/read.h"
#include "tools/cli/client_flags.h"

namespace weir::cli {
namespace {

using namespace admin;

struct ExplainFlags : ClientFlags {
  std::string session, publisher, event;
  bool as_stomp = false;
};

void print_reasons(const boost::json::value& hop) {
  for (const boost::json::value& reason : list(hop, "reasons"))
    print("        {}\n", std::string_view(reason.as_string()));
}

/// The session's own filters come first. The summaries on the way also have other sessions' bounds, so their entries
/// are shown only if the session wants the event.
void print_for_people(const boost::json::value& explanation) {
  const std::string outcome = text(explanation, "outcome");
  if (outcome == "refused")
    return print("Published now, the event would be refused: {}.\n", text(explanation, "refusal"));
  print("Published now, the event would {}.\n", outcome == "delivered" ? "be delivered"
                                                : outcome == "kept"
                                                    ? "be kept in the stream's log until the session catches up"
                                                    : "not be delivered");
  const auto& hops = list(explanation, "hops");
  print_reasons(hops.back());
  print("\n");
  for (const boost::json::value& hop : hops) {
    const std::string role = text(hop, "role") == "stream" ? text(explanation, "stream") : text(hop, "role");
    const char* mark = !flag(hop, "reached") ? "    " : flag(hop, "passes") ? "pass" : "STOP";
    print("{}  {} on {} (site {}){} {}\n", mark, role, text(hop, "broker"), text(hop, "site_name"),
          flag(hop, "reached") ? "" : ", which it does not reach,", text(hop, "verdict"));
    if (flag(hops.back(), "passes") && &hop != &hops.back()) print_reasons(hop);
  }
}

/// The event that a SEND with those headers would make.
Result<std::string> as_sent_over_stomp(EventView headers) {
  stomp::Frame send{"SEND"};
  for (const auto [name, value] : headers) {
    if (type_of(value) != Type::string)
      return Error{Code::invalid_event, fmt::format("with --stomp, write the value of \"{}\" as a string", name)};
    send.headers.push_back({std::string(name), std::string(std::get<Bytes>(value))});
  }
  Event event;
  stomp::make_event(send, event);
  return std::string(event.bytes());
}

int run(const ExplainFlags& flags) {
  jsonl::EventReader reader;
  const Result<EventView> event = reader.read(flags.event);
  if (!event) return fail(event.error());
  const Result<std::string> bytes = flags.as_stomp ? as_sent_over_stomp(*event) : std::string(event->bytes());
  if (!bytes) return fail(bytes.error());
  Observer cluster(flags.options(), kCheckTimeout);
  const Reply explanation = explain(cluster, {flags.session, *bytes, flags.publisher});
  if (!explanation) return fail(explanation.error());
  if (flags.json)
    fmt::print("{}\n", boost::json::serialize(*explanation));
  else
    print_for_people(*explanation);
  return 0;
}

const Registration registration(
    "explain", "Say, hop by hop, why an event would reach a session or not", [](Command& command) {
      auto& flags = command.state<ExplainFlags>();
      flags.declare(command);
      command.option("EVENT", flags.event, "Its attributes, as a JSON object. It is not published").required();
      command.option("--session", flags.session, "The session's name").value_name("NAME").required();
      command.option("--publisher", flags.publisher, "Follow this publisher's stream (default: the first that fits)")
          .value_name("NAME");
      command.flag("--stomp", flags.as_stomp, "EVENT holds the headers of a STOMP SEND, each as a string");
      command.examples(R"(weir explain --session alarms '{"room": "lab", "celsius": 21.5}')");
      command.run([&] { return run(flags); });
    });

}  // namespace
}  // namespace weir::cli
