#pragma once

#include <cstddef>

namespace grove::lab {

inline constexpr std::size_t huge_page_bytes = std::size_t{2} << 20;

// Has the next 2 MB of allocations come from one huge page, if the kernel can spare one. A process that
// wakes with a cold TLB then walks the page tables once for its whole heap. Call it once, before any thread.
void start_heap_in_a_huge_page();

}  // namespace grove::lab
