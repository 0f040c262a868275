#pragma once

#include <optional>
#include <vector>

#include "model/moments/wave_codec.h"

namespace grove {

// How many covers a stream remembers. A relay has hundreds of links, so each keeps only a few times what it
// carries in a round.
enum class CoverMemory : std::uint8_t { of_log, of_link };

// The covers that a stream has named, the last used first, with what it has learnt about each. Both ends keep
// the same, so a partial refers to its cover by position.
class CoverSlots {
 public:
  static constexpr std::size_t max_slots = 64;

  struct Slot {
    CoverRef cover;
    Round next_round = no_round;  // After the last that the models saw.
    SensorSet silent;
    SharedModels models;
    WaveCodec waves;
    // For an encoder alone: those that it has coded although it was offered another stream's bytes.
    Round recoded_rounds = 0;
  };

  CoverSlots() = default;
  explicit CoverSlots(CoverMemory memory) : memory_(memory) {}
  explicit CoverSlots(RecordOrder order) : order_(order) {}

  bool is_of_link() const { return memory_ == CoverMemory::of_link; }
  std::size_t size() const { return slots_.size(); }
  std::size_t series_count() const;  // Of all slots together.
  std::optional<std::size_t> find(const CoverRef& cover) const;
  // Each of the series as the last used cover has it that has it at all, or null.
  std::vector<const CoverSeries*> last_of(const SensorSet& series) const;
  const Slot& last_used() const { return slots_.front(); }
  // These two return the slot, which is now the first.
  Slot& use(std::size_t position);
  Slot& add(CoverRef cover);

  void save(ByteWriter& out) const;
  void load(ByteReader& in, bool has_waves);

 private:
  void make_room_for(const Cover& cover);

  CoverMemory memory_ = CoverMemory::of_log;
  RecordOrder order_ = RecordOrder::lanes;
  std::vector<Slot> slots_;
};

}  // namespace grove
