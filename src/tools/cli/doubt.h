#pragma once

// What a command says while it does not know whether its order has acted.

#include "weir/error.h"

namespace weir::cli {

/// From now on, SIGINT and SIGTERM say that the outcome is unknown before they end the process.
void explain_interruption();

void print_doubt(const Error& reason);

}  // namespace weir::cli
