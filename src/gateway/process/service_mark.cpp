#include "gateway/process/service_mark.h"

#include <fstream>

namespace grove::gateway {
namespace {

using Clock = std::filesystem::file_time_type::clock;

constexpr std::chrono::seconds renewal_period{1};

}  // namespace

Micros ServiceMark::absence() const {
  std::error_code error;
  const auto served_at = std::filesystem::last_write_time(file_, error);
  if (error || served_at > Clock::now()) return never;
  const auto absence = Clock::now() - served_at;
  // A machine without a battery starts its clock again where that stopped.
  if (absence >= std::chrono::steady_clock::now().time_since_epoch()) return never;
  return std::chrono::duration_cast<std::chrono::microseconds>(absence).count();
}

void ServiceMark::renew() {
  if (const auto now = Clock::now(); now >= renewed_at_ + renewal_period || now < renewed_at_) {
    renewed_at_ = now;
    std::ofstream(file_).flush();
  }
}

void ServiceMark::erase() {
  std::error_code ignored;  // Where nothing can be removed, it cannot have been renewed either.
  std::filesystem::remove(file_, ignored);
  renewed_at_ = std::filesystem::file_time_type::min();
}

}  // namespace grove::gateway
