// Checks the structs that Weir sends and stores against the .proto files, with protoc as the judge, and against the
// bytes in golden/. src/protocol/schema/README.md says what to do when one of these tests fails.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "tests/formats/messages.h"
#include "tests/formats/reflection.h"
#include "tests/support/scratch_folder.h"

namespace weir {
namespace {

std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  return text.str();
}

std::string protoc(const std::string& option, const std::string& input = "") {
  const os::ScratchFolder scratch;
  const std::filesystem::path in = scratch.path() / "in", out = scratch.path() / "out";
  std::ofstream(in, std::ios::binary) << input;
  const std::string command =
      fmt::format("cd '{}' && protoc {} *.proto <'{}' >'{}'", WEIR_SCHEMA_FOLDER, option, in.string(), out.string());
  EXPECT_EQ(std::system(command.c_str()), 0) << command << "\n" << input;
  return contents_of(out);
}

std::string hex(Bytes bytes) {
  std::string text;
  for (const char byte : bytes) text += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  return text;
}

/// Ids are enums too, but wider, and they have no named values.
template <class T>
concept NamedEnum = std::is_enum_v<T> && sizeof(T) == 1;

/// The parts of protoc's description of a schema (google/protobuf/descriptor.proto) that matter here.
struct Descriptors {
  struct Field {
    static constexpr int kFieldNumbers[] = {1, 3, 4, 5, 6};
    static constexpr std::uint32_t kRepeated = 3;
    std::string name;
    std::uint32_t number, label, type;
    std::string type_name;
  };
  struct Message {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    std::vector<Field> fields;
  };
  struct EnumValue {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    std::uint32_t number;
  };
  struct Enum {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    std::vector<EnumValue> values;
  };
  struct File {
    static constexpr int kFieldNumbers[] = {2, 4, 5};
    std::string package;
    std::vector<Message> messages;
    std::vector<Enum> enums;
  };
  enum Type : std::uint32_t {
    kUint64 = 4,
    kBool = 8,
    kMessage = 11,
    kBytes = 12,
    kUint32 = 13,
    kEnum = 14,
    kSint64 = 18
  };

  static constexpr int kFieldNumbers[] = {1};
  std::vector<File> files;
};

class Schema : public testing::Test {
 protected:
  Schema() {
    const Descriptors all = proto::decoded<Descriptors>(protoc("--descriptor_set_out=/dev/stdout")).value();
    for (const Descriptors::File& file : all.files) {
      for (const auto& message : file.messages) messages["." + file.package + "." + message.name] = message.fields;
      for (const auto& one : file.enums) enums["." + file.package + "." + one.name] = one.values;
    }
  }

  template <proto::Message T>
  void compare_message(const std::string& name) {
    SCOPED_TRACE(name);
    compared.insert(name);
    const std::vector<Descriptors::Field>& fields = messages[name];
    EXPECT_EQ(fields.size(), std::size(T::kFieldNumbers));
    T message{};
    reflection::for_each_member(message, [&]<class Member>(const std::string& member, int number, Member&) {
      SCOPED_TRACE(member);
      const auto field = std::ranges::find(fields, std::uint32_t(number), &Descriptors::Field::number);
      ASSERT_NE(field, fields.end());
      EXPECT_EQ(field->name, member);
      EXPECT_EQ(field->label == Descriptors::Field::kRepeated, kIsVector<Member>);
      if constexpr (kIsVector<Member>)
        compare_type<typename Member::value_type>(*field);
      else
        compare_type<Member>(*field);
    });
  }

  template <class T>
  void compare_type(const Descriptors::Field& field) {
    if constexpr (kIsVector<T>) {
      compare_type<proto::InnerList<T>>(field);
    } else if constexpr (proto::Message<T>) {
      ASSERT_EQ(field.type, Descriptors::kMessage);
      compare_message<T>(field.type_name);
    } else if constexpr (NamedEnum<T>) {
      ASSERT_EQ(field.type, Descriptors::kEnum);
      compare_enum(enums[field.type_name], reflection::enumerators<T>());
    } else if constexpr (proto::Text<T>) {
      EXPECT_EQ(field.type, Descriptors::kBytes);
    } else if constexpr (std::is_same_v<T, bool>) {
      EXPECT_EQ(field.type, Descriptors::kBool);
    } else if constexpr (std::is_signed_v<T>) {
      EXPECT_EQ(field.type, Descriptors::kSint64);
    } else {
      EXPECT_EQ(field.type, sizeof(T) == 4 ? Descriptors::kUint32 : Descriptors::kUint64);
    }
  }

  /// In the schema a value's name is in capitals, after the name of its enum.
  static void compare_enum(const std::vector<Descriptors::EnumValue>& values, std::map<int, std::string> names) {
    EXPECT_EQ(values.size(), names.size());
    for (const auto& [name, number] : values) {
      std::string ending = "_" + names[number];
      for (char& letter : ending) letter = static_cast<char>(std::toupper(letter));
      EXPECT_TRUE(name.ends_with(ending)) << name << " = " << number << ", but the code has " << names[number];
    }
  }

  std::map<std::string, std::vector<Descriptors::Field>> messages;
  std::map<std::string, std::vector<Descriptors::EnumValue>> enums;
  std::set<std::string> compared;
};

TEST_F(Schema, HasTheNamesNumbersAndTypesOfTheStructs) {
  for_each_message([&]<class T>(const std::string& name, const T&) { compare_message<T>("." + name); });
  for (const auto& [name, fields] : messages) EXPECT_TRUE(compared.contains(name)) << name << " has no struct";
}

/// Gives `value` content that depends only on field numbers, and returns the same in Protobuf's text format.
template <class T>
std::string fill(T& value, int number) {
  if constexpr (proto::Message<T>) {
    std::string text;
    reflection::for_each_member(value, [&](const std::string& name, int inner, auto& member) {
      text += name + ": " + fill(member, inner) + " ";
    });
    return "{" + text + "}";
  } else if constexpr (kIsVector<T>) {
    std::vector<std::string> elements;
    for (const int each : {number, number + 1}) {
      const std::string element = fill(value.emplace_back(), each);
      elements.push_back(kIsVector<typename T::value_type> ? "{items: " + element + "}" : element);
    }
    return fmt::format("[{}]", fmt::join(elements, ", "));
  } else if constexpr (proto::Text<T>) {
    value = Bytes("abcdefghijklmnopqrstuvwxyz").substr(number, 2);
    return fmt::format("'{}'", value);
  } else {
    const std::int64_t sample = sizeof(T) == 1 ? 1 : (std::int64_t{1} << 4 * sizeof(T)) + number;
    value = static_cast<T>(std::is_signed_v<T> ? -sample : sample);
    return std::to_string(static_cast<std::int64_t>(value));
  }
}

TEST(Protoc, ReadsWhatWeWriteAndWritesWhatWeRead) {
  for_each_message([]<class T>(const std::string& name, T message) {
    const std::string text = fill(message, 0), ours = proto::encoded(message);
    const std::string theirs = protoc("--encode=" + name, text.substr(1, text.size() - 2));
    EXPECT_EQ(hex(proto::encoded(proto::decoded<T>(theirs).value())), hex(ours)) << name;
    EXPECT_EQ(protoc("--decode=" + name, ours), protoc("--decode=" + name, theirs)) << name;
  });
}

/// There is a file for each package of the schema.
/// Each line has a message's name, the type of its frame if it has one, and its bytes with every field set.
TEST(GoldenBytes, AreStillWhatIsWritten) {
  std::map<std::string, std::string> lines_by_package;
  for_each_message([&]<class T>(const std::string& name, T message) {
    fill(message, 0);
    std::string type = "-";
    if constexpr (requires { T::kType; }) type = std::to_string(raw(T::kType));
    const std::size_t start = name.find('.') + 1;
    const std::string package = name.substr(start, name.rfind('.') - start);
    lines_by_package[package] += fmt::format("{} {} {}\n", name, type, hex(proto::encoded(message)));
  });
  const std::filesystem::path folder = WEIR_GOLDEN_FOLDER;
  for (const auto& [package, lines] : lines_by_package) {
    const std::filesystem::path file = folder / (package + ".txt");
    if (std::getenv("WEIR_REWRITE_GOLDEN")) std::ofstream(file) << lines;
    EXPECT_EQ(contents_of(file), lines) << package;
  }
  for (const auto& file : std::filesystem::directory_iterator(folder))
    EXPECT_TRUE(lines_by_package.contains(file.path().stem())) << file << " has no messages";
}

TEST(GoldenBytes, OfABatchOfEventsArePositional) {
  Buffer out;
  wire::write(
      out, flow::Batch{.flow = 1, .stream = 2, .from = 3, .to = 4, .marker = 5, .lost = false, .events = Bytes("e")});
  EXPECT_EQ(hex(out.view()), "09000000800102030405000165");
}

}  // namespace
}  // namespace weir
