#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "model/moments/bands.h"
#include "model/moments/bits.h"
#include "model/moments/extremes.h"
#include "model/moments/sensor_set.h"

namespace grove {

inline constexpr std::uint64_t max_steps = std::uint64_t{1} << 53;

struct CoverSeries {
  SeriesId series = 0;
  std::uint32_t count = 0;
  std::uint64_t steps = 0;
  bool has_extremes = false;
  std::uint8_t band_count = 0;

  // `metric` is a Metric or a LeaseRun.
  static CoverSeries of(SeriesId series, std::uint32_t count, const auto& metric) {
    return {series, count, metric.steps, metric.has_extremes, grove::band_count(metric.band_edges)};
  }

  // All that it has of its metric, as one number.
  std::uint64_t packed_metric() const {
    return flagged_steps(*this) | std::uint64_t{band_count} << band_count_shift;
  }
  void unpack_metric(std::uint64_t packed) {
    band_count = static_cast<std::uint8_t>(packed >> band_count_shift);
    set_flagged_steps(*this, packed % (std::uint64_t{1} << band_count_shift));
  }

  bool operator==(const CoverSeries&) const = default;
};

// The fewest bits that always hold each field of one series' record. In memory a field takes whole bytes.
struct RecordShape {
  std::uint8_t count_bits = 0;
  std::uint8_t sum_bits = 0;
  std::uint8_t square_bits = 0;
  std::uint8_t sum_at = 0;
  std::uint8_t squares_at = 0;
  std::uint8_t bytes = 0;
  std::uint32_t bytes_before = 0;  // Of one round of the series before it.

  bool fits_a_word() const { return square_bits <= 64; }
  bool operator==(const RecordShape&) const = default;
};

// The sensors that a partial speaks for. It says all that is needed to merge, so relays need no campus.
struct Cover {
  SensorSet sensors;
  // Incarnations only rise, so this equals the ledger's sum only if no sensor has been fenced since.
  std::uint64_t incarnation_sum = 0;
  std::vector<CoverSeries> series;  // In increasing order of id.

  // Set by make_cover.
  std::vector<RecordShape> shapes;           // For each of the series.
  std::vector<std::uint32_t> with_extremes;  // The indexes of those series that have them.
  std::vector<std::uint32_t> with_bands;     // Likewise.
  std::size_t bands_per_round = 0;
  std::size_t bits_per_round = 0;
  std::size_t bytes_per_round = 0;
  std::size_t hash = 0;

  // About what a round takes on a link if coding gains nothing.
  std::size_t plain_bytes_per_round() const { return bytes_per_round + bands_per_round; }

  bool operator==(const Cover&) const = default;
};

using CoverRef = std::shared_ptr<const Cover>;

inline bool same_cover(const CoverRef& one, const CoverRef& other) {
  return one == other || (one->hash == other->hash && *one == *other);
}

// `series` may be in any order, and may name a series more than once.
CoverRef make_cover(SensorSet sensors, std::uint64_t incarnation_sum, std::vector<CoverSeries> series);

// The same for what a peer or a disk gave. Throws MalformedInput.
CoverRef make_checked_cover(SensorSet sensors, std::uint64_t incarnation_sum,
                            std::vector<CoverSeries> series);

// The same sensors, with only these of the series. Throws MalformedInput if the cover lacks one.
CoverRef narrow_cover(const Cover& cover, const SensorSet& series);
SensorSet series_ids(const Cover& cover);

// Finds series in a cover, in increasing order. Each search goes on from the last, so a near one takes a step
// or two.
class SeriesFinder {
 public:
  explicit SeriesFinder(const Cover& cover) : series_(cover.series) {}

  // Its index into cover.series.
  std::optional<std::size_t> find(SeriesId id) {
    for (std::size_t step = 1; at_ < series_.size() && series_[at_].series < id;) {
      const bool fits = at_ + step <= series_.size() && series_[at_ + step - 1].series < id;
      at_ += fits ? step : 0;
      step = fits ? 2 * step : 1;
    }
    return at_ < series_.size() && series_[at_].series == id ? std::optional(at_) : std::nullopt;
  }

 private:
  std::span<const CoverSeries> series_;
  std::size_t at_ = 0;
};

// Null if any two of them share a sensor.
CoverRef merge_covers(std::span<const CoverRef> covers);

void encode(ByteWriter& out, const Cover& cover);
CoverRef decode_cover(ByteReader& in);

}  // namespace grove
