#include <fmt/format.h>

#include "admin/jsonl/write.h"
#include "base/text.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/terminal.h"

namespace weir::cli {
namespace {

struct PubFlags : ClientFlags {
  std::string name, advertisement;
  std::vector<std::string> events;
};

/// Runs `weir pub`. Every line that is not blank gets one answer, in order, so a malformed line is refused through the
/// publisher too.
class Pub {
 public:
  explicit Pub(const PubFlags& flags) : flags_(flags), client_(loop_, flags.options()) {
    publisher_ = client_.publisher({
        .name = flags.name,
        .advertisement = flags.advertisement,
        .on_answer = [this](const PublishAnswer& answer) { on_answer(answer); },
        .on_status = [this](const ConnectionStatus& status) { print_note(status, was_lost_); },
        .on_ended = [this](const Ending& ending) { on_ended(ending); },
    });
  }

  int run() {
    while (true) {
      feed();
      loop_.poll(Timeout::zero());
      if (!terminal_.flush()) return fail({Code::io_error, "cannot write the answers"});
      if (ended_) return all_saved_ ? 0 : 1;
      feed();  // Answers may have made room.
      terminal_.wait(loop_, flags_.events.empty() && publisher_.ready());
    }
  }

 private:
  std::optional<Terminal::Line> next_line() {
    if (lines_ < flags_.events.size()) return Terminal::Line{plain_line(flags_.events[lines_])};
    return terminal_.next_line();
  }

  void feed() {
    while (publisher_.ready()) {
      const auto line = next_line();
      if (!line) {
        if (!flags_.events.empty() || terminal_.input_finished()) publisher_.close(Timeout::zero());
        return;
      }
      const auto event =
          line->too_long ? Error{Code::event_too_large, "the line is too long"} : reader_.read(line->text);
      lines_ = std::max<std::uint64_t>(lines_ + 1, terminal_.line_number());
      if (event)
        publisher_.publish(*event, lines_);
      else
        publisher_.refuse(event.error(), lines_);
    }
  }

  void on_answer(const PublishAnswer& answer) {
    all_saved_ &= answer.code == Code::ok;
    if (flags_.json) return jsonl::write_line(terminal_.output(), answer.publisher, answer);
    terminal_.output() += answer.code == Code::ok ? fmt::format("saved {}:{}\n", answer.publisher, answer.number)
                                                  : fmt::format("refused line {}: {}: {}\n", answer.tag,
                                                                name_of(answer.code), answer.message);
  }

  void on_ended(Ending ending) {
    ended_ = true;
    if (ending.error.code == Code::closed && terminal_.input_error().code != Code::ok)
      ending.error = terminal_.input_error();
    if (ending.error.code == Code::closed) return;
    all_saved_ = false;
    if (flags_.json) return jsonl::write_line(terminal_.output(), ending);
    terminal_.flush();
    fail(ending.error);
    if (ending.unanswered)
      print_note(fmt::format("{} events got no answer, and may or may not be saved", ending.unanswered));
  }

  const PubFlags& flags_;
  Terminal terminal_;
  jsonl::EventReader reader_;
  Loop loop_;
  Client client_;
  Publisher publisher_;
  std::size_t lines_ = 0;
  bool was_lost_ = false, ended_ = false, all_saved_ = true;
};

const Registration pub("pub", "Publish events, one JSON object to a line", [](Command& command) {
  auto& flags = command.state<PubFlags>();
  flags.declare(command);
  command.option("-n,--name", flags.name, "The publisher's name, which its event IDs start with (default: made up)");
  command.option("--advertise", flags.advertisement, "A filter that every event satisfies; others are refused")
      .value_name("FILTER");
  command.option("EVENT", flags.events, "Events to publish instead of standard input");
  command.examples(R"x(weir pub '{"room": "lab", "celsius": 21.5, "$payload": "hello"}'
weir pub --server 10.0.0.1:7400,10.0.0.2:7400 --name sensors --json < readings.jsonl
tail -f lab.jsonl | weir pub --name lab --advertise "room = 'lab'")x");
  command.run([&] { return Pub(flags).run(); });
});

}  // namespace
}  // namespace weir::cli
