#include "study/heap.h"

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <new>

namespace {

struct alignas(std::max_align_t) Header {
  grove::study::Heap* heap;
  std::int64_t size_bytes;
};

}  // namespace

void* operator new(std::size_t size) {
  auto* header = static_cast<Header*>(std::malloc(sizeof(Header) + size));
  if (header == nullptr) throw std::bad_alloc();
  *header = {grove::study::ChargeTo::current, static_cast<std::int64_t>(size)};
  if (grove::study::Heap* heap = header->heap) {
    heap->bytes += header->size_bytes;
    heap->peak_bytes = std::max(heap->peak_bytes, heap->bytes);
  }
  return header + 1;
}

void operator delete(void* memory) noexcept {
  if (memory == nullptr) return;
  Header* header = static_cast<Header*>(memory) - 1;
  if (header->heap != nullptr) header->heap->bytes -= header->size_bytes;
  std::free(header);
}

void operator delete(void* memory, std::size_t /*size*/) noexcept { operator delete(memory); }
