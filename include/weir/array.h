#pragma once

// An attribute may be an array of strings, numbers, booleans, nulls, arrays and objects. An event holds it as one line
// of JSON, so a program that has a JSON library needs nothing from this file.

#include <string>
#include <string_view>

#include "weir/event.h"

namespace weir {

/// Is told the parts of an array in order. Within an object, key() comes before each value.
class ArrayVisitor {
 public:
  virtual ~ArrayVisitor() = default;

  virtual void begin_array() = 0;
  virtual void end_array() = 0;
  virtual void begin_object() = 0;
  virtual void end_object() = 0;
  virtual void key(std::string_view name) = 0;
  /// A string lasts only for the call.
  virtual void value(const Value& value) = 0;
  virtual void null() = 0;
};

/// Returns what is wrong with the text, or null. The visitor may then have been told a part of it.
const char* read_array(std::string_view json, ArrayVisitor& visitor);

/// Makes the text for Event::set_array(). An array with NaN, or with text that is not UTF-8, is refused when it is
/// published.
///
///     weir::ArrayWriter tags;
///     tags.begin_array();
///     for (const std::string& tag : {"halt", "late"}) tags.value(tag);
///     tags.end_array();
///     event.set_array("tags", tags.json());
class ArrayWriter final : public ArrayVisitor {
 public:
  void begin_array() override { open('['); }
  void end_array() override { json_ += ']'; }
  void begin_object() override { open('{'); }
  void end_object() override { json_ += '}'; }
  void key(std::string_view name) override;
  void value(const Value& value) override;
  void null() override;

  std::string_view json() const { return json_; }
  void clear() { json_.clear(); }

 private:
  void open(char bracket);
  void separate();

  std::string json_;
};

}  // namespace weir
