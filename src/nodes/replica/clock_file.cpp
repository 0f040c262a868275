#include "nodes/replica/clock_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>
#include <sstream>

#include "io/deploy/files.h"
#include "io/net/descriptor.h"

namespace grove {
namespace {

constexpr Micros write_interval = 10 * second;

// In place, so that a power cut leaves the older line and not an empty file.
bool overwrite(const std::filesystem::path& file, const std::string& line) {
  const Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return out && ::write(out.get(), line.data(), line.size()) == std::ssize(line);
}

constexpr std::size_t times_bytes = 20 + 1 + 20;
constexpr std::size_t fields_bytes = times_bytes + 1 + 36;

// It covers the times. A damaged boot id only looks like a boot.
std::string with_checksum(std::string_view fields) {
  boost::crc_32_type checksum;
  checksum.process_bytes(fields.data(), std::min(fields.size(), times_bytes));
  return fmt::format("{} {:08x}", fields, checksum.checksum());
}

// A damaged time would pass for a leap of the clocks, and hold rounds up. Earlier releases wrote no checksum.
bool is_sound(std::string_view line) {
  return line.size() == fields_bytes || line == with_checksum(line.substr(0, fields_bytes));
}

}  // namespace

ClockFile::ClockFile(const std::filesystem::path& data_dir)
    : file_(data_dir / "clock"), boot_id_(read_first_line("/proc/sys/kernel/random/boot_id")) {}

std::optional<SealingClock::Memory> ClockFile::load() const {
  SealingClock::Memory memory;
  std::string boot_id;
  std::string line;
  if (std::ifstream in(file_); !std::getline(in, line) || !is_sound(line)) return std::nullopt;
  if (!(std::istringstream(line) >> memory.unix_time >> memory.steady >> boot_id)) return std::nullopt;
  memory.is_of_this_boot = boot_id == boot_id_;
  return memory;
}

void ClockFile::keep(Micros unix_time, Micros now) {
  if (now < due_at_ && std::abs(unix_time - now - kept_offset_) <= second) return;
  if (writing_.valid() && writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  due_at_ = now + write_interval;
  kept_offset_ = unix_time - now;
  writing_ = std::async(std::launch::async, overwrite, file_,
                        with_checksum(fmt::format("{:20} {:20} {:36}", unix_time, now, boot_id_)) + '\n');
}

}  // namespace grove
