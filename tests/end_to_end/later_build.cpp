// Linked into `weir`, this makes a later build: one that adds a field to every message that it sends or stores.

#include "base/protobuf.h"

namespace {

[[gnu::constructor]] void add_field_99() { weir::proto::fields_of_a_later_build = "\x9a\x06\x05later"; }

}  // namespace
