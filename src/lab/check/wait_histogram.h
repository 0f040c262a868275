#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace grove::check {

// Waits, to within 1.6%. Histograms from different hosts add up.
class WaitHistogram {
 public:
  // A wait of `never` is infinite.
  void add(Micros wait, std::uint64_t readings);
  WaitHistogram& operator+=(const WaitHistogram& other);

  // Rounded up. `never` if it is infinite, and nullopt if there are no waits.
  std::optional<Micros> quantile(double share) const;
  // Likewise.
  std::optional<Micros> mean() const;

  void write(ByteWriter& out) const;
  static WaitHistogram read(ByteReader& in);
  friend void encode(ByteWriter& out, const WaitHistogram& histogram) { histogram.write(out); }
  friend void decode(ByteReader& in, WaitHistogram& histogram) { histogram = read(in); }

 private:
  std::vector<std::uint64_t> buckets_;
  std::uint64_t infinite_ = 0;
};

}  // namespace grove::check
