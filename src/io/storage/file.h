#pragma once

#include <chrono>
#include <filesystem>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "io/net/descriptor.h"

namespace grove::storage {

// An open file. Every failure is a UserError that names it.
class File {
 public:
  enum class Mode : std::uint8_t { read, create_or_update };

  File(std::filesystem::path path, Mode mode);

  std::uint64_t size() const;
  // Returns how many bytes there were.
  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) const;
  // False if it would have to wait for the disk, or the file ends early. Where the system cannot tell, it
  // waits.
  bool read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const;
  // Has the disk begin to read these bytes.
  void start_reading(std::uint64_t offset, std::uint64_t size) const;
  Bytes read_all() const;
  void write_at(std::uint64_t offset, ByteView bytes);
  void resize(std::uint64_t size);
  // Has the disk begin on these bytes, so that the next sync waits for less. It promises nothing.
  void start_writing_out(std::uint64_t offset, std::uint64_t size);
  void sync();
  // Until the file is closed. False if someone else holds the lock.
  bool try_lock();

 private:
  void require(bool succeeded, std::string_view action) const;

  std::filesystem::path path_;
  Descriptor descriptor_;
};

// By the steady clock.
template <class Work>
Micros time_of(Work work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return (std::chrono::steady_clock::now() - began) / std::chrono::microseconds(1);
}

void sync_folder(const std::filesystem::path& folder);

// Files named after a log index, so that they sort by it.
struct NumberedFiles {
  std::filesystem::path folder;
  std::string_view extension;

  std::filesystem::path path(LogIndex index) const;
  std::vector<LogIndex> list() const;  // Ascending.
};

}  // namespace grove::storage
