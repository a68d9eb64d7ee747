#pragma once

// To add a subcommand, add one file to this folder:
//
//     const Registration greet("greet", "Says hello", [](Command& command) {
//       auto& who = command.state<std::string>();
//       command.option("--who", who, "Whom to greet").required();
//       command.examples("weir greet --who world");
//       command.run([&] {
//         print("Hello, {}\n", who);
//         return 0;
//       });
//     });
//
// CLI11 does the parsing. It takes ten seconds to compile, so only command.cpp includes it.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "tools/cli/print.h"
#include "weir/error.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace weir::cli {

/// Refines an option that has just been declared.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(option) {}

  Option& required();
  /// For a positional argument whose absence has a meaning. An empty one is likelier to be a script's unset variable.
  /// Every option with dashes has this check already.
  Option& not_empty();
  Option& one_of(std::vector<std::string> choices);
  Option& range(double least, double most);
  /// For a list: also splits each value at commas.
  Option& comma_separated();
  /// What --help calls the value, such as "HOST:PORT".
  Option& value_name(const std::string& name);
  /// Read when the option is not given.
  Option& environment(const std::string& variable);

 private:
  CLI::Option& option_;
};

/// One subcommand, while its options are being declared.
class Command {
 public:
  using Target = std::variant<std::string*, int*, std::uint16_t*, std::uint32_t*, std::int64_t*, std::uint64_t*,
                              double*, std::vector<std::string>*>;
  struct Program;

  Command(CLI::App& app, Program& program) : app_(app), program_(program) {}

  /// A new T that lives until the program ends, for options to be parsed into.
  template <class T>
  T& state() {
    auto made = std::make_shared<T>();
    keep(made);
    return *made;
  }

  /// A name without dashes is positional. The value's present contents are the default.
  template <class T>
  Option option(const std::string& name, T& value, const std::string& help) {
    return add_option(name, &value, help);
  }
  Option flag(const std::string& name, bool& value, const std::string& help);

  /// Sets the examples at the end of --help, one on each line.
  void examples(const std::string& lines);

  /// Makes this command a group, such as "session" in `weir session delete`.
  Command subcommand(const std::string& name, const std::string& summary);

  /// What to do once the arguments are parsed. It returns the exit status.
  /// Called after subcommand(), it is what a group does when none of its subcommands is named.
  void run(std::function<int()> action);

 private:
  Option add_option(const std::string& name, Target target, const std::string& help);
  void keep(std::shared_ptr<void> state);

  CLI::App& app_;
  Program& program_;
};

/// Adds a subcommand to `weir`. Define one at namespace scope.
struct Registration {
  Registration(const char* name, const char* summary, void (*declare)(Command&));
};

/// Prints "weir: CODE: MESSAGE" to stderr, and returns the exit status 1.
int fail(const Error& error);

/// Parses the command line and runs the subcommand that it names.
int run_program(int argc, char** argv);

}  // namespace weir::cli
