#pragma once

#include <vector>

#include "model/moments/record_codec.h"

namespace grove {

// The waves of the partials that have one cover, in one stream. Both ends keep the same. Only changes in the
// list of waves and in their series are spelled out, so a wave without readings costs nothing.
class WaveCodec {
 public:
  // `models` are those of the partial's own records, which come first. A series that joins a wave starts from
  // what they, or a nearer wave, have learnt. `follows` says that the last partial ended where this begins.
  void encode(ByteWriter& out, const Partial& partial, const SeriesModels& models, bool follows);
  // Fills partial.waves, unless their records would pass `max_bytes`. Throws MalformedInput.
  void decode(ByteReader& in, Partial& partial, const SeriesModels& models, bool follows,
              std::size_t max_bytes);

  std::size_t model_count() const;
  void save(ByteWriter& out) const;
  void load(ByteReader& in, const Cover& cover, RecordOrder order);

 private:
  struct Wave {
    Round shift = 0;
    SensorSet series;
    CoverRef cover;
    SeriesModels models;
  };

  bool is_as_before(const Partial& partial) const;
  // Moves the wave with this shift from `former` to the end of waves_, or adds an empty one.
  Wave& carry_over(std::vector<Wave>& former, Round shift);
  // For the last of waves_.
  void set_series(SensorSet series, const Cover& cover, const SeriesModels& models);

  std::vector<Wave> waves_;
};

}  // namespace grove
