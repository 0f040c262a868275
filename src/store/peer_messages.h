#pragma once

#include "store/block_format.h"

// What a Taker and a Giver say to each other. Messages may be lost, but keep their order.
namespace grove::store {

using PeerId = std::uint32_t;

inline constexpr std::uint64_t piece_bytes = 256 << 10;

struct PeerMessage {
  enum class Kind : std::uint8_t {
    answer,        // To the request of the same number. It has no content if the giver cannot help.
    manifest,      // Only from a giver whose log is the leader's. It keeps those blocks for the taker.
    any_manifest,  // The same from any giver, while there is no leader.
    piece,         // The block's bytes from the offset on. `damaged` may come in place of the answer.
    damaged,
    check,  // The block's bytes were wrong, so the giver should read it through. No answer.
    done,   // No answer.
    last = done,
  };

  Kind kind = Kind::answer;
  std::uint64_t number = 0;
  BlockInfo block;
  std::uint64_t offset = 0;
  Bytes content;

  bool is_request() const { return kind != Kind::answer && kind != Kind::damaged; }
  GROVE_FIELDS(kind, number, block, offset, content)
};

}  // namespace grove::store
