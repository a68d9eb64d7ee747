#include "jsonl/read.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/parse.hpp>

#include "base/text.h"
#include "matching/filter/json_text.h"
#include "weir/array.h"

namespace weir::jsonl {
namespace {

namespace json = boost::json;

/// Replaces hexadecimal digits with the bytes that they spell. Returns false if the text is anything else.
bool decode_hex(std::string& text) {
  if (text.size() % 2 != 0 || text.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) return false;
  text = boost::algorithm::unhex(text);
  return true;
}

/// The handler for Boost.JSON's parser, which builds an event from one object. Numbers are converted here from
/// their text, because Boost.JSON 1.81 can get the last digit wrong.
class EventBuilder {
 public:
  static constexpr std::size_t max_object_size = -1, max_array_size = -1, max_key_size = -1, max_string_size = -1;
  using Text = json::string_view;
  using Status = json::error_code;

  Event event;
  std::string complaint;
  bool takes_second_values = false;

  void reset() {
    event.clear();
    complaint.clear();
    last_key_.clear();
    key_.clear();
    prefix_lengths_.clear();
    text_.clear();
    array_.clear();
    array_depth_ = 0;
    inside_ = false;
    has_payload_ = false;
    is_in_payload_ = false;
  }

  bool on_object_begin(Status& status) {
    if (array_depth_ > 0) {
      array_.begin_object();
      return true;
    }
    if (is_in_payload_) return reject(status, kNotAPayload);
    is_in_payload_ = key_ == kPayloadKey;
    if (inside_) key_ += '.';
    prefix_lengths_.push_back(key_.size());
    inside_ = true;
    return true;
  }
  bool on_array_begin(Status& status) {
    if (!inside_) return reject(status, "");
    if (array_depth_++ == 0) {
      array_.clear();
      if (key_ == kPayloadKey || is_in_payload_ || is_hex_) return reject(status, "is not a string");
    }
    array_.begin_array();
    return true;
  }
  bool on_array_end(std::size_t, Status&) {
    array_.end_array();
    if (--array_depth_ > 0) return true;
    event.set_array(key_, array_.json());
    last_key_.clear();
    end_member();
    return true;
  }
  bool on_null(Status& status) {
    if (!inside_) return reject(status, "");
    if (array_depth_ > 0)
      array_.null();
    else
      end_member();
    return true;
  }
  bool on_bool(bool value, Status& status) { return set(value, status); }

  bool on_key_part(Text part, std::size_t, Status&) {
    (array_depth_ > 0 ? text_ : key_).append(part);
    return true;
  }
  bool on_key(Text part, std::size_t, Status& status) {
    if (array_depth_ > 0) {
      array_.key(text_.append(part));
      text_.clear();
      return true;
    }
    key_.append(part);
    is_hex_ = prefix_lengths_.size() > 1 && member_name() == (is_in_payload_ ? "hex" : kHexKey);
    if (!member_name().starts_with(kHexNamePrefix)) return true;
    std::string name(member_name().substr(kHexNamePrefix.size()));
    if (!decode_hex(name)) return reject(status, R"(has a name that is not as in "$hex:08ff")");
    end_member();
    key_ += name;
    return true;
  }
  bool on_string_part(Text part, std::size_t, Status&) {
    text_.append(part);
    return true;
  }
  bool on_string(Text part, std::size_t, Status& status) {
    text_.append(part);
    return set(std::string_view(text_), status);
  }

  bool on_number_part(Text part, Status&) {
    text_.append(part);
    return true;
  }
  bool on_int64(std::int64_t, Text part, Status& status) { return on_number(part, status); }
  bool on_uint64(std::uint64_t, Text part, Status& status) { return on_number(part, status); }
  bool on_double(double, Text part, Status& status) { return on_number(part, status); }

  bool on_document_begin(Status&) { return true; }
  bool on_document_end(Status&) { return true; }
  bool on_object_end(std::size_t, Status& status) {
    if (array_depth_ > 0) {
      array_.end_object();
      return true;
    }
    if (std::exchange(is_in_payload_, false) && !has_payload_) return reject(status, kNotAPayload);
    prefix_lengths_.pop_back();
    if (!prefix_lengths_.empty()) end_member();
    return true;
  }
  bool on_comment_part(Text, Status&) { return true; }
  bool on_comment(Text, Status&) { return true; }

 private:
  static constexpr const char* kNotAPayload = R"(is not as in {"$payload": {"hex": "08ff"}})";

  bool on_number(Text part, Status& status) {
    Value number;
    const char* const problem = read_json_number(text_.append(part), number);
    return problem ? reject(status, problem) : set(number, status);
  }

  bool set(Value value, Status& status) {
    if (!inside_) return reject(status, "");
    if (array_depth_ > 0) {
      array_.value(value);
      text_.clear();
      return true;
    }
    if (is_hex_ && !is_in_payload_) {
      key_.resize(prefix_lengths_.back() - 1);
      if (type_of(value) != Type::string || !decode_hex(text_))
        return reject(status, R"(is not as in {"$hex": "08ff"})");
      value = std::string_view(text_);
    }
    if (key_ == kPayloadKey || is_in_payload_) {
      if (type_of(value) != Type::string) return reject(status, "is not a string");
      if (has_payload_) return reject(status, "is given twice");
      if (is_in_payload_ && !(is_hex_ && decode_hex(text_))) return reject(status, kNotAPayload);
      has_payload_ = true;
      event.set_payload(text_);
    } else if (takes_second_values && key_ == last_key_) {
      event.set_second_value(key_, value);
    } else {
      event.set(key_, value);
    }
    if (takes_second_values) last_key_ = key_;
    if (is_hex_) key_ += '.';
    end_member();
    text_.clear();
    return true;
  }

  std::string_view member_name() const { return std::string_view(key_).substr(prefix_lengths_.back()); }
  void end_member() { key_.resize(prefix_lengths_.back()); }

  bool reject(Status& status, const char* what) {
    complaint = inside_ ? (array_depth_ > 0 && !array_.json().empty() ? "an element of \"" : "the value of \"") +
                              key_.substr(0, kMaxAttributeNameBytes) + "\" " + what
                        : "an event is a JSON object";
    status = json::error::syntax;
    return false;
  }

  std::string key_, last_key_, text_;
  std::vector<std::size_t> prefix_lengths_;  ///< For each open object, how much of `key_` names it.
  ArrayWriter array_;
  std::size_t array_depth_ = 0;  ///< While it is above zero, all that is read goes to `array_`.
  bool inside_ = false, has_payload_ = false, is_in_payload_ = false;
  bool is_hex_ = false;  ///< The member that is being read spells the value of its object.
};

}  // namespace

struct EventReader::Parser : json::basic_parser<EventBuilder> {
  Parser() : basic_parser(json::parse_options()) {}
};

EventReader::EventReader(Repeats repeats) : parser_(std::make_unique<Parser>()) {
  parser_->handler().takes_second_values = repeats == Repeats::are_second_values;
}

EventReader::~EventReader() = default;

Result<EventView> EventReader::read(std::string_view line) {
  EventBuilder& builder = parser_->handler();
  parser_->reset();
  builder.reset();
  json::error_code status;
  const std::size_t used = parser_->write_some(/*more=*/false, line.data(), line.size(), status);
  if (!builder.complaint.empty()) return Error{Code::invalid_event, builder.complaint};
  if (status) return Error{Code::invalid_event, "not JSON: " + status.message()};
  if (used < line.size()) return Error{Code::invalid_event, "there is more after the object"};
  return builder.event.view();
}

std::string_view name_of(ChangeOp op) {
  return op == ChangeOp::subscribe ? "subscribe" : op == ChangeOp::unsubscribe ? "unsubscribe" : "modify";
}

/// Counts the fields of well-formed JSON as they are written. The parser keeps only the last of each name.
static std::size_t count_fields(std::string_view text) {
  std::size_t fields = 0;
  bool is_quoted = false;
  for (std::size_t at = 0; at < text.size(); at += text[at] == '\\' ? 2 : 1) {
    is_quoted ^= text[at] == '"';
    fields += !is_quoted && text[at] == ':';
  }
  return fields;
}

ChangeLine read_change(std::string_view line) {
  ChangeLine change;
  const auto invalid = [&](const std::string& why) {
    change.error = {Code::invalid_request, why};
    return change;
  };
  json::error_code status;
  json::value parsed = json::parse(line, status);
  if (status || !parsed.is_object()) return invalid("a change is a JSON object");
  json::object& fields = parsed.get_object();
  const bool has_hidden_field = count_fields(line) > fields.size();

  for (const ChangeOp op : {ChangeOp::subscribe, ChangeOp::modify, ChangeOp::unsubscribe}) {
    if (fields["op"].is_string() && fields["op"].get_string() == name_of(op)) change.op = op;
  }
  if (fields["id"].is_int64()) change.id = fields["id"].get_int64();
  if (!change.op) return invalid("\"op\" must be subscribe, modify or unsubscribe");
  if (!change.id) return invalid("\"id\" must be a 64-bit integer");
  constexpr std::string_view kFields[] = {"op", "id", "filter", "snapshot", "leaves"};
  for (const auto& field : fields)
    if (const std::string_view name = field.key(); std::ranges::count(kFields, name) == 0)
      return invalid("a change has only op, id, filter, snapshot and leaves, and no \"" + as_utf8(name.substr(0, 64)) +
                     '"');
  for (const char* option : {"snapshot", "leaves"})
    if (!fields[option].is_null() && !fields[option].is_bool())
      return invalid(R"("snapshot" and "leaves" must be true or false)");
  if (has_hidden_field) return invalid("a change has each field once, and no object within it");
  change.options = {.snapshot = fields["snapshot"] == true, .leaves = fields["leaves"] == true};
  if (change.op == ChangeOp::unsubscribe)
    return change.options.snapshot || change.options.leaves ? invalid("an unsubscribe can have no snapshot or leaves")
                                                            : change;
  if (!fields["filter"].is_string()) return invalid("\"filter\" must be a string");
  change.filter = fields["filter"].get_string();
  return change;
}

}  // namespace weir::jsonl
