#pragma once

#include <array>
#include <memory>

#include "model/campus/campus.h"
#include "model/moments/cover.h"

namespace grove {

// Whether a cover's series are as the campus has them. That takes a look at each, and the same few large
// covers come again and again, so it remembers the last that fitted.
class FittingCovers {
 public:
  bool fits(const CoverRef& cover, const std::shared_ptr<const Campus>& campus);

 private:
  struct Known {
    std::weak_ptr<const Cover> cover;
    std::weak_ptr<const Campus> campus;
  };

  std::array<Known, 16> known_;
  std::size_t oldest_ = 0;
};

}  // namespace grove
