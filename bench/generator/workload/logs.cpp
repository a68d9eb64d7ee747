#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kWords = 50'000, kServices = 2'000, kPaths = 200'000, kHosts = 50'000, kMessages = 100'000;
constexpr std::string_view kLevels[] = {"DEBUG", "INFO", "WARN", "ERROR"};

std::string word(int number) {
  Random letters('w', number);
  std::string text(letters.between(5, 11), ' ');
  for (char& letter : text) letter = 'a' + letters.below(26);
  return text;
}

std::string message(int number) {
  Random words('m', number);
  std::string text;
  for (int left = words.between(4, 9); left > 0; --left) text += word(words.below(kWords)) + ' ';
  return text;
}

/// Ten paths share each folder, and ten folders each service.
std::string folder(int path) { return fmt::format("/api/{}/{}/", word(path % kServices), word(path % (kPaths / 10))); }
std::string rack(int host) { return fmt::format(".rack-{}.example.net", host / 10); }

struct LogVocabulary {
  std::vector<std::string> services = numbered(kServices, word), messages = numbered(kMessages, message);
  std::vector<std::string> paths = numbered(kPaths, [](int path) { return folder(path) + std::to_string(path); });
  std::vector<std::string> hosts = numbered(kHosts, [](int host) { return fmt::format("n{}{}", host, rack(host)); });
  Weighted busy{zipf_shares(kPaths, 0.8, 20)}, levels{30.0, 60.0, 8.0, 2.0};
};

std::uint32_t line(const LogVocabulary& vocabulary, Random& random, std::span<Datum> row) {
  const int path = vocabulary.busy(random);
  row[0] = Datum::of_text(vocabulary.services[path % kServices]);
  row[1] = Datum::of_text(vocabulary.paths[path]);
  row[2] = Datum::of_text(vocabulary.hosts[random.below(kHosts)]);
  row[3] = Datum::of_text(kLevels[vocabulary.levels(random)]);
  row[4] = sometimes(random, 0.7, Datum::of_text(vocabulary.messages[random.below(kMessages)]));
  row[5] = Datum::of_integer(random.chance(0.97) ? 200 : 100 * random.between(4, 10) / 2);
  row[6] = Datum::of_real(20 * random.exponential());
  return 16;
}

std::string search(const LogVocabulary& vocabulary, Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(100), path = identity.below(kPaths), host = identity.below(kHosts);
  const int slow = identity.between(40, 100) + tuning.below(10);
  if (kind < 35) return fmt::format("path LIKE '{}%' AND millis > {}", folder(path), slow);
  if (kind < 50) return fmt::format("host LIKE '%{}' AND level = 'ERROR'", rack(host));
  if (kind < 65) return fmt::format("message LIKE '%{}%' AND level IN ('WARN', 'ERROR')", word(identity.below(kWords)));
  if (kind < 80)
    return fmt::format("service = '{}' AND (status >= 500 OR millis > {})", vocabulary.services[path % kServices],
                       2 * slow);
  return fmt::format("(host = '{}' OR path = '{}') AND level NOT IN ('DEBUG', 'INFO')", vocabulary.hosts[host],
                     vocabulary.paths[path]);
}

}  // namespace

Shape logs() {
  const auto vocabulary = std::make_shared<const LogVocabulary>();
  return {{"service", "path", "host", "level", "message", "status", "millis"},
          [vocabulary](Random& random, Micros, std::span<Datum> row) { return line(*vocabulary, random, row); },
          [vocabulary](Random identity, Micros when, std::string& out) { out += search(*vocabulary, identity, when); }};
}

}  // namespace weir::bench
