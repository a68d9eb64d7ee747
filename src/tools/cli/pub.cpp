#include <fmt/format.h>

#include <charconv>

#include "base/text.h"
#include "jsonl/write.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/event_edits.h"
#include "tools/cli/event_input.h"
#include "tools/deploy/tuning.h"

namespace weir::cli {
namespace {

struct PubFlags : ClientFlags {
  std::string name, advertisement, types, columns, sequence, key, exploded, wrap;
  std::uint64_t skip = 0, sequence_epoch = 0;
  bool is_csv = false, has_decimal_comma = false, is_padded = false, is_standby = false;
  bool has_short_rows = false, has_comments = false;
  std::vector<std::string> events, settings;
  std::string resume_after_text, key_ttl_text;
  std::chrono::milliseconds key_ttl{};
  std::optional<std::int64_t> resume_after;
};

/// Runs `weir pub`. Every line or row that is not blank gets one answer, or one for each element that it is exploded
/// into. They come in order, so a malformed line is refused through the publisher too.
class Pub {
 public:
  Pub(const PubFlags& flags, std::optional<csv::EventReader> table, EventEdits edits)
      : flags_(flags),
        input_(std::move(table), flags.skip, flags.wrap),
        edits_(std::move(edits)),
        client_(loop_, flags.options()) {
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
        .sequence_epoch = flags.sequence_epoch,
        .key_ttl = flags.key_ttl,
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
      if (edits_.has_next()) {
        publish(edits_.next());
        continue;
      }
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
      if (!item) continue;
      began_at_ = item->line;
      if (item->event) edits_.take(*item->event);
      if (!item->event || edits_.has_next()) publish(item->event ? edits_.next() : item->event);
    }
  }

  void publish(const Result<EventView>& event) {
    if (event)
      publisher_.publish(*event, began_at_);
    else
      publisher_.refuse(event.error(), began_at_);
  }

  /// A script that asks for no standby gets nothing but answers on standard output.
  void on_status(const ConnectionStatus& status) {
    const bool is_first = status.connected && !std::exchange(was_connected_, true);
    if (flags_.json && flags_.is_standby)
      return jsonl::write_line(terminal_.output(), status, /*is_of_a_session=*/false);
    if (status.is_standing_by) return print_note("standing by, since another process has the name");
    print_note(status, was_lost_);
    if (is_first && status.last_sequence == INT64_MAX)
      print_note("this name has gone on to a higher --sequence-epoch, so every event is a duplicate");
    else if (is_first && status.last_sequence)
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
    terminal_.output() += answer.code == Code::ok ? format_for_people("saved {}:{}\n", answer.publisher, answer.number)
                                                  : format_for_people("refused line {}: {}: {}\n", answer.tag,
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
  EventEdits edits_;
  Loop loop_;
  Client client_;
  Publisher publisher_;
  std::size_t lines_ = 0, began_at_ = 0;
  bool was_connected_ = false, was_lost_ = false, is_closing_ = false, ended_ = false, all_saved_ = true;
};

int run_pub(PubFlags& flags) {
  if (const std::string& text = flags.resume_after_text; !text.empty()) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), flags.resume_after.emplace());
    if (error != std::errc() || end != text.data() + text.size() || flags.sequence.empty())
      return fail({Code::invalid_request, "--resume-after takes an integer, and needs --sequence"});
  }
  if (!flags.key_ttl_text.empty()) {
    const auto ttl = deploy::read_duration(flags.key_ttl_text, 1ms, 3650 * 24h);
    if (!ttl || flags.key.empty())
      return fail({Code::invalid_request, "--key-ttl takes a time such as 18h, and needs --key"});
    flags.key_ttl = std::chrono::ceil<std::chrono::milliseconds>(*ttl);
  }
  if (flags.sequence_epoch != 0 && flags.sequence.empty())
    return fail({Code::invalid_request, "--sequence-epoch needs --sequence"});
  if (flags.name.empty() && (flags.is_standby || !flags.sequence.empty()))
    return fail({Code::invalid_request, "--sequence and --standby need --name, which a later process must share"});
  if (flags.name.empty() && !flags.key.empty())
    return fail({Code::invalid_request, "--key needs --name, since only that name can replace or delete its values"});
  const auto types = csv::read_column_types(flags.types);
  if (!types) return fail(types.error());
  const auto names = csv::read_column_names(flags.columns);
  if (!names) return fail(names.error());
  const bool is_in_element = flags.sequence == flags.exploded || flags.sequence.starts_with(flags.exploded + '.');
  if (!flags.exploded.empty() && !flags.sequence.empty() && !is_in_element)
    return fail({Code::invalid_request,
                 fmt::format("with --explode, --sequence must be a field of each element, such as {}.id. A number that "
                             "a line's elements share would make all but the first duplicates",
                             flags.exploded)});
  auto edits = EventEdits::of(flags.settings, flags.exploded);
  if (!edits) return fail(edits.error());
  if (flags.is_csv && !(flags.exploded.empty() && flags.wrap.empty()))
    return fail({Code::invalid_request, "--explode and --wrap are for JSON, since a table has no arrays"});
  const csv::EventReader::Options table{
      *types, *names, flags.has_decimal_comma, flags.is_padded, flags.has_short_rows, flags.has_comments};
  if (flags.is_csv) return Pub(flags, csv::EventReader(table), std::move(*edits)).run();
  if (!types->empty() || !names->empty() || flags.skip > 0 || flags.has_decimal_comma || flags.is_padded ||
      flags.has_short_rows || flags.has_comments)
    return fail({Code::invalid_request,
                 "--short-rows, --comments, --columns, --skip, --types, --decimal-comma and --trim need --csv"});
  return Pub(flags, std::nullopt, std::move(*edits)).run();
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
      command
          .option("--sequence-epoch", flags.sequence_epoch,
                  "A higher one, such as the next day, begins the name's sequence numbers afresh")
          .range(0, 9e18)
          .value_name("NUMBER");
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
      command
          .option("--key-ttl", flags.key_ttl_text,
                  "Delete the value of a key that has had no event for this long, such as 18h")
          .value_name("TIME");
      command.option("--set", flags.settings, "Add this attribute to each event. Give it again for another")
          .value_name("NAME=VALUE");
      command
          .option("--explode", flags.exploded,
                  "Publish an event for each element of this array, with the element in its place")
          .value_name("NAME");
      command.option("--wrap", flags.wrap, "Publish a line that is a JSON array as this attribute").value_name("NAME");
      command.flag("--csv", flags.is_csv, "The input is a table, whose first row names the attributes");
      command
          .option("--columns", flags.columns,
                  "The names for a table that has no header; an empty one leaves its column out")
          .value_name("NAME,...");
      command.option("--skip", flags.skip, "Pass over this many lines above the table, such as a title")
          .value_name("LINES");
      command
          .option("--types", flags.types,
                  "Columns' types: string, integer, float, boolean or time (default: as each cell reads)")
          .value_name("COLUMN:TYPE,...");
      command.flag("--decimal-comma", flags.has_decimal_comma, "The table writes one and a half as 1,5");
      command.flag("--trim", flags.is_padded, "The spaces around an unquoted cell are not part of it");
      command.flag("--short-rows", flags.has_short_rows, "A row may lack its last cells, which are then absent");
      command.flag("--comments", flags.has_comments, "Pass over the table's lines that begin with #");
      command.option("EVENT", flags.events, "Events to publish instead of standard input");
      command.examples(R"x(weir pub '{"room": "lab", "celsius": 21.5, "$payload": "hello"}'
weir pub --server 10.0.0.1:7400,10.0.0.2:7400 --name sensors --json < readings.jsonl
weir pub --csv --types room:string,at:time < readings.csv
weir pub --csv --columns room,celsius --set building=north < bare.csv
weir pub --explode data < trades.jsonl
tail -f ticks.jsonl | weir pub --name exchange --sequence tick --standby
tail -f lab.jsonl | weir pub --name lab --advertise "room = 'lab'")x");
      command.run([&] { return run_pub(flags); });
    });

}  // namespace
}  // namespace weir::cli
