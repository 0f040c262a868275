#include "lab/forked_relays/own_code.h"

#include <sys/mman.h>

#include <cstdint>
#include <cstring>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "lab/forked_relays/huge_heap.h"

namespace grove::lab {
namespace {

struct Mapping {
  void* start = nullptr;
  std::size_t bytes = 0;
  int protection = 0;
};

std::vector<Mapping> read_only_files() {
  std::vector<Mapping> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char dash = 0;
    std::string rights;
    std::istringstream(line) >> std::hex >> start >> dash >> end >> rights;
    if (line.find('/') == std::string::npos || (rights != "r--p" && rights != "r-xp")) continue;
    void* const address = reinterpret_cast<void*>(start);  // NOLINT(performance-no-int-to-ptr)
    mappings.push_back({address, end - start, rights == "r-xp" ? PROT_READ | PROT_EXEC : PROT_READ});
  }
  return mappings;
}

}  // namespace

// Wherever the system refuses a step, the file's own pages stay in use.
void run_from_own_copy_of_code() {
  const std::vector<Mapping> mappings = read_only_files();
  std::size_t bytes = 0;
  for (const Mapping& mapping : mappings) bytes += mapping.bytes;
  bytes += -bytes % huge_page_bytes;
  void* const room =
      mmap(nullptr, bytes + huge_page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return;
  char* copy = static_cast<char*>(room) + -reinterpret_cast<std::uintptr_t>(room) % huge_page_bytes;
  madvise(copy, bytes, MADV_HUGEPAGE);
  // All are copied first, since a range that has lost a part can no longer get a huge page.
  for (char* next = copy; const Mapping& mapping : mappings)
    next = static_cast<char*>(mempcpy(next, mapping.start, mapping.bytes));
  for (const auto [start, size, protection] : mappings) {
    if (mprotect(copy, size, protection) == 0) mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, start);
    copy += size;
  }
}

}  // namespace grove::lab
