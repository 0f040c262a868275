#include "nodes/replica/clock_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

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

}  // namespace

ClockFile::ClockFile(const std::filesystem::path& data_dir)
    : file_(data_dir / "clock"), boot_id_(read_first_line("/proc/sys/kernel/random/boot_id")) {}

std::optional<SealingClock::Memory> ClockFile::load() const {
  SealingClock::Memory memory;
  std::string boot_id;
  if (!(std::ifstream(file_) >> memory.unix_time >> memory.steady >> boot_id)) return std::nullopt;
  memory.is_of_this_boot = boot_id == boot_id_;
  return memory;
}

void ClockFile::keep(Micros unix_time, Micros now) {
  if (now < due_at_ && std::abs(unix_time - now - kept_offset_) <= second) return;
  if (writing_.valid() && writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  due_at_ = now + write_interval;
  kept_offset_ = unix_time - now;
  writing_ = std::async(std::launch::async, overwrite, file_,
                        fmt::format("{:20} {:20} {}\n", unix_time, now, boot_id_));
}

}  // namespace grove
