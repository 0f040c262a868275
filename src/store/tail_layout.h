#pragma once

#include <new>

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
  std::uint16_t round_count;  // 0 for a subtotal.
  // By how many rounds the earlier runs of the series may end later than this one. A reader of new rounds can
  // thus stop early.
  std::uint16_t lead;

  static const Label& at(const TailMemory& memory, Link link) {
    static_assert(sizeof(Label) >= packing_slack && alignof(Label) == TailMemory::alignment);
    return *std::launder(reinterpret_cast<const Label*>(memory.at(offset_of(link))));
  }
  static std::size_t offset_of(Link link) { return std::size_t{link} * TailMemory::alignment; }

  // From a run's first byte to its label.
  static std::size_t bytes_before(Packing packing, std::size_t round_count) {
    constexpr std::size_t unit = TailMemory::alignment;
    const std::size_t bytes = std::max<std::size_t>(round_count, 1) * packing.bytes_of_cell();
    return (bytes + unit - 1) / unit * unit + (round_count == 0 ? sizeof(Subtotal) : 0);
  }

  bool is_subtotal() const { return round_count == 0; }
  const std::uint8_t* place() const { return reinterpret_cast<const std::uint8_t*>(this); }
  const Subtotal& subtotal() const {
    return *std::launder(reinterpret_cast<const Subtotal*>(place() - sizeof(Subtotal)));
  }
  Round first() const { return is_subtotal() ? subtotal().first : end - round_count; }
  PackedRun run() const {
    return {{first(), end}, place() - bytes_before(packing, round_count), packing, is_subtotal()};
  }
  // Neither this run nor an earlier one of its series ends later. `most` is the end of the whole tail.
  Round latest_end(Round most) const { return lead == unknown_lead ? most : end + lead; }
};
#pragma pack(pop)

}  // namespace grove::store
