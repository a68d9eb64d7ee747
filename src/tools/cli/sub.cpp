#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <deque>

#include "admin/csv/event_reader.h"
#include "admin/csv/event_writer.h"
#include "base/time.h"
#include "jsonl/write.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/terminal.h"
#include "tools/deploy/tuning.h"

namespace weir::cli {
namespace {

struct SubFlags : ClientFlags {
  std::string session;
  bool from_stdin = false;
  std::uint64_t count = 0;
  std::uint32_t gap_lines = 0;
  std::vector<std::string> filters;
  bool create = false, resume = false, accept_gap = false, list = false, caught_up = false;
  ChangeOptions of_arguments;
  std::string conflate_text, from_text, format, columns_text;
  std::vector<std::string> columns;
  std::chrono::milliseconds conflate{};
  std::optional<ReplayStart> from;

  OpenMode mode() const { return create ? OpenMode::create : resume ? OpenMode::resume : OpenMode::either; }
};

/// How long to wait for the session to close while nothing arrives. It is durable, so giving up loses nothing.
constexpr Duration kCloseTimeout = 2s;

/// Tags that say where a change came from.
enum Origin : Tag { kLine, kMalformedLine, kArgument };

/// A publisher chooses the name, so it is quoted if it could pass for another attribute, a payload or a line.
void write_name(std::string& out, std::string_view name) {
  const auto is_plain = [](unsigned char c) { return c > ' ' && c < 0x7f && c != '=' && c != '"'; };
  if (std::ranges::all_of(name, is_plain))
    out += name;
  else
    jsonl::write_name(out, name);
}

void write_for_people(std::string& output, const Delivery& delivery, std::string_view label = "") {
  std::string out(label);
  fmt::format_to(std::back_inserter(out), "{}:{} [{}]", delivery.publisher, delivery.number,
                 fmt::join(delivery.subscriptions, ","));
  const ArrayIndexes arrays = delivery.event.arrays();
  for (auto at = delivery.event.begin(); at != delivery.event.end(); ++at) {
    out += ' ';
    write_name(out, at.name());
    out += '=';
    jsonl::write_value(out, (*at).value, arrays.has(at.index()));
  }
  if (const Bytes payload = delivery.event.payload(); !payload.empty()) {
    out += ' ';
    jsonl::write_payload(out, payload);
  }
  output += format_for_people("{}\n", out);
}

/// An ID is NAME:NUMBER, and a name has no spaces. A time that lacks its zone must not pass for one.
std::optional<ReplayStart> read_start(const std::string& text) {
  if (const auto time = csv::read_time(text)) return ReplayStart{.time = Time(*time * 1ns)};
  const std::size_t colon = text.rfind(':');
  if (colon == text.npos || colon == 0 || csv::read_time(text + "Z") ||
      csv::read_time(text.substr(0, sizeof "2027-01-08T09:30" - 1) + ":00Z"))
    return std::nullopt;
  ReplayStart start{.publisher = text.substr(0, colon)};
  const auto [end, error] = std::from_chars(text.data() + colon + 1, text.data() + text.size(), start.number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(start) : std::nullopt;
}

/// Returns what is wrong, or null.
const char* read_times(SubFlags& flags) {
  if (!flags.conflate_text.empty()) {
    const auto conflate = deploy::read_duration(flags.conflate_text, 1ms, 1h);
    if (!conflate) return "--conflate takes a time from 1ms to 1h, such as 200ms";
    flags.conflate = std::chrono::ceil<std::chrono::milliseconds>(*conflate);
  }
  if (flags.from_text.empty()) return nullptr;
  flags.from = read_start(flags.from_text);
  if (!flags.from) return "--from takes a time with a zone, such as 2027-01-08T09:30:00Z, or an event's ID";
  flags.from->subscriptions = flags.filters.size();
  return flags.of_arguments.snapshot ? "--from and --snapshot exclude each other" : nullptr;
}

/// Runs `weir sub`. It confirms a checkpoint only after everything before it has been written to standard output.
class Sub {
 public:
  explicit Sub(const SubFlags& flags) : flags_(flags), client_(loop_, client_options()) {
    session_ = client_.session({
        .name = flags.session,
        .on_event = [this](const Delivery& delivery) { on_event(delivery); },
        .on_answer = [this](const ChangeAnswer& answer) { on_answer(answer); },
        .on_status = [this](const ConnectionStatus& status) { on_status(status); },
        .on_ended = [this](const Ending& ending) { on_ended(ending); },
        .mode = flags.mode(),
        .accept_gap = flags.accept_gap,
        .on_waiting = [this](std::string_view waiting_for) { on_waiting(waiting_for); },
        .on_snapshot = [this](const Delivery& row) { print_state(row, "snapshot ", jsonl::write_snapshot_line); },
        .on_snapshot_end = [this](SubscriptionId id, const Error& incomplete) { on_snapshot_end(id, incomplete); },
        .on_left = [this](const Delivery& left) { on_left(left); },
        .wants_times = true,
        .conflate = flags.conflate,
        .from = flags.from,
        .on_caught_up = flags.caught_up ? std::function<void()>([this] { on_caught_up(); }) : nullptr,
        .gap_filters = flags.accept_gap ? static_cast<std::uint32_t>(flags.filters.size() + flags.gap_lines) : 0,
    });
    if (flags.list) session_.subscriptions([this](const Result<HeldFilters>& held) { on_listed(held); });
  }

  int run() {
    terminal_.catch_signals();
    SubscriptionId id = 0;
    // Someone who runs the same command again means "this is my filter", whatever the session had under that id.
    const ChangeOp op = flags_.json || temporary() ? ChangeOp::subscribe : ChangeOp::ensure;
    for (const std::string& filter : flags_.filters) {
      ++id;
      while (session_.try_change(op, id, filter, kArgument, flags_.of_arguments) == Queued::full)
        loop_.poll(std::chrono::seconds(1));
    }
    while (true) {
      loop_.poll(Timeout::zero());
      if (!terminal_.flush()) {
        status_ = 1;
        discard();
        finished_ |= !temporary();
      }
      if (terminal_.interrupted()) leave();
      const Instant now = std::chrono::steady_clock::now();
      // A session closes only once all that the broker has queued is printed, which may take long.
      if (std::exchange(has_progressed_, false) && leave_by_ != kNever) leave_by_ = now + kCloseTimeout;
      if (!finished_ && now >= leave_by_) give_up_closing();
      if (finished_) return terminal_.flush() ? status_ : fail_to_write();
      feed();
      if (finished_) continue;
      terminal_.wait(loop_, flags_.from_stdin && session_.ready(), leave_by_ - now);
    }
  }

 private:
  ClientOptions client_options() {
    ClientOptions options = flags_.options();
    // A confirmed event never comes again, so it must have left this process first.
    options.on_checkpoint = [this](Checkpoint checkpoint) {
      if (!discarding_ && terminal_.flush()) client_.confirm(checkpoint);
    };
    return options;
  }

  /// A reader such as `head` leaves on purpose, and that needs no message.
  int fail_to_write() const {
    if (terminal_.output_errno() == EPIPE) return 1;
    return fail(
        {Code::io_error, "cannot write the output: " + std::generic_category().message(terminal_.output_errno())});
  }

  bool temporary() const { return flags_.session.empty(); }

  void feed() {
    while (session_.ready()) {
      const auto line = terminal_.next_line();
      if (!line && terminal_.input_error().code != Code::ok) leave();
      if (!line && terminal_.input_finished() && lines_read_ < flags_.gap_lines && !finished_)
        on_ended({{Code::invalid_request, fmt::format("the input ended after {} of the {} lines of --gap-lines",
                                                      lines_read_, flags_.gap_lines)}});
      if (!line) return;
      ++lines_read_;
      jsonl::ChangeLine change = jsonl::read_change(line->text);
      if (line->too_long) change.error = {Code::filter_too_large, "the line is too long"};
      if (change.error.code == Code::ok) {
        static_cast<void>(session_.try_change(*change.op, *change.id, change.filter, kLine, change.options));
      } else {
        session_.refuse(change.error, kMalformedLine);
        malformed_.push_back(std::move(change));
      }
    }
  }

  void leave() {
    if (leave_by_ != kNever) return;
    leave_by_ = std::chrono::steady_clock::now() + kCloseTimeout;
    if (temporary())
      session_.erase(Timeout::zero());
    else
      session_.close(Timeout::zero());
  }

  /// That is a failure if the next run may repeat events, or if the outcome of a change is unknown. The session can
  /// still go on without a gap, so there is no `fatal` line.
  void give_up_closing() {
    on_ended({{Code::closed, {}}});
    if (temporary() || (printed_ == 0 && session_.unanswered() == 0)) return;
    status_ = fail({Code::unavailable, "the session could not be closed, so the next run may print some events again"});
  }

  /// Called when an event cannot be printed. The next process begins with that one.
  void discard() {
    if (std::exchange(discarding_, true)) return;
    if (terminal_.flush()) client_.confirm(last_printed_);
    if (!temporary() && session_.unanswered() > 0)
      status_ = fail({Code::unavailable, "a change may not have been made, since events before it were not printed"});
    has_progressed_ = true;
    session_.stop(Timeout::zero());
    leave();
  }

  bool has_reached_count() const { return flags_.count && printed_ == flags_.count; }

  void on_event(const Delivery& delivery) {
    if (discarding_ || has_reached_count()) return discard();
    if (flags_.json)
      jsonl::write_line(terminal_.output(), delivery);
    else if (flags_.format.empty())
      write_for_people(terminal_.output(), delivery);
    else if (!write_as_input(delivery.event))
      return;
    has_progressed_ = true;
    if (++printed_ != flags_.count) return;
    last_printed_ = client_.checkpoint();
    leave();
  }

  /// In a form that `weir pub` reads. Returns false if the event does not fit the table, which ends the command.
  bool write_as_input(const EventView& event) {
    if (flags_.format == "events") {
      jsonl::write_attributes(terminal_.output(), event);
      terminal_.output() += '\n';
    } else if (const Error error = table_.write(terminal_.output(), event); error.code != Code::ok) {
      status_ = fail(error);
      discard();
      return false;
    } else if (flags_.columns.empty()) {
      last_printed_ = client_.checkpoint();
    }
    return true;
  }

  void print_state(const Delivery& state, std::string_view label, void (*write_json)(std::string&, const Delivery&)) {
    if (discarding_) return;
    has_progressed_ = true;
    if (has_reached_count()) last_printed_ = client_.checkpoint();
    if (flags_.json) return write_json(terminal_.output(), state);
    if (flags_.format.empty()) return write_for_people(terminal_.output(), state, label);
    write_as_input(state.event);
  }

  /// A resumed session may have subscriptions that ask for leaves, and --format prints only events.
  void on_left(const Delivery& left) {
    if (flags_.format.empty()) return print_state(left, "left ", jsonl::write_left_line);
    std::string line;
    write_for_people(line, left, "left ");
    print_aside("{}", Lines{line});
  }

  void on_snapshot_end(SubscriptionId id, const Error& incomplete) {
    if (discarding_) return;
    if (flags_.json) return jsonl::write_snapshot_end_line(terminal_.output(), id, incomplete);
    terminal_.flush();
    print_note(incomplete.code == Code::ok ? fmt::format("snapshot {} is complete", id)
                                           : fmt::format("snapshot {} may be incomplete: {}", id, incomplete.message));
  }

  void on_answer(const ChangeAnswer& answer) {
    jsonl::ChangeLine change{answer.op, answer.id, {}, {answer.code, std::string(answer.message)}};
    if (answer.tag == kMalformedLine) {
      change = std::move(malformed_.front());
      malformed_.pop_front();
    }
    if (discarding_) return;
    has_progressed_ = true;
    if (flags_.json) return jsonl::write_line(terminal_.output(), change);

    if (answer.tag == kArgument) change.op = ChangeOp::subscribe;
    tell_people(change);
    if (answer.tag == kArgument && answer.code != Code::ok) {
      status_ = 1;
      leave();
    }
  }

  void tell_people(const jsonl::ChangeLine& change) {
    terminal_.flush();
    const std::string what =
        change.op && change.id ? fmt::format("{} {}", jsonl::name_of(*change.op), *change.id) : "change";
    if (change.error.code == Code::ok) return print_note(what + " is in force");
    print_aside("weir: {} was refused: {}: {}\n", what, name_of(change.error.code), Message{change.error.message});
  }

  void on_status(const ConnectionStatus& status) {
    if (flags_.json) return jsonl::write_line(terminal_.output(), status, /*is_of_a_session=*/true);
    print_note(status, was_lost_);
    if (status.connected && !temporary() && !std::exchange(has_opened_, true))
      print_note(fmt::format("session {} is {}", flags_.session, status.resumed ? "resumed" : "new"));
  }

  void on_caught_up() {
    if (discarding_) return;
    if (flags_.json) return jsonl::write_caught_up_line(terminal_.output());
    terminal_.flush();
    print_note("caught up");
  }

  /// It fails only if the session ends, which is reported anyway.
  void on_listed(const Result<HeldFilters>& held) {
    if (!held) return;
    if (flags_.json) return jsonl::write_subscriptions_line(terminal_.output(), *held);
    if (held->empty()) print_note("the session had no subscriptions");
    for (const auto& [id, filter] : *held) print_note(fmt::format("the session had subscription {}: {}", id, filter));
  }

  void on_waiting(std::string_view waiting_for) {
    if (flags_.json) return jsonl::write_waiting_line(terminal_.output(), waiting_for);
    print_note(fmt::format("waiting for {}", waiting_for));
  }

  void on_ended(Ending ending) {
    finished_ = true;
    if (ending.error.code == Code::closed && terminal_.input_error().code != Code::ok)
      ending.error = terminal_.input_error();
    if (ending.error.code == Code::closed) return;
    status_ = 1;
    if (flags_.json) return jsonl::write_line(terminal_.output(), ending);
    terminal_.flush();
    fail(ending.error);
  }

  const SubFlags& flags_;
  Terminal terminal_;
  csv::EventWriter table_{flags_.columns};
  Loop loop_;
  Client client_;
  Session session_;
  std::deque<jsonl::ChangeLine> malformed_;  ///< Malformed lines that wait for their answers, in order.
  std::uint64_t printed_ = 0, lines_read_ = 0;
  Checkpoint last_printed_{};  ///< It is kept only if the next event may not be printed.
  Instant leave_by_ = kNever;
  bool was_lost_ = false, discarding_ = false, finished_ = false, has_progressed_ = false;
  bool has_opened_ = false;
  int status_ = 0;
};

const Registration sub("sub", "Subscribe, and print the events that match", [](Command& command) {
  auto& flags = command.state<SubFlags>();
  flags.declare(command);
  command
      .option("--session", flags.session, "A durable session to make or resume (default: one that is deleted at exit)")
      .value_name("NAME");
  command.flag("--create", flags.create, "Fail if the session exists already");
  command.flag("--resume", flags.resume, "Fail unless the session exists already");
  command.flag("--accept-gap", flags.accept_gap,
               "Let a session that was told data_lost go on. Any FILTERs replace all its filters from the gap");
  command
      .option("--gap-lines", flags.gap_lines, "With --accept-gap and --stdin, so many first lines count as FILTERs do")
      .value_name("N");
  command.flag("--list", flags.list, "Tell of the subscriptions that the session has when it is opened");
  command.flag("--caught-up", flags.caught_up, "Tell when the missed or replayed events have all been printed");
  command.flag("--snapshot", flags.of_arguments.snapshot, "Begin with the last values that each FILTER accepts");
  command.flag("--leaves", flags.of_arguments.leaves, "Tell of each key whose value leaves a FILTER, or is deleted");
  command
      .option("--conflate", flags.conflate_text, "Print only the latest event of each key in this time, such as 200ms")
      .value_name("TIME");
  command.option("--from", flags.from_text, "Have a new session replay what has been kept since this time or event")
      .value_name("TIME_OR_ID");
  command.flag("--stdin", flags.from_stdin, "Read changes from standard input, one JSON object to a line");
  command.option("-c,--count", flags.count, "Exit after this many events; the session's next run goes on from there");
  command.option("--format", flags.format, "Print only the events, as weir pub or weir pub --csv reads them")
      .one_of({"events", "csv"});
  command.option("--columns", flags.columns_text, "The attributes for --format csv (default: those of the first event)")
      .value_name("NAME,...");
  command.option("FILTER", flags.filters, "Filters to subscribe, as ids 1, 2, ...");
  command.examples(R"x(weir sub "room = 'lab' AND celsius > 30"
weir sub --session alarms "celsius NOT BETWEEN 5 AND 30" "door IN ('open', 'forced')"
weir sub --snapshot --leaves --conflate 200ms "price > 100"
weir sub --from 2027-01-08T09:30:00Z "symbol = 'AAB'"
weir sub --format events "'halt' IN tags" > halts.jsonl
weir sub --session alarms    # resumes it, with all that it missed
echo '{"op": "subscribe", "id": 7, "filter": "celsius > 40"}' | weir sub --session alarms --stdin --json)x");
  command.run([&] {
    if (flags.filters.empty() && flags.session.empty() && !flags.from_stdin) {
      return fail({Code::invalid_request, "give a FILTER, --stdin or a --session to resume; see weir sub --help"});
    }
    if (flags.create && flags.resume) return fail({Code::invalid_request, "--create and --resume exclude each other"});
    if (flags.gap_lines > UINT32_MAX - flags.filters.size())
      return fail({Code::invalid_request, "--gap-lines is too large"});
    if (flags.gap_lines > 0 && !(flags.accept_gap && flags.from_stdin))
      return fail({Code::invalid_request, "--gap-lines needs --accept-gap and --stdin"});
    const auto columns = csv::read_column_names(flags.columns_text);
    if (!columns) return fail(columns.error());
    flags.columns = *columns;
    if (!columns->empty() && flags.format != "csv")
      return fail({Code::invalid_request, "--columns needs --format csv"});
    if (flags.json && !flags.format.empty())
      return fail({Code::invalid_request, "--json and --format exclude each other"});
    if (const char* wrong = read_times(flags)) return fail({Code::invalid_request, wrong});
    if (flags.filters.empty() && (flags.from || flags.of_arguments.snapshot || flags.of_arguments.leaves))
      return fail(
          {Code::invalid_request, "--snapshot, --leaves and --from apply to FILTER arguments, and there are none"});
    return Sub(flags).run();
  });
});

}  // namespace
}  // namespace weir::cli
