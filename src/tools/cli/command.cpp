#include "tools/cli/command.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <map>
#include <span>
#include <sstream>
#include <system_error>

namespace weir::cli {
namespace {

struct Registered {
  const char* summary;
  void (*declare)(Command&);
};

std::map<std::string, Registered>& registry() {
  static std::map<std::string, Registered> commands;
  return commands;
}

/// Output that cannot be written is a failure like any other: it may be the only copy of a credential.
int run_to_the_end(const std::function<int()>& action) {
  try {
    const int status = action();
    return std::fflush(stdout) == 0 && !std::ferror(stdout) ? status
                                                            : fail({Code::io_error, "cannot write the output"});
  } catch (const std::system_error& error) {  // fmt::print() throws this when a write fails.
    return fail({Code::io_error, error.what()});
  }
}

std::string without_leading_zeros(std::string number) {
  const std::size_t first = number.find_first_not_of(" \t+-");
  while (first != number.npos && number[first] == '0' && number[first + 1] >= '0' && number[first + 1] <= '9')
    number.erase(first, 1);
  return number;
}

/// CLI11 takes the argument after `--name=` for its value. And `[]` holds no event, name or filter.
void refuse_vanishing_arguments(std::span<char*> arguments) {
  for (const std::string argument : arguments) {
    const bool lacks_value = argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    const bool is_empty_list =
        argument.starts_with('[') && argument.ends_with(']') && argument.find_first_not_of("[], ") == argument.npos;
    if (lacks_value || is_empty_list) throw CLI::ValidationError(argument, "must not be empty");
  }
}

/// CLI11 would unpack the positional argument `[a,b]` into `a` and `b`, though a name or a line of JSON may be spelled
/// so. A byte that no argument can hold hides the closing bracket from it, and each option takes that byte off again.
constexpr char kShield = '\0';

/// Returns the last argument first, as CLI11 wants them.
std::vector<std::string> with_shields(std::span<char*> arguments) {
  std::vector<std::string> shielded(arguments.rbegin(), arguments.rend());
  for (std::string& argument : shielded)
    if (argument.starts_with('[') && argument.ends_with(']')) argument += kShield;
  return shielded;
}

std::string without_shield(std::string value) {
  if (value.ends_with(kShield)) value.pop_back();
  return value;
}

}  // namespace

struct Command::Program {
  std::vector<std::shared_ptr<void>> states;
  std::function<int()> chosen;
};

Option& Option::required() {
  option_.required();
  return *this;
}

Option& Option::not_empty() {
  option_.check([](const std::string& text) { return text.empty() ? "must not be empty" : std::string(); });
  return *this;
}

Option& Option::one_of(std::vector<std::string> choices) {
  option_.check(CLI::IsMember(choices));
  return *this;
}

Option& Option::comma_separated() {
  option_.delimiter(',');
  return *this;
}

Option& Option::value_name(const std::string& name) {
  option_.type_name(name);
  return *this;
}

Option& Option::environment(const std::string& variable) {
  option_.envname(variable);
  return *this;
}

Option& Option::range(double least, double most) {
  std::ostringstream complaint;
  complaint << "must be from " << least << " to " << most;
  option_.check([=, complaint = complaint.str()](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= least && value <= most ? std::string() : complaint;
  });
  return *this;
}

Option Command::add_option(const std::string& name, Target target, const std::string& help) {
  CLI::Option* option = std::visit([&](auto* value) { return app_.add_option(name, *value, help); }, target);
  option->transform(without_shield);
  // An empty value would pass for the default, or as a number for zero, which often means no limit.
  if (!option->get_positional()) Option(*option).not_empty();
  // CLI11 would read a number with a leading zero as octal.
  if (std::visit([](auto* value) { return std::is_arithmetic_v<std::remove_pointer_t<decltype(value)>>; }, target))
    option->transform(without_leading_zeros);
  // And it would wrap a negative one round to the largest.
  if (std::holds_alternative<std::uint64_t*>(target))
    option->check([](const std::string& text) { return text.find('-') == text.npos ? "" : "must not be negative"; });
  if (!std::holds_alternative<std::vector<std::string>*>(target)) {
    option->capture_default_str();
  } else if (!option->get_positional()) {
    option->allow_extra_args(false);  // Or it would swallow the positional arguments after it.
  }
  return Option(*option);
}

Option Command::flag(const std::string& name, bool& value, const std::string& help) {
  return Option(*app_.add_flag(name, value, help));
}

void Command::examples(const std::string& lines) {
  std::string footer = "Examples:";
  std::istringstream in(lines);
  for (std::string line; std::getline(in, line);) footer += "\n  " + line;
  app_.footer(footer);
}

Command Command::subcommand(const std::string& name, const std::string& summary) {
  app_.require_subcommand(1);
  CLI::App* child = app_.add_subcommand(name, summary);
  child->require_subcommand(0, 1)->footer("");
  return Command(*child, program_);
}

void Command::run(std::function<int()> action) {
  app_.require_subcommand(0, 1);
  app_.callback([&program = program_, action = std::move(action)] {
    if (!program.chosen) program.chosen = action;  // A subcommand's callback comes before its parent's.
  });
}

void Command::keep(std::shared_ptr<void> state) { program_.states.push_back(std::move(state)); }

Registration::Registration(const char* name, const char* summary, void (*declare)(Command&)) {
  registry()[name] = {summary, declare};
}

int fail(const Error& error) {
  print_aside("weir: {}: {}\n", name_of(error.code), Message{error.message});
  return 1;
}

int run_program(int argc, char** argv) {
  Command::Program program;
  CLI::App app("Weir, a content-based publish/subscribe broker network", "weir");
  app.set_version_flag("--version", "weir " WEIR_VERSION);
  app.failure_message([](const CLI::App* failed, const CLI::Error& error) {
    return CLI::FailureMessage::simple(failed, CLI::Error(error.get_name(), printable(error.what())));
  });
  Command root(app, program);
  for (const auto& [name, registered] : registry()) {
    Command command = root.subcommand(name, registered.summary);
    registered.declare(command);
  }
  constexpr int kUsageStatus = 2;
  if (argc == 1) {
    std::fputs(app.help().c_str(), stderr);
    return kUsageStatus;
  }
  try {
    const std::span arguments = std::span(argv, argc).subspan(1);
    refuse_vanishing_arguments(arguments);
    app.parse(with_shields(arguments));
  } catch (const CLI::ParseError& error) {
    // The parser would say that a subcommand is required, when the user has given a wrong one.
    const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
    if (dynamic_cast<const CLI::RequiredError*>(&error) && !unknown.empty()) {
      app.exit(CLI::ExtrasError("Unknown subcommand or option: " + unknown.front(), CLI::ExitCodes::ExtrasError));
      return kUsageStatus;
    }
    return app.exit(error) == 0 ? 0 : kUsageStatus;
  }
  return program.chosen ? run_to_the_end(program.chosen) : kUsageStatus;
}

}  // namespace weir::cli
