#include "store/cells.h"

#include "base/assert.h"

namespace grove::store {

void Cells::clear() {
  band_count = 0;
  resize(0);
}

void Cells::resize(std::size_t size) {
  sums.resize(size);
  if (!extremes.empty()) extremes.resize(size);
  bands.resize(size * band_count);
}

void Cells::add(std::size_t index, const Cells& other, std::size_t first, std::size_t end) {
  Cell total;
  for (std::size_t i = first; i < end; ++i) total.sums += other.sums[i];
  if (!other.extremes.empty()) {
    for (std::size_t i = first; i < end; ++i) total.extremes.merge(other.extremes[i]);
  }
  add(index, total);
  if (other.band_count == 0) return;
  for (std::size_t i = first; i < end; ++i) add_bands(index, other[i].bands);
}

void Cells::add_bands(std::size_t index, std::span<const std::uint64_t> more) {
  make_room_for_bands(more.size());
  for (std::size_t band = 0; band < more.size(); ++band) bands[index * band_count + band] += more[band];
}

void Cells::widen_bands(std::size_t count) {
  std::vector<std::uint64_t> wider(size() * count);
  for (std::size_t i = 0; i < bands.size(); ++i) wider[i / band_count * count + i % band_count] = bands[i];
  bands = std::move(wider);
  band_count = count;
}

void Run::clear() {
  slots.clear();
  cells.clear();
}

void Run::add(Slot slot, const Cell& cell) {
  if (empty() || slot != slots.back()) {
    GROVE_ASSERT(empty() || slot > slots.back());
    slots.push_back(slot);
    cells.sums.emplace_back();
    if (!cells.extremes.empty()) cells.extremes.emplace_back();
    cells.bands.resize(size() * cells.band_count);
  }
  cells.add(size() - 1, cell);
}

void Run::append(const Run& other, std::size_t first, std::size_t end) {
  if (first == end) return;
  GROVE_ASSERT(empty() || other.slots[first] > slots.back());
  const std::size_t start = size();
  slots.insert(slots.end(), other.slots.begin() + first, other.slots.begin() + end);
  cells.sums.insert(cells.sums.end(), other.cells.sums.begin() + first, other.cells.sums.begin() + end);
  cells.resize(size());
  if (!other.cells.extremes.empty()) {
    cells.extremes.resize(size());
    std::copy_n(&other.cells.extremes[first], end - first, &cells.extremes[start]);
  }
  for (std::size_t i = first; i < end && other.cells.band_count != 0; ++i)
    cells.add(start + i - first, {.bands = other.cells[i].bands});
}

void Run::add(const Run& other) {
  if (other.empty()) return;
  // Nearly always, each cell meets one of the same slot until this run ends.
  std::size_t own = count_before(other.slots.front());
  std::size_t next = 0;
  for (; own < size() && next < other.size() && slots[own] <= other.slots[next]; ++own) {
    if (slots[own] == other.slots[next]) cells.add(own, other.cells[next++]);
  }
  if (own == size() || next == other.size()) return append(other, next, other.size());

  Run rest;
  rest.append(*this, own, size());
  slots.resize(own);
  cells.resize(own);
  for (own = 0; own < rest.size(); ++own) {
    for (; next < other.size() && other.slots[next] <= rest.slots[own]; ++next)
      add(other.slots[next], other.cells[next]);
    add(rest.slots[own], rest.cells[own]);
  }
  append(other, next, other.size());
}

}  // namespace grove::store
