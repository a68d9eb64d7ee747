#pragma once

// The parser pushes NOT down into the tests as it reads them. These do the same to steps that are already written, for
// a condition that turns out to be an operand, as in `(a > 1) = flag`.

#include "base/buffer.h"

namespace weir {

/// Appends a step that passes where `step` is false.
void write_negation(Bytes step, Buffer& out);
/// Appends a step that passes where `step` is false or unknown.
void write_complement(Bytes step, Buffer& out);

}  // namespace weir
