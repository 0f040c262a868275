#include "io/storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <charconv>

namespace grove::storage {

File::File(std::filesystem::path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(
          ::open(path_.c_str(), O_CLOEXEC | (mode == Mode::read ? O_RDONLY : O_RDWR | O_CREAT), 0600)) {
  require(static_cast<bool>(descriptor_), "open");
}

void File::require(bool succeeded, std::string_view action) const {
  if (succeeded) return;
  const std::string cause = std::generic_category().message(errno);
  throw UserError(fmt::format("cannot {} {}: {}", action, path_.string(), cause));
}

std::uint64_t File::size() const {
  struct stat status{};
  require(::fstat(descriptor_.get(), &status) == 0, "measure");
  return status.st_size;
}

std::size_t File::read_at(std::uint64_t offset, std::span<std::uint8_t> into) const {
  std::size_t done = 0;
  while (done < into.size()) {
    const ssize_t count = ::pread(descriptor_.get(), &into[done], into.size() - done, offset + done);
    require(count >= 0, "read");
    if (count == 0) break;
    done += count;
  }
  return done;
}

bool File::read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const {
  const iovec all{into.data(), into.size()};
  const ssize_t count = ::preadv2(descriptor_.get(), &all, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  return count < 0 && errno != EAGAIN ? read_at(offset, into) == into.size() : count == std::ssize(into);
}

void File::start_reading(std::uint64_t offset, std::uint64_t size) const {
  ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
}

Bytes File::read_all() const {
  Bytes bytes(size());
  bytes.resize(read_at(0, bytes));
  return bytes;
}

void File::write_at(std::uint64_t offset, ByteView bytes) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, offset + done);
    require(count > 0, "write");
    done += count;
  }
}

void File::resize(std::uint64_t size) { require(::ftruncate(descriptor_.get(), size) == 0, "resize"); }

void File::start_writing_out(std::uint64_t offset, std::uint64_t size) {
  // Without waiting, it leaves any failure of the disk for the sync to report.
  std::ignore = ::sync_file_range(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                                  SYNC_FILE_RANGE_WRITE);
}

void File::sync() { require(::fdatasync(descriptor_.get()) == 0, "sync"); }

bool File::try_lock() { return ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0; }

void sync_folder(const std::filesystem::path& folder) { File(folder, File::Mode::read).sync(); }

std::filesystem::path NumberedFiles::path(LogIndex index) const {
  return folder / fmt::format("{:020}{}", index, extension);
}

std::vector<LogIndex> NumberedFiles::list() const {
  std::vector<LogIndex> indexes;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    const std::string name = file.path().filename();
    LogIndex index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (file.path() == path(index)) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace grove::storage
