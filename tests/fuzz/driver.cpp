#include "fuzz.h"

#ifdef WEIR_FUZZ

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  weir::fuzz({data, size});
  return 0;
}

#else

#include <filesystem>
#include <fstream>
#include <sstream>

/// Replays every file in the folder named.
int main(int argc, char** argv) {
  WEIR_CHECK(argc == 2);
  for (const auto& file : std::filesystem::directory_iterator(argv[1])) {
    std::ostringstream input;
    input << std::ifstream(file.path(), std::ios::binary).rdbuf();
    weir::fuzz(input.str());
  }
}

#endif
