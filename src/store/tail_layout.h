#pragma once

#include "store/packed_run.h"
#include "store/tail.h"
#include "store/tail_memory.h"

// What the writer and the readers of a tail agree on.
namespace grove::store {

// Within its family, in which all_series is alone.
inline SeriesId number_of(SeriesId series) { return series == all_series ? 0 : series % in_family(1, 0); }

#pragma pack(push, 4)
// It follows its run's cells, and so is the slack that loading them needs.
struct Tail::Label {
  static constexpr std::uint16_t unknown_lead = std::numeric_limits<std::uint16_t>::max();

  // It lies between a subtotal's cell and its label.
  struct Subtotal {
    Round first;
    Link before;  // The run before the first that it stands for.
  };

  Round end;
  Link previous;
  Packing packing;
  std::uint16_t cell_count : 15;
  bool is_subtotal : 1;
  // By how many rounds the earlier runs of the series may end later than this one. A reader of new rounds can
  // thus stop early.
  std::uint16_t lead;

  static Label at(const std::uint8_t* place) {
    static_assert(sizeof(Label) >= packing_slack && sizeof(Label) % TailMemory::alignment == 0);
    Label label;
    std::memcpy(static_cast<void*>(&label), place, sizeof label);
    return label;
  }
  static Label at(const TailMemory& memory, Link link) { return at(memory.at(offset_of(link))); }
  static std::size_t offset_of(Link link) { return std::size_t{link} * TailMemory::alignment; }

  // From the run's first byte to the label.
  std::size_t bytes_before() const {
    constexpr std::size_t unit = TailMemory::alignment;
    const Packing sizes = packing;
    return (cell_count * sizes.bytes_of_cell() + unit - 1) / unit * unit +
           (is_subtotal ? sizeof(Subtotal) : 0);
  }
  // Neither this run nor an earlier one of its series ends later. `most` is the end of the whole tail.
  Round latest_end(Round most) const { return lead == unknown_lead ? most : end + lead; }
};
#pragma pack(pop)

}  // namespace grove::store
