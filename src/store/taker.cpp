#include "store/taker.h"

#include <ranges>

namespace grove::store {
namespace {

using Kind = PeerMessage::Kind;

// The log shares the connection, and may have twice as much on its way.
constexpr std::uint64_t max_asked_bytes = 4 << 20;
constexpr Micros max_patience = 16 * second;

struct GiverGone : std::exception {};

bool covers(const BlockInfo& one, const BlockInfo& other) {
  return one.scope.level == other.scope.level && intersection(one.slots, other.slots) == other.slots;
}

bool overlap(const BlockScope& one, const BlockScope& other) {
  return one.level == other.level && !intersection(one.partition, other.partition).empty() &&
         one.after < other.through && other.after < one.through;
}

std::vector<BlockInfo> blocks_in(const BlockScope& scope, const Manifest& manifest) {
  std::vector<BlockInfo> found;
  std::ranges::copy_if(manifest.blocks, std::back_inserter(found),
                       [&](const BlockInfo& block) { return overlap(block.scope, scope); });
  return found;
}

// The least scope around this one that cuts through no block of either.
BlockScope shared_scope(BlockScope scope, const Manifest& one, const Manifest& other) {
  for (BlockScope before; std::exchange(before, scope) != scope;) {
    for (const Manifest* manifest : {&one, &other}) {
      for (const BlockInfo& block : blocks_in(scope, *manifest)) {
        scope.partition = {std::min(scope.partition.first, block.scope.partition.first),
                           std::max(scope.partition.end, block.scope.partition.end)};
        scope.after = std::min(scope.after, block.scope.after);
        scope.through = std::max(scope.through, block.scope.through);
      }
    }
  }
  return scope;
}

SlotRange slots_of(std::span<const BlockInfo> blocks) {
  SlotRange slots{no_round, 0};
  for (const BlockInfo& block : blocks)
    slots = {std::min(slots.first, block.slots.first), std::max(slots.end, block.slots.end)};
  return slots;
}

}  // namespace

bool Taker::may_replace_with(PeerId giver, const Manifest& manifest, LogIndex index) {
  const Round first = manifest.horizon.earliest();
  first_rounds_[giver] = manifest.flushed < index ? no_round : first;
  if (manifest.flushed < index) return false;
  const Snapshot own = store_.snapshot();
  // Half, since the replicas' clocks and milestones differ.
  const Micros expiry =
      std::max(expiry_, manifest.hours_kept_for ? unix_now_ - *manifest.hours_kept_for / 2 : 0);
  const bool is_excused = first <= manifest.present_before(expiry, expiry);
  holds_more_ = !is_excused && own.manifest().families != 0 && own.manifest().horizon.earliest() < first;
  if (is_excused || own.manifest().families != 0) return !holds_more_;
  // An empty store takes the longest history that it can get.
  return first_rounds_.size() >= givers_in_reach_ &&
         first == std::ranges::min(std::views::values(first_rounds_));
}

bool Taker::catch_up(PeerId giver, LogIndex index, bool has_leader) {
  return with_manifest(giver, has_leader ? Kind::manifest : Kind::any_manifest,
                       [&](const Manifest& manifest) {
                         if (!may_replace_with(giver, manifest, index)) return false;
                         const std::vector<BlockInfo> lacking = store_.lacking(manifest);
                         store_.expire(manifest.horizon);  // An old disk may need the room.
                         // A block that nobody has any more must not keep this replica out for good.
                         std::vector<BlockInfo> lost;
                         for (const BlockInfo& block : fetch(giver, lacking)) {
                           std::set<PeerId>& givers = damaged_at_[block.name()];
                           givers.insert(giver);
                           if (givers.size() >= peer_count_) lost.push_back(block);
                         }
                         if (!store_.install(manifest, lost)) return false;
                         damaged_at_.clear();
                         first_rounds_.clear();
                         return true;
                       });
}

bool Taker::mend(PeerId giver) {
  return with_manifest(giver, Kind::manifest, [&](const Manifest& manifest) {
    std::vector<BlockInfo> same = store_.damaged();
    std::erase_if(same,
                  [&](const BlockInfo& block) { return std::ranges::count(manifest.blocks, block) == 0; });
    const std::size_t damaged_there = fetch(giver, same).size();
    const std::vector<BlockInfo> damaged = store_.damaged();
    if (damaged.size() <= damaged_there) return damaged.empty();
    // The giver has cut the same results into other files. It may lack only what this store lacks too.
    if (!may_replace_with(giver, manifest, 0)) return false;
    const std::vector<BlockInfo> lost = fetch(giver, store_.lacking(manifest));
    const auto is_lost_here = [&](const BlockInfo& block) {
      return std::ranges::any_of(damaged, [&](const BlockInfo& own) { return covers(own, block); });
    };
    if (lost.size() < damaged.size() && std::ranges::all_of(lost, is_lost_here))
      return store_.install(manifest, lost) && lost.empty();
    for (const BlockInfo& block : damaged) mend_part(giver, manifest, block);
    return store_.damaged().empty();
  });
}

void Taker::mend_part(PeerId giver, const Manifest& manifest, const BlockInfo& damaged) {
  const Manifest present = store_.snapshot().manifest();
  const BlockScope scope = shared_scope(damaged.scope, present, manifest);
  const std::vector<BlockInfo> own = blocks_in(scope, present);
  const Manifest part{.blocks = blocks_in(scope, manifest)};
  // Both must have flushed all those entries, and retention must have taken nothing of them.
  const SlotRange slots = slots_of(own);
  if (std::ranges::count(own, damaged) == 0 || scope.through > std::min(present.flushed, manifest.flushed) ||
      slots != slots_of(part.blocks) || manifest.has_passed(scope.level, {slots.first, slots.first + 1}))
    return;
  if (fetch(giver, store_.lacking(part)).empty()) std::ignore = store_.exchange(own, part.blocks);
}

bool Taker::with_manifest(PeerId giver, Kind kind, absl::FunctionRef<bool(const Manifest&)> work) {
  bool is_done = false;
  try {
    line_.send(giver, {kind, next_number_});
    is_done = work(decode_manifest(await(next_number_++).content));
    patience_ = second;
  } catch (const GiverGone&) {
    is_done = false;
  }
  bytes_left_ = 0;
  line_.send(giver, {Kind::done});
  return is_done;
}

std::vector<BlockInfo> Taker::fetch(PeerId giver, const std::vector<BlockInfo>& blocks) {
  bytes_left_ = 0;
  for (const BlockInfo& block : blocks) bytes_left_ += block.bytes;
  std::vector<BlockInfo> damaged;
  for (const BlockInfo& block : blocks) {
    bool has_arrived = false;
    try {
      store_.receive(block, [&](absl::FunctionRef<void(ByteView)> take) {
        fetch_pieces(giver, block, take);
        has_arrived = true;
      });
    } catch (const DamagedBlock&) {
      if (has_arrived) line_.send(giver, {.kind = Kind::check, .block = block});
      damaged.push_back(block);
    }
  }
  return damaged;
}

void Taker::fetch_pieces(PeerId giver, const BlockInfo& block, absl::FunctionRef<void(ByteView)> take) {
  std::uint64_t awaited = next_number_;
  for (std::uint64_t asked = 0, taken = 0; taken < block.bytes; taken += piece_bytes) {
    for (; asked < std::min(block.bytes, taken + max_asked_bytes); asked += piece_bytes)
      line_.send(giver, {Kind::piece, next_number_++, block, asked});
    const PeerMessage piece = await(awaited++);
    if (piece.kind == Kind::damaged) throw DamagedBlock(block, "so is the other replica's copy");
    take(piece.content);
    bytes_left_ -= piece.content.size();
  }
}

PeerMessage Taker::await(std::uint64_t number) {
  while (std::optional<PeerMessage> message = line_.receive(patience_)) {
    if (message->number != number) continue;
    if (message->kind == Kind::answer && message->content.empty()) throw GiverGone();
    return std::move(*message);
  }
  patience_ = std::min(2 * patience_, max_patience);  // The link may be slow.
  throw GiverGone();
}

}  // namespace grove::store
