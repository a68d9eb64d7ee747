#pragma once

#include <boost/json/object.hpp>

#include "ports/directory.h"
#include "weir/error.h"

namespace weir {

/// An operator's order may name the "revision" of `subject` that its sender had read. It then holds for that revision
/// only, so that a copy which arrives late cannot undo a later order. Call this just before the change is made.
inline Error check_revision(const boost::json::object& order, Directory::Revision present, std::string_view subject) {
  const boost::json::value* seen = order.if_contains("revision");
  if (!seen) return {};
  boost::json::error_code malformed;
  const auto revision = seen->to_number<Directory::Revision>(malformed);
  if (malformed) return {Code::invalid_request, "a revision is a whole number"};
  if (revision == present) return {};
  return {Code::conflict, std::string(subject) + " has changed since the command read it, so nothing was done"};
}

}  // namespace weir
