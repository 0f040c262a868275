#include "clients/gateway/spool/record_file.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/assert.h"
#include "clients/gateway/spool/spool_disk.h"

namespace grove::gateway {
namespace {

using storage::File;

std::string file_header(unsigned format) { return fmt::format("grove spool {}\n", format); }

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

// What goes before the record.
Bytes frame_for(std::string_view before, ByteView record) {
  RecordHeader header{.size = static_cast<std::uint32_t>(record.size())};
  header.size_checksum = crc32c(&header.size, sizeof header.size);
  header.checksum = crc32c(record.data(), record.size());
  Bytes bytes(before.begin(), before.end());
  ByteWriter out(bytes);
  out.raw({reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
  return bytes;
}

Bytes framed(ByteView record) {
  Bytes bytes = frame_for({}, record);
  ByteWriter(bytes).raw(record);
  return bytes;
}

}  // namespace

void refuse_damaged_spool(const std::filesystem::path& file, std::string_view problem) {
  throw UserError(
      fmt::format("the spool {} {}. To start without its readings, move its folder away and give up its "
                  "segments with `grove retire`",
                  file.string(), problem));
}

RecordFile::RecordFile(std::filesystem::path path)
    : path_(std::move(path)), mark_(path_.string() + ".synced", File::Mode::create_or_update) {}

std::optional<unsigned> RecordFile::stored_format() const {
  if (!std::filesystem::exists(path_)) return std::nullopt;
  Bytes start(file_header(spool_format).size());
  File(path_, File::Mode::read).read_at(0, start);
  for (unsigned format = 1; format <= spool_format; ++format) {
    if (as_text(start).starts_with(file_header(format))) return format;
  }
  throw UserError(fmt::format("{} is not a gateway's spool of format 1 to {}", path_.string(), spool_format));
}

std::uint64_t RecordFile::marked_bytes() const {
  const Bytes content = mark_.read_all();
  const std::optional<ByteView> record = first_record(content);
  std::uint64_t bytes = 0;
  if (record && record->size() == sizeof bytes) std::memcpy(&bytes, record->data(), sizeof bytes);
  return bytes;
}

void RecordFile::mark(std::uint64_t synced_bytes) {
  mark_.write_at(0, framed({reinterpret_cast<const std::uint8_t*>(&synced_bytes), sizeof synced_bytes}));
}

void RecordFile::recover(const std::function<void(unsigned, ByteView)>& replay) {
  const std::optional<unsigned> format = stored_format();
  if (!format) {
    if (marked_bytes() > 0) refuse_damaged_spool(path_, "is missing");
    return;
  }
  const Bytes content = File(path_, File::Mode::read).read_all();
  const std::string header = file_header(*format);
  ByteView rest = ByteView(content).subspan(header.size());
  while (const std::optional<ByteView> record = first_record(rest)) {
    replay(*format, *record);
    rest = rest.subspan(sizeof(RecordHeader) + record->size());
  }
  const std::size_t whole_bytes = content.size() - rest.size();
  if (whole_bytes == header.size() || whole_bytes < marked_bytes() || holds_a_record(rest))
    refuse_damaged_spool(path_, fmt::format("is damaged at byte {}", whole_bytes));
  if (!rest.empty())
    spdlog::warn("dropping {} bytes of an unfinished write from the end of {}", rest.size(), path_.string());
  // After a failed sync the kernel shows bytes that the disk lacks, and a second sync succeeds without
  // writing them. Only a copy is sure to be on the disk.
  rewrite({}, ByteView(content).first(whole_bytes));
}

void RecordFile::append(ByteView record) {
  GROVE_ASSERT(file_.has_value());
  const Bytes bytes = framed(record);
  try {
    file_->write_at(size_bytes_, bytes);
    file_->sync();
  } catch (const UserError&) {
    // Its senders are told to try again, so a restart should not find it.
    std::error_code error;
    std::filesystem::resize_file(path_, size_bytes_, error);
    if (error) spdlog::error("cannot cut the failed record off {}: {}", path_.string(), error.message());
    throw;
  }
  size_bytes_ += bytes.size();
  mark(size_bytes_);
}

void RecordFile::replace(ByteView only_record) {
  // The new file may be shorter.
  mark(std::min<std::uint64_t>(marked_bytes(), file_header(spool_format).size()));
  mark_.sync();
  rewrite(frame_for(file_header(spool_format), only_record), only_record);
}

void RecordFile::rewrite(ByteView head, ByteView rest) {
  const std::filesystem::path next = path_.string() + ".next";
  std::filesystem::remove(next);
  file_.emplace(next, File::Mode::create_or_update);
  file_->write_at(0, head);
  file_->write_at(head.size(), rest);
  file_->sync();
  std::filesystem::rename(next, path_);
  storage::sync_folder(path_.parent_path());
  file_.emplace(path_, File::Mode::create_or_update);
  size_bytes_ = head.size() + rest.size();
  mark(size_bytes_);
}

}  // namespace grove::gateway
