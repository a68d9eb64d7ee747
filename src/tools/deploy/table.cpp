#include "tools/deploy/table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "runtime/os/files.h"

namespace weir::deploy {

struct Table::Document {
  std::string name;
  toml::table root;
  const toml::table empty;
  std::optional<Error> error;

  void fail(const toml::source_region& region, std::string_view complaint) {
    const std::string line = region.begin.line ? fmt::format(":{}", region.begin.line) : "";
    if (!error) error = Error{Code::invalid_config, fmt::format("{}{}: {}", name, line, complaint)};
  }
};

struct Table::Node : toml::node_view<const toml::node> {
  explicit Node(const toml::node* node) : node_view(node) {}
};

Table::Table(std::shared_ptr<Document> document, Node node)
    : document_(std::move(document)),
      node_(std::make_shared<Node>(node.is_table() ? node.node() : &document_->empty)) {}

Table Table::load(const std::filesystem::path& file) {
  const auto text = os::read_text_file(file);
  Table table = parse(text ? *text : "", file);
  if (!text) table.document_->error = Error{Code::invalid_config, text.error().message};
  return table;
}

Table Table::parse(std::string_view text, const std::string& source_name) {
  const auto document = std::make_shared<Document>();
  document->name = source_name;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    document->fail(error.source(), error.description());
  }
  return Table(document, Node(&document->root));
}

Table::Node Table::find(const std::string& key) {
  asked_.insert(key);
  return Node((*node_)[key].node());
}

bool Table::has(const std::string& key) const { return bool((*node_)[key]); }
bool Table::has_text(const std::string& key) const { return (*node_)[key].is_string(); }
const std::optional<Error>& Table::error() const { return document_->error; }

void Table::require(const std::string& key) {
  if (!has(key)) complain(key, "is missing");
}

void Table::complain(const std::string& key, const std::string& complaint) {
  const toml::node* at_fault = has(key) ? (*node_)[key].node() : node_->node();
  document_->fail(at_fault == &document_->root ? toml::source_region() : at_fault->source(),
                  fmt::format("'{}' {}", key, complaint));
}

void Table::refuse_unknown_keys() {
  for (const auto& [key, value] : *node_->as_table()) {
    if (asked_.contains(std::string(key))) continue;
    complain(std::string(key), fmt::format("is not a key here; these are: {}", fmt::join(asked_, ", ")));
  }
}

std::string Table::text(const std::string& key, std::string otherwise) {
  const Node node = find(key);
  if (node.is_string() && !node.as_string()->get().empty()) return node.as_string()->get();
  if (node) complain(key, "must be some text in quotes");
  return otherwise;
}

std::int64_t Table::integer(const std::string& key, std::int64_t least, std::int64_t most, std::int64_t otherwise) {
  const Node node = find(key);
  const auto value = node.value_exact<std::int64_t>();
  if (value && *value >= least && *value <= most) return *value;
  if (node) complain(key, fmt::format("must be a whole number from {} to {}", least, most));
  return otherwise;
}

bool Table::boolean(const std::string& key) {
  const Node node = find(key);
  if (node && !node.is_boolean()) complain(key, "must be true or false");
  return node.value_or(false);
}

std::vector<std::string> Table::texts(const std::string& key) {
  const Node node = find(key);
  std::vector<std::string> texts;
  if (node.is_array() && node.is_homogeneous<std::string>()) {
    for (const toml::node& element : *node.as_array()) texts.push_back(element.as_string()->get());
  } else if (node) {
    complain(key, R"(must be a list of one or more texts, such as ["a", "b"])");
  }
  return texts;
}

Table Table::table(const std::string& key) {
  const Node node = find(key);
  if (node && !node.is_table()) complain(key, "must be a table");
  return Table(document_, node);
}

std::vector<Table> Table::tables(const std::string& key) {
  const Node node = find(key);
  std::vector<Table> tables;
  if (node.is_array_of_tables()) {
    for (const toml::node& element : *node.as_array()) tables.push_back(Table(document_, Node(&element)));
  } else if (node) {
    complain(key, "must be a list of one or more tables");
  }
  return tables;
}

std::map<std::string, std::string> Table::scalars() {
  std::map<std::string, std::string> scalars;
  for (const auto& [name, node] : *node_->as_table()) {
    const std::string key(name);
    if (node.is_string()) {
      scalars[key] = node.as_string()->get();
    } else if (node.is_integer()) {
      scalars[key] = std::to_string(node.as_integer()->get());
    } else if (node.is_floating_point()) {
      scalars[key] = fmt::format("{}", node.as_floating_point()->get());
    } else if (node.is_boolean()) {
      scalars[key] = node.as_boolean()->get() ? "true" : "false";
    } else {
      complain(key, "must be a text, a number, true or false");
    }
  }
  return scalars;
}

std::string quote(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(std::string(text)), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string quote_all(const std::vector<std::string>& texts) {
  std::vector<std::string> quoted;
  for (const std::string& text : texts) quoted.push_back(quote(text));
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

}  // namespace weir::deploy
