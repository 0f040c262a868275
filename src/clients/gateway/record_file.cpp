#include "clients/gateway/record_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <isa-l/crc.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <optional>

namespace grove::gateway {
namespace {

constexpr std::string_view file_header = "grove spool 1\n";

struct RecordHeader {
  std::uint32_t size = 0;
  std::uint32_t size_checksum = 0;
  std::uint32_t checksum = 0;
};

std::uint32_t crc32c(const void* bytes, std::size_t size) {
  return crc32_iscsi(static_cast<unsigned char*>(const_cast<void*>(bytes)), static_cast<int>(size), ~0U);
}

std::optional<ByteView> first_record(ByteView bytes) {
  RecordHeader header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  if (header.size > bytes.size() || header.size_checksum != crc32c(&header.size, sizeof header.size) ||
      header.checksum != crc32c(bytes.data(), header.size)) {
    return std::nullopt;
  }
  return bytes.first(header.size);
}

bool holds_a_record(ByteView bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(1)) {
    if (first_record(bytes)) return true;
  }
  return false;
}

}  // namespace

RecordFile::RecordFile(const std::filesystem::path& folder, const std::function<void(ByteView)>& replay)
    : path_(folder / "spool") {
  const bool is_new = std::filesystem::create_directories(folder);
  folder_ = Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check(folder_.get() >= 0, "open");
  if (is_new) check(::syncfs(folder_.get()) == 0, "sync");
  if (::flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw UserError(fmt::format("another gateway is using the spool {}", folder.string()));
  }
  if (std::filesystem::exists(path_)) recover(replay);
}

void RecordFile::recover(const std::function<void(ByteView)>& replay) {
  Bytes content(std::filesystem::file_size(path_));
  std::ifstream stream(path_, std::ios::binary);
  check(!stream.read(reinterpret_cast<char*>(content.data()), std::ssize(content)).fail(), "read");
  if (!as_text(content).starts_with(file_header)) {
    throw UserError(fmt::format("{} is not a gateway's spool of format 1", path_.string()));
  }
  ByteView rest = ByteView(content).subspan(file_header.size());
  while (const std::optional<ByteView> record = first_record(rest)) {
    replay(*record);
    rest = rest.subspan(sizeof(RecordHeader) + record->size());
  }
  size_bytes_ = content.size() - rest.size();
  if (size_bytes_ == file_header.size() || holds_a_record(rest)) {
    throw UserError(
        fmt::format("the spool {} is damaged at byte {}. Move it away to start without its readings",
                    path_.string(), size_bytes_));
  }
  // What a killed process wrote may not have reached the disk yet, and is about to be relied on.
  file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  check(file_.get() >= 0, "open");
  check(::ftruncate(file_.get(), static_cast<off_t>(size_bytes_)) == 0, "trim");
  check(::fsync(file_.get()) == 0 && ::fsync(folder_.get()) == 0, "sync");
}

void RecordFile::append(ByteView record) {
  RecordHeader header{.size = static_cast<std::uint32_t>(record.size())};
  header.size_checksum = crc32c(&header.size, sizeof header.size);
  header.checksum = crc32c(record.data(), record.size());
  write({reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
  write(record);
  check(::fdatasync(file_.get()) == 0, "sync");
}

void RecordFile::replace(ByteView only_record) {
  const std::string next_path = path_.string() + ".next";
  file_ = Descriptor(::open(next_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  check(file_.get() >= 0, "create");
  size_bytes_ = 0;
  write(as_bytes(file_header));
  append(only_record);
  check(::rename(next_path.c_str(), path_.c_str()) == 0, "replace");
  check(::fsync(folder_.get()) == 0, "sync");
}

void RecordFile::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
    check(written > 0, "write");
    bytes = bytes.subspan(written);
    size_bytes_ += written;
  }
}

void RecordFile::check(bool succeeded, const char* action) const {
  if (succeeded) return;
  throw UserError(fmt::format("cannot {} the spool {}: {}", action, path_.string(), std::strerror(errno)));
}

}  // namespace grove::gateway
