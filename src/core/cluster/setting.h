#pragma once

// How a setting is declared and read. Each area declares its own in its settings.h, and nowhere else: the parser and
// the table in docs/settings.md follow from that.

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "core/cluster/planted_bugs.h"

namespace weir {

/// For a time limit that is not set. A setting with this default also takes the value "none".
inline constexpr Duration kNoTimeLimit = Duration::max();

namespace setting {

inline constexpr std::uint64_t kKiB = 1 << 10, kMiB = 1 << 20, kGiB = 1 << 30;
inline constexpr std::uint64_t kMaxDisk = 1024 * 1024 * kGiB;
/// The upper limit for memory settings. It is more than any machine has, and leaves room to multiply in 64 bits.
inline constexpr std::uint64_t kMaxMemory = 1024 * kGiB;

/// The manual leaves out the settings that only tests have reason to change.
enum class Audience { operators, tests };

struct Declaration {
  /// A time, a size in bytes, a count, a flag or a choice.
  using Value = std::variant<Duration, std::uint64_t, std::uint32_t, bool, std::string>;

  std::string_view name, help;
  Value default_value;
  Value least, most;                      ///< For a time, a size or a count.
  std::vector<std::string_view> choices;  ///< For a choice.
  Audience audience = Audience::operators;
};

/// Every setting of the program. The list is complete once main() has begun.
inline std::vector<Declaration>& declarations() {
  static std::vector<Declaration> all;
  return all;
}

/// Declares a setting, and then names it in a Settings. It must be defined at namespace scope.
template <class Value>
class Key {
 public:
  std::size_t index() const { return index_; }

 protected:
  explicit Key(Declaration declaration) : index_(declarations().size()) {
    declarations().push_back(std::move(declaration));
  }

 private:
  std::size_t index_;
};

/// It requires both ends of the range, so that no setting is left unbounded. A default outside the range stands for a
/// value that the broker works out.
template <class Value>
struct Ranged : Key<Value> {
  Ranged(std::string_view name, Value default_value, std::pair<Value, Value> range, std::string_view help,
         Audience audience = Audience::operators)
      : Key<Value>({name, help, default_value, range.first, range.second, {}, audience}) {}
};
using Time = Ranged<Duration>;
using Size = Ranged<std::uint64_t>;
using Count = Ranged<std::uint32_t>;

struct Flag : Key<bool> {
  Flag(std::string_view name, bool default_value, std::string_view help)
      : Key({.name = name, .help = help, .default_value = default_value}) {}
};

/// The first choice is the default.
struct Choice : Key<std::string> {
  Choice(std::string_view name, const std::vector<std::string_view>& choices, std::string_view help)
      : Key({.name = name, .help = help, .default_value = std::string(choices.front()), .choices = choices}) {}
};

}  // namespace setting

/// A value for each setting: what an operator may tune, and the simulator shrinks. Only the two limits on sessions can
/// cost an event. None may be made before main() has begun.
class Settings {
 public:
  Settings() {
    for (const setting::Declaration& declared : setting::declarations()) values_.push_back(declared.default_value);
  }

  template <class Value>
  Value& operator[](const setting::Key<Value>& key) {
    return std::get<Value>(values_.at(key.index()));
  }
  template <class Value>
  const Value& operator[](const setting::Key<Value>& key) const {
    return std::get<Value>(values_.at(key.index()));
  }
  template <class Value>
  Settings with(const setting::Key<Value>& key, std::type_identity_t<Value> value) const {
    Settings changed = *this;
    changed[key] = std::move(value);
    return changed;
  }
  /// The value of the setting with that index in setting::declarations().
  setting::Declaration::Value& at(std::size_t index) { return values_.at(index); }

  PlantedBugs planted;

 private:
  std::vector<setting::Declaration::Value> values_;
};

}  // namespace weir
