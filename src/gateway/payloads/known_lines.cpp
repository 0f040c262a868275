#include "gateway/payloads/known_lines.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_forms = 4;
constexpr std::size_t bytes_per_sensor = 1024;  // On average.

}  // namespace

bool KnownLines::has_room(Slot sensor) const {
  std::size_t forms = 0;
  for (const KnownLine* line = find(sensor); line != nullptr; line = line->other_form) ++forms;
  return forms < max_forms && size_bytes_ < by_sensor_.size() * bytes_per_sensor;
}

// Its parts are neighbours, so that one prefetch brings them all.
const KnownLine* KnownLines::add(std::string_view text, std::string_view measurement,
                                 std::span<const KnownLine::Blank> blanks) {
  const std::scoped_lock lock(mutex_);
  std::pmr::polymorphic_allocator<> allocator(&memory_);
  const auto copy = [&]<class Item>(std::span<const Item> items) {
    size_bytes_ += items.size_bytes();
    Item* const first = allocator.allocate_object<Item>(items.size());
    return std::span(first, std::uninitialized_copy(items.begin(), items.end(), first));
  };
  const auto copy_text = [&](std::string_view original) {
    return std::string_view(copy(std::span(original)).data(), original.size());
  };
  auto* const line = allocator.new_object<KnownLine>();
  size_bytes_ += sizeof *line;
  line->text = copy_text(text);
  line->measurement = copy_text(measurement);
  const std::span<KnownLine::Blank> copies = copy(blanks);
  for (KnownLine::Blank& blank : copies) {
    blank.measurement.text = {};
    blank.measurement.unit = copy_text(blank.measurement.unit);
  }
  line->blanks = copies;
  line->other_form = find(blanks.front().sensor);
  by_sensor_[blanks.front().sensor].store(line, std::memory_order_release);
  return line;
}

}  // namespace grove::gateway
