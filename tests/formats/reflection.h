#pragma once

// The names of a struct's members and of an enum's values. C++20 has no reflection, so they are cut out of the
// compiler's description of a function template that is given the member's address or the value.

#include <boost/pfr/core.hpp>
#include <cctype>
#include <map>
#include <string>

namespace weir::reflection {

template <auto kValue>
std::string_view description_of() {
  return __PRETTY_FUNCTION__;
}

/// The last identifier or number in the description of kValue.
template <auto kValue>
std::string last_word_of() {
  std::string_view text = description_of<kValue>();
  text = text.substr(0, text.find(';'));
  const auto is_in_word = [](char letter) { return std::isalnum(letter) || letter == '_'; };
  while (!is_in_word(text.back())) text.remove_suffix(1);
  std::size_t start = text.size();
  while (is_in_word(text[start - 1])) --start;
  return std::string(text.substr(start));
}

template <class T>
inline T specimen{};

/// Clang 14 takes the address of a member as a template argument only inside a struct.
template <class T>
struct Address {
  const T* of;
};
template <class T>
Address(T*) -> Address<T>;

template <class T, std::size_t kIndex>
std::string member_name() {
  return last_word_of<Address{&boost::pfr::get<kIndex>(specimen<T>)}>();
}

/// The named values of a small enum.
template <class Enum>
std::map<int, std::string> enumerators() {
  std::map<int, std::string> names;
  [&]<int... kValue>(std::integer_sequence<int, kValue...>) {
    (names.emplace(kValue, last_word_of<static_cast<Enum>(kValue)>()), ...);
  }
  (std::make_integer_sequence<int, 64>{});
  std::erase_if(names, [](const auto& entry) { return std::isdigit(entry.second.front()); });
  return names;
}

/// Calls visit(name, field number, member) for each member of a Protobuf message.
template <class T, class Visit>
void for_each_member(T& message, Visit&& visit) {
  boost::pfr::for_each_field(message, [&](auto& member, auto index) {
    visit(member_name<T, decltype(index)::value>(), T::kFieldNumbers[index], member);
  });
}

}  // namespace weir::reflection
