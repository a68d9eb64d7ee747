#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "weir/error.h"

namespace weir::deploy {

/// A TOML table, read strictly. The first mistake anywhere in the file is remembered, with its line, and reading
/// goes on with harmless values, so that a reader needs to check only once, at its end.
class Table {
 public:
  static Table load(const std::filesystem::path& file);
  static Table parse(std::string_view text, const std::string& source_name);

  bool has(const std::string& key) const;
  bool has_text(const std::string& key) const;
  void require(const std::string& key);

  std::string text(const std::string& key, std::string otherwise = "");
  std::int64_t integer(const std::string& key, std::int64_t least, std::int64_t most, std::int64_t otherwise);
  /// Returns false if the key is missing.
  bool boolean(const std::string& key);
  std::vector<std::string> texts(const std::string& key);
  /// Returns an empty table if the key is missing.
  Table table(const std::string& key);
  std::vector<Table> tables(const std::string& key);
  /// Returns every key, with its string, number or boolean as text.
  std::map<std::string, std::string> scalars();

  /// Records a mistake in the value of `key`.
  void complain(const std::string& key, const std::string& complaint);
  /// Complains of any key that nothing has asked for.
  void refuse_unknown_keys();

  const std::optional<Error>& error() const;

 private:
  struct Document;
  struct Node;

  Table(std::shared_ptr<Document> document, Node node);
  Node find(const std::string& key);

  std::shared_ptr<Document> document_;
  std::shared_ptr<Node> node_;
  std::set<std::string> asked_;
};

/// Formats the text as a TOML string.
std::string quote(std::string_view text);
std::string quote_all(const std::vector<std::string>& texts);

}  // namespace weir::deploy
