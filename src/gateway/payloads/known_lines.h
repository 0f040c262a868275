#pragma once

#include <atomic>
#include <memory_resource>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {

// A line that has been understood, with blanks for its numbers. Any other numbers would mean the same.
struct KnownLine {
  struct Blank {
    std::size_t text_before = 0;  // Since the last blank.
    Slot sensor = 0;
    const MetricReader* metric = nullptr;
    Measurement measurement;
  };

  std::string_view text;  // Without the numbers and the timestamp.
  std::span<const Blank> blanks;
  std::string_view measurement;           // Only if it has a held value.
  const KnownLine* other_form = nullptr;  // An earlier one with the same first sensor.
  // The last other line to follow it. Senders repeat their order, so nothing needs to be looked up.
  mutable std::atomic<const KnownLine*> next = nullptr;
};

// The lines that senders keep repeating, for one table and one device pattern. Thread-safe.
class KnownLines {
 public:
  // Where one sender's last text ended, so that even the first line of its next one is expected. It is only a
  // hint, and so may be kept through a change of the table.
  struct Bookmark {
    Slot sensor = ~Slot{0};
  };

  explicit KnownLines(const SensorTable& table) : by_sensor_(table.sensors().size()) {}

  // The latest whose first reading is of this sensor, or null.
  const KnownLine* find(Slot sensor) const { return by_sensor_[sensor].load(std::memory_order_acquire); }
  const KnownLine* find(Bookmark bookmark) const {
    return bookmark.sensor < by_sensor_.size() ? find(bookmark.sensor) : nullptr;
  }
  // False once the sensor has had a few forms, or memory is used up. Its new forms are then read in full.
  bool has_room(Slot sensor) const;
  // Copies all that the arguments view.
  const KnownLine* add(std::string_view text, std::string_view measurement,
                       std::span<const KnownLine::Blank> blanks);

 private:
  std::vector<std::atomic<const KnownLine*>> by_sensor_;
  std::atomic<std::size_t> size_bytes_ = 0;
  std::mutex mutex_;
  std::pmr::monotonic_buffer_resource memory_;
};

}  // namespace grove::gateway
