#pragma once

#include <array>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "model/moments/cover.h"
#include "model/moments/forecast.h"

namespace grove {

// The order of the codes of a partial's records. Both orders have the same codes, and so the same size.
enum class RecordOrder : std::uint8_t {
  lanes,      // Many series side by side, so that vectors can code them. A cover of a few goes by series.
  by_series,  // Always one series after another, as in logs before format 10.
};

// What both ends of a stream have learnt about one series of one cover.
struct SeriesModel {
  SeriesModel() = default;
  SeriesModel(const CoverSeries& part, RecordShape shape);

  [[gnu::always_inline]] void expect_count(std::uint32_t count) {
    last_count = count;
    if (count > 0) sum.rescale(std::exchange(sum_count, count), count);
    if (count > 1) spread.rescale(std::exchange(spread_count, count - 1), count - 1);
  }

  Forecast skipped;
  Forecast sum;
  Forecast spread;
  std::uint32_t last_count = 0;
  // How many readings the two forecasts are for. An empty record teaches neither, and one reading has no
  // spread.
  std::uint32_t sum_count = 0;
  std::uint32_t spread_count = 0;

  GROVE_FIELDS(skipped, sum, spread, last_count, sum_count, spread_count)
  bool operator==(const SeriesModel&) const = default;
};

// The SeriesModels of eight neighbouring series, with each field in a vector. A lane that is not in use is 0.
struct alignas(64) ModelGroup {
  static constexpr std::size_t lanes = 8;
  using Column = std::array<std::uint64_t, lanes>;

  // The words of a PackedForecast.
  struct Forecasts {
    Column level;
    Column steady;
    Column jolted;
  };

  // A byte each for the count_bits, sum_bits, square_bits and sum_at of its RecordShape, and then its
  // sensors.
  Column shape;
  Column last_count;
  Column term_counts;  // sum_count in the lower half, and spread_count in the upper.
  Forecasts sum;
  Forecasts spread;
  Forecasts skipped;
};

// The models of all series of one cover, each kept as its way of coding needs it.
class SeriesModels {
 public:
  // With fewer series, the vectors' fixed cost for each round is more than they save. This is part of the
  // format, since it decides the order of the codes.
  static constexpr std::size_t least_in_lanes = 8;

  struct Single {
    SeriesModel model;
    std::size_t index = 0;  // Into the cover's series.
  };

  SeriesModels() = default;
  // They have learnt nothing yet.
  SeriesModels(const Cover& cover, RecordOrder order);

  std::size_t size() const { return size_; }
  RecordOrder order() const { return order_; }

  SeriesModel get(std::size_t index) const;
  void set(std::size_t index, const SeriesModel& model);
  void copy(std::size_t index, const SeriesModels& from, std::size_t from_index);
  // Its next record is expected to have no reading.
  void forget_count(std::size_t index);

  // If there are any, each series has a lane. Those of the series that go one by one are not in use.
  std::span<ModelGroup> in_lanes() { return groups_; }
  // In the cover's order. Beside lanes, these are the series whose records are too wide for one.
  std::span<Single> one_by_one() { return singles_; }

  // Both are of the same cover. It may be false of two that would code alike.
  bool has_learnt_the_same(const SeriesModels& other) const;

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  bool is_in_lane(std::size_t index) const;
  std::size_t single_of(std::size_t index) const;

  std::vector<ModelGroup> groups_;
  std::vector<Single> singles_;
  std::uint32_t size_ = 0;
  RecordOrder order_ = RecordOrder::lanes;
};

// Its copies are cheap, since they share the models until one changes them. Another thread may read a copy,
// but only one makes, changes and destroys them.
class SharedModels {
 public:
  SharedModels() = default;

  const SeriesModels& operator*() const { return *models_; }
  const SeriesModels* operator->() const { return models_.get(); }
  SeriesModels& edit() {
    if (models_.use_count() > 1) models_ = std::make_shared<SeriesModels>(*models_);
    return *models_;
  }

 private:
  std::shared_ptr<SeriesModels> models_ = std::make_shared<SeriesModels>();
};

}  // namespace grove
