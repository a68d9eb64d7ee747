#include <fmt/format.h>

#include <charconv>

#include "admin/jsonl/write.h"
#include "base/text.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/event_input.h"

namespace weir::cli {
namespace {

struct PubFlags : ClientFlags {
  std::string name, advertisement, types, sequence, key;
  bool is_csv = false, has_decimal_comma = false, is_padded = false, is_standby = false;
  std::vector<std::string> events;
  std::string resume_after_text;
  std::optional<std::int64_t> resume_after;
};

/// Runs `weir pub`. Every line or row that is not blank gets one answer, in order, so a malformed one is refused
/// through the publisher too.
class Pub {
 public:
  Pub(const PubFlags& flags, std::optional<csv::EventReader> table)
      : flags_(flags), input_(std::move(table)), client_(loop_, flags.options()) {
    publisher_ = client_.publisher({
        .name = flags.name,
        .advertisement = flags.advertisement,
        .on_answer = [this](const PublishAnswer& answer) { on_answer(answer); },
        .on_status = [this](const ConnectionStatus& status) { on_status(status); },
        .on_ended = [this](const Ending& ending) { on_ended(ending); },
        .sequence = flags.sequence,
        .is_standby = flags.is_standby,
        .resume_after = flags.resume_after,
        .key = flags.key,
    });
  }

  int run() {
    while (true) {
      feed();
      loop_.poll(Timeout::zero());
      if (!terminal_.flush(loop_)) return fail({Code::io_error, "cannot write the answers"});
      if (ended_) return all_saved_ ? 0 : 1;
      if (has_failed_without_a_broker()) on_ended({{Code::closed, {}}});
      if (ended_) continue;
      feed();  // Answers may have made room.
      terminal_.wait(loop_, flags_.events.empty() && publisher_.ready());
    }
  }

 private:
  /// All its input was refused here, so there is no success that a broker would have to vouch for.
  bool has_failed_without_a_broker() const {
    const bool has_failed = !all_saved_ || input_.failure() || terminal_.input_error().code != Code::ok;
    return is_closing_ && has_failed && !was_connected_ && !flags_.resume_after && publisher_.unanswered() == 0;
  }

  std::optional<Terminal::Line> next_line() {
    if (lines_ < flags_.events.size()) return Terminal::Line{plain_line(flags_.events[lines_])};
    return flags_.is_csv ? terminal_.take_line() : terminal_.next_line();
  }

  void feed() {
    while (publisher_.ready()) {
      const auto line = input_.failure() ? std::nullopt : next_line();
      if (!line) {
        if (!input_.failure() && flags_.events.empty() && !terminal_.input_finished()) return;
        input_.finish();
        is_closing_ = true;
        publisher_.close(Timeout::zero());
        return;
      }
      lines_ = std::max<std::uint64_t>(lines_ + 1, terminal_.line_number());
      const auto item = input_.read(*line, lines_);
      if (item && item->event)
        publisher_.publish(*item->event, item->line);
      else if (item)
        publisher_.refuse(item->event.error(), item->line);
    }
  }

  /// A script that asks for no standby gets nothing but answers on standard output.
  void on_status(const ConnectionStatus& status) {
    const bool is_first = status.connected && !std::exchange(was_connected_, true);
    if (flags_.json && flags_.is_standby)
      return jsonl::write_line(terminal_.output(), status, /*is_of_a_session=*/false);
    if (status.is_standing_by) return print_note("standing by, since another process has the name");
    print_note(status, was_lost_);
    if (is_first && status.last_sequence)
      print_note(fmt::format("this name's last sequence number is {}", *status.last_sequence));
  }

  void on_answer(const PublishAnswer& answer) {
    all_saved_ &= answer.code == Code::ok;
    if (flags_.json) {
      PublishAnswer placed = answer;
      const std::string message = answer.code == Code::ok ? "" : fmt::format("line {}: {}", answer.tag, answer.message);
      placed.message = message;
      return jsonl::write_line(terminal_.output(), answer.publisher, placed);
    }
    if (answer.is_duplicate) {
      terminal_.output() += fmt::format("duplicate line {}\n", answer.tag);
      return;
    }
    terminal_.output() += answer.code == Code::ok ? fmt::format("saved {}:{}\n", answer.publisher, answer.number)
                                                  : fmt::format("refused line {}: {}: {}\n", answer.tag,
                                                                name_of(answer.code), answer.message);
  }

  void on_ended(Ending ending) {
    if (std::exchange(ended_, true)) return;
    if (ending.error.code == Code::closed && terminal_.input_error().code != Code::ok)
      ending.error = terminal_.input_error();
    if (ending.error.code == Code::closed && input_.failure()) ending.error = *input_.failure();
    if (ending.error.code == Code::closed) return;
    all_saved_ = false;
    if (flags_.json) return jsonl::write_line(terminal_.output(), ending);
    terminal_.flush();
    fail(ending.error);
    if (!was_connected_)
      print_note("nothing was published");
    else if (ending.unanswered)
      print_note(fmt::format("{} events got no answer, and may or may not be saved", ending.unanswered));
  }

  const PubFlags& flags_;
  Terminal terminal_;
  EventInput input_;
  Loop loop_;
  Client client_;
  Publisher publisher_;
  std::size_t lines_ = 0;
  bool was_connected_ = false, was_lost_ = false, is_closing_ = false, ended_ = false, all_saved_ = true;
};

int run_pub(PubFlags& flags) {
  if (const std::string& text = flags.resume_after_text; !text.empty()) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), flags.resume_after.emplace());
    if (error != std::errc() || end != text.data() + text.size() || flags.sequence.empty())
      return fail({Code::invalid_request, "--resume-after takes an integer, and needs --sequence"});
  }
  if (flags.name.empty() && (flags.is_standby || !flags.sequence.empty()))
    return fail({Code::invalid_request, "--sequence and --standby need --name, which a later process must share"});
  if (flags.name.empty() && !flags.key.empty())
    return fail({Code::invalid_request, "--key needs --name, since only that name can replace or delete its values"});
  const auto types = csv::read_column_types(flags.types);
  if (!types) return fail(types.error());
  if (flags.is_csv) return Pub(flags, csv::EventReader(*types, flags.has_decimal_comma, flags.is_padded)).run();
  if (!types->empty() || flags.has_decimal_comma || flags.is_padded)
    return fail({Code::invalid_request, "--types, --decimal-comma and --trim need --csv"});
  return Pub(flags, std::nullopt).run();
}

const Registration pub(
    "pub", "Publish events, one JSON object to a line, or the rows of a CSV file", [](Command& command) {
      auto& flags = command.state<PubFlags>();
      flags.declare(command);
      command.option("-n,--name", flags.name,
                     "The publisher's name, which its event IDs start with (default: made up)");
      command.option("--advertise", flags.advertisement, "A filter that every event satisfies; others are refused")
          .value_name("FILTER");
      command
          .option("--sequence", flags.sequence,
                  "An integer that rises with each event; one that the name has got beyond is not published again")
          .value_name("ATTRIBUTE");
      command.flag("--standby", flags.is_standby,
                   "Wait until no living process has the name, instead of fencing it out");
      command
          .option("--resume-after", flags.resume_after_text,
                  "The name's last sequence number, if a recovery of its stream may have lost that")
          .value_name("NUMBER");
      command
          .option("--key", flags.key,
                  "Keep the last event for each value of these, for snapshots, leaves and conflation")
          .value_name("ATTRIBUTE,...");
      command.flag("--csv", flags.is_csv, "The input is a table, whose first row names the attributes");
      command
          .option("--types", flags.types,
                  "Columns' types: string, integer, float, boolean or time (default: as each cell reads)")
          .value_name("COLUMN:TYPE,...");
      command.flag("--decimal-comma", flags.has_decimal_comma, "The table writes one and a half as 1,5");
      command.flag("--trim", flags.is_padded, "The spaces around an unquoted cell are not part of it");
      command.option("EVENT", flags.events, "Events to publish instead of standard input");
      command.examples(R"x(weir pub '{"room": "lab", "celsius": 21.5, "$payload": "hello"}'
weir pub --server 10.0.0.1:7400,10.0.0.2:7400 --name sensors --json < readings.jsonl
weir pub --csv --types room:string,at:time < readings.csv
tail -f ticks.jsonl | weir pub --name exchange --sequence tick --standby
tail -f lab.jsonl | weir pub --name lab --advertise "room = 'lab'")x");
      command.run([&] { return run_pub(flags); });
    });

}  // namespace
}  // namespace weir::cli
