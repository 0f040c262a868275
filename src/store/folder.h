#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"

// All of the store's I/O, so that tests can fail it or cut the power at any step. Failures are UserErrors.
namespace grove::store {

// For any thread. It stays readable after its name is removed or replaced.
class InputFile {
 public:
  virtual ~InputFile() = default;
  virtual std::uint64_t size() const = 0;
  // Returns how many bytes there were.
  virtual std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) const = 0;
  // False if it would have to wait for the disk, or the file ends early.
  virtual bool read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const {
    return read_at(offset, into) == into.size();
  }
  // Has the disk begin to read these bytes.
  virtual void start_reading(std::uint64_t /*offset*/, std::uint64_t /*size*/) const {}
};

class OutputFile {
 public:
  virtual ~OutputFile() = default;
  virtual void append(ByteView bytes) = 0;
  virtual void sync() = 0;
};

// For any thread.
class Folder {
 public:
  virtual ~Folder() = default;
  virtual std::vector<std::string> list() const = 0;
  virtual std::uint64_t free_bytes() const = 0;
  // Null if there is no such file.
  virtual std::unique_ptr<InputFile> open(const std::string& name) const = 0;
  // These two replace any file of the name.
  virtual std::unique_ptr<OutputFile> create(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // A file that cannot be removed stays, which costs only space.
  virtual void remove(const std::string& name) noexcept = 0;
  // Makes the names durable.
  virtual void sync() = 0;
};

// The folder must exist, and have one writer at most.
std::unique_ptr<Folder> disk_folder(std::filesystem::path path);
// The same, but it is made if need be.
std::unique_ptr<Folder> make_disk_folder(const std::filesystem::path& path);

// Within a replica's data directory, or a backup.
inline constexpr std::string_view folder_name = "blocks";

// A file that gets its name only once it is whole and synced. It is removed if that never happens.
class Draft {
 public:
  static constexpr std::string_view extension = ".draft";

  explicit Draft(Folder& folder);
  Draft(const Draft&) = delete;
  ~Draft();

  void append(ByteView bytes);
  // The name is durable after the folder's next sync.
  void publish(const std::string& name);

 private:
  void write_buffer();

  Folder& folder_;
  std::string name_;
  std::unique_ptr<OutputFile> file_;  // Null once it is published.
  Bytes buffer_;
  std::size_t unsynced_bytes_ = 0;
};

}  // namespace grove::store
