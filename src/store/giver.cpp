#include "store/giver.h"

namespace grove::store {
namespace {

using Kind = PeerMessage::Kind;

constexpr Micros longest_idle_loan = 30 * second;

PeerMessage piece_of(const Block& block, const PeerMessage& request) try {
  require_format(request.offset < block.info().bytes, "a piece is outside its block");
  if (block.is_damaged()) return {Kind::damaged, request.number};
  Bytes piece(std::min(piece_bytes, block.info().bytes - request.offset));
  block.read_bytes(request.offset, piece);
  return {.number = request.number, .content = std::move(piece)};
} catch (const DamagedBlock&) {
  return {Kind::damaged, request.number};
}

}  // namespace

std::optional<PeerMessage> Giver::answer(PeerId taker, const PeerMessage& request, bool is_in_step,
                                         Micros now) {
  PeerMessage refusal{.number = request.number};
  Loan& loan = loans_[taker];
  loan.used_at = now;
  const std::shared_ptr<const Block> block = loan.blocks.find(request.block);
  switch (request.kind) {
    case Kind::manifest:
      if (!is_in_step) return refusal;
      [[fallthrough]];
    case Kind::any_manifest:
      loan.blocks = store_.snapshot().flushed();
      return PeerMessage{.number = request.number, .content = encode_manifest(loan.blocks.manifest)};
    case Kind::piece:
      return block ? piece_of(*block, request) : refusal;
    case Kind::check:
      if (block) block->check();
      return std::nullopt;
    default:
      loans_.erase(taker);
      return std::nullopt;
  }
}

void Giver::forget_idle(Micros now) {
  std::erase_if(loans_, [&](const auto& loan) { return now - loan.second.used_at > longest_idle_loan; });
}

}  // namespace grove::store
