#pragma once

#include <filesystem>

#include "base/units.h"

namespace grove::gateway {

// A file in the spool's folder whose time says when the gateway last served. It is not synced, since an old
// time only makes a restart more careful.
class ServiceMark {
 public:
  explicit ServiceMark(const std::filesystem::path& folder) : file_(folder / "served") {}

  // `never` if it is not known.
  Micros absence() const;
  // Cheap to call often.
  void renew();
  void erase();

 private:
  std::filesystem::path file_;
  std::filesystem::file_time_type renewed_at_ = std::filesystem::file_time_type::min();
};

}  // namespace grove::gateway
