#include "clients/gateway/spool/service_mark.h"

#include <fstream>

namespace grove::gateway {
namespace {

using Clock = std::filesystem::file_time_type::clock;

constexpr std::chrono::seconds renewal_period{10};

}  // namespace

Micros ServiceMark::absence() const {
  std::error_code error;
  const auto served_at = std::filesystem::last_write_time(file_, error);
  if (error || served_at > Clock::now()) return never;
  return std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - served_at).count();
}

void ServiceMark::renew() {
  if (const auto now = Clock::now(); now >= renewed_at_ + renewal_period || now < renewed_at_) {
    renewed_at_ = now;
    std::ofstream(file_).flush();
  }
}

}  // namespace grove::gateway
