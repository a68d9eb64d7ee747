#include <charconv>

#include "matching/filter/json_text.h"
#include "weir/array.h"

namespace weir {
namespace {

constexpr const char* kNotAnArray = "is not a JSON array on one line";

void append_character(std::string& out, char32_t point) {
  const int more = (point >= 0x80) + (point >= 0x800) + (point >= 0x10000);
  out += static_cast<char>((more ? 0xff80 >> more : 0) | point >> 6 * more);
  for (int next = more; next-- > 0;) out += static_cast<char>(0x80 | (point >> 6 * next & 0x3f));
}

/// Recursive descent. Each rule returns whether it has read its part.
class ArrayParser {
 public:
  ArrayParser(Bytes text, ArrayVisitor& visitor) : rest_(text), visitor_(visitor) {}

  const char* parse() {
    if (!is_utf8(rest_)) return "has text that is not UTF-8";
    const bool is_read = take('[') && array(1);
    skip_spaces();
    return is_read && rest_.empty() ? nullptr : problem_;
  }

 private:
  bool array(std::size_t depth) {
    visitor_.begin_array();
    if (!members(']', depth, [&] { return element(depth); })) return false;
    visitor_.end_array();
    return true;
  }

  bool object(std::size_t depth) {
    visitor_.begin_object();
    const auto field = [&] {
      Bytes name;
      if (!take('"') || !string(name)) return false;
      visitor_.key(name);
      return take(':') && element(depth);
    };
    if (!members('}', depth, field)) return false;
    visitor_.end_object();
    return true;
  }

  bool members(char close, std::size_t depth, auto member) {
    if (depth > kMaxArrayDepth) return fail("is nested too deeply");
    if (take(close)) return true;
    do {
      if (!member()) return false;
    } while (take(','));
    return take(close);
  }

  bool element(std::size_t depth) {
    if (take('[')) return array(depth + 1);
    if (take('{')) return object(depth + 1);
    if (word("null")) {
      visitor_.null();
      return true;
    }
    Value value;
    if (take('"')) {
      if (!string(value.emplace<Bytes>())) return false;
    } else if (const bool is_true = word("true"); is_true || word("false")) {
      value = is_true;
    } else if (!number(value)) {
      return false;
    }
    visitor_.value(value);
    return true;
  }

  bool number(Value& value) {
    if (word("nan") || word("NaN")) return fail("has NaN");
    const Bytes from = rest_;
    letter('-');
    if (!letter('0') && !digits()) return false;
    if (letter('.') && !digits()) return false;
    if (letter('e') || letter('E')) {
      if (!letter('-')) letter('+');
      if (!digits()) return false;
    }
    return !read_json_number(from.substr(0, from.size() - rest_.size()), value) ||
           fail("has a number that neither a 64-bit integer nor a double can hold");
  }

  bool digits() {
    const std::size_t before = rest_.size();
    while (!rest_.empty() && rest_.front() >= '0' && rest_.front() <= '9') rest_.remove_prefix(1);
    return rest_.size() < before;
  }

  bool string(Bytes& text) {
    text = plain_run();
    if (letter('"')) return true;
    unescaped_.assign(text);
    while (letter('\\')) {
      if (!escape()) return false;
      unescaped_ += plain_run();
    }
    text = unescaped_;
    return letter('"');
  }

  Bytes plain_run() {
    const auto ends_it = [](unsigned char byte) { return byte == '"' || byte == '\\' || byte < ' '; };
    const Bytes run(rest_.begin(), std::ranges::find_if(rest_, ends_it));
    rest_.remove_prefix(run.size());
    return run;
  }

  bool escape() {
    constexpr Bytes kWritten = "\"\\/bfnrt", kMeant = "\"\\/\b\f\n\r\t";
    if (const std::size_t which = rest_.empty() ? Bytes::npos : kWritten.find(rest_.front()); which != Bytes::npos) {
      unescaped_ += kMeant[which];
      rest_.remove_prefix(1);
      return true;
    }
    std::uint32_t point = 0, low = 0;
    if (!code_unit(point)) return false;
    if (point >> 11 == 0xd800 >> 11) {
      if (point >= 0xdc00 || !letter('\\') || !code_unit(low) || low >> 10 != 0xdc00 >> 10)
        return fail("has half of a surrogate pair");
      point = 0x10000 + ((point & 0x3ff) << 10 | (low & 0x3ff));
    }
    append_character(unescaped_, point);
    return true;
  }

  bool code_unit(std::uint32_t& unit) {
    if (!letter('u') || rest_.size() < 4) return false;
    const char* const end = rest_.data() + 4;
    if (std::from_chars(rest_.data(), end, unit, 16).ptr != end) return false;
    rest_.remove_prefix(4);
    return true;
  }

  void skip_spaces() {
    while (rest_.starts_with(' ')) rest_.remove_prefix(1);
  }
  bool take(char symbol) {
    skip_spaces();
    return letter(symbol);
  }
  bool letter(char wanted) {
    if (!rest_.starts_with(wanted)) return false;
    rest_.remove_prefix(1);
    return true;
  }
  bool word(Bytes text) {
    if (!rest_.starts_with(text.front()) || !rest_.starts_with(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }
  bool fail(const char* problem) {
    problem_ = problem;
    return false;
  }

  Bytes rest_;
  ArrayVisitor& visitor_;
  std::string unescaped_;
  const char* problem_ = kNotAnArray;
};

}  // namespace

const char* read_array(std::string_view json, ArrayVisitor& visitor) { return ArrayParser(json, visitor).parse(); }

void ArrayWriter::key(std::string_view name) {
  value(name);
  json_ += ':';
}

void ArrayWriter::value(const Value& value) {
  separate();
  append_json_value(json_, value);
}

void ArrayWriter::null() {
  separate();
  json_ += "null";
}

void ArrayWriter::open(char bracket) {
  separate();
  json_ += bracket;
}

void ArrayWriter::separate() {
  if (!json_.empty() && json_.back() != '[' && json_.back() != '{' && json_.back() != ':') json_ += ',';
}

}  // namespace weir
