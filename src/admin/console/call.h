#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "weir/client_options.h"

namespace weir::console {

/// A request under /api/.
struct Call {
  std::string path;
  ClientOptions cluster;    ///< With the visitor's credential.
  boost::json::value body;  ///< Null if it was not JSON.
};

}  // namespace weir::console
