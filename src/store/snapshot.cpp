#include "store/snapshot.h"

#include "store/block_cursor.h"

namespace grove::store {

std::shared_ptr<const BlockSet> BlockSet::open(const Folder& folder, Manifest manifest,
                                               const BlockSet& earlier) {
  auto set = std::make_shared<BlockSet>(BlockSet{std::move(manifest)});
  for (const BlockInfo& info : set->manifest.blocks) {
    const std::shared_ptr<const Block> known = earlier.find(info);
    set->blocks.push_back(known ? known : std::make_shared<Block>(folder, info));
  }
  return set;
}

std::shared_ptr<const Block> BlockSet::find(const BlockInfo& info) const {
  const auto found = std::ranges::lower_bound(blocks, info.scope.key(), {},
                                              [](const auto& block) { return block->info().scope.key(); });
  return found != blocks.end() && (*found)->info() == info ? *found : nullptr;
}

Snapshot Snapshot::of_folder(const Folder& folder) {
  auto set = BlockSet::open(folder, read_manifest(folder), {});
  // A block may have been merged away before it was opened.
  while (std::ranges::any_of(set->blocks, &Block::is_damaged)) {
    Manifest newer = read_manifest(folder);
    if (newer.blocks == set->manifest.blocks) break;
    set = BlockSet::open(folder, std::move(newer), *set);
  }
  return {set, {}, set->manifest.flushed, set->manifest.clock};
}

std::vector<const Block*> Snapshot::blocks_in(std::size_t level, SlotRange slots) const {
  std::vector<const Block*> found;
  for (std::size_t i = 0; i < manifest().blocks.size(); ++i) {
    const BlockInfo& info = manifest().blocks[i];
    if (info.scope.level == level && !intersection(info.slots, slots).empty())
      found.push_back(flushed_->blocks[i].get());
  }
  return found;
}

std::size_t Snapshot::finest_level_at(Round round) const {
  std::size_t level = 0;
  while (round < kept_from(level)) ++level;
  return level;
}

RoundRange Snapshot::answerable(RoundRange rounds) const {
  rounds = intersection(rounds,
                        {std::max(kept_from(levels_.count() - 1), manifest().horizon.earliest()), no_round});
  const auto whole_at = [&](Round round) {
    const std::size_t level = finest_level_at(round);
    return levels_.rounds_of(level, levels_.whole_slots(level, rounds));
  };
  const Round first = whole_at(rounds.first).first;
  return {first, std::max(first, whole_at(rounds.end).end)};
}

std::optional<Slot> Snapshot::first_slot(std::size_t level, SlotRange slots, SeriesId series) const {
  const Slot none = slots.end;
  for (const Block* block : blocks_in(level, slots))
    slots.end =
        BlockCursor(*block).first_slot(series, intersection(slots, block->info().slots)).value_or(slots.end);
  for (const Tail& tail : tails_) {
    if (const std::optional<Round> first = tail.first_round(series, levels_.rounds_of(level, slots)))
      slots.end = levels_.slot_of(level, *first);
  }
  return slots.end == none ? std::nullopt : std::optional(slots.end);
}

std::optional<Round> Snapshot::first_occupied(RoundRange rounds, SeriesId series) const {
  for (std::size_t level = levels_.count(); level-- > 0;) {
    const RoundRange part =
        intersection(rounds, {kept_from(level), level == 0 ? no_round : kept_from(level - 1)});
    if (part.empty()) continue;
    const SlotRange slots{levels_.slot_of(level, part.first), levels_.slot_of(level, part.end - 1) + 1};
    if (const std::optional<Slot> slot = first_slot(level, slots, series))
      return std::max(part.first, levels_.first_round(level, *slot));
  }
  return std::nullopt;
}

std::optional<Round> Snapshot::last_occupied(RoundRange rounds, SeriesId series) const {
  rounds = intersection(rounds, {kept_from(), no_round});
  std::optional<Round> last;
  const auto take = [&](std::optional<Round> later) {
    if (later) rounds.first = last.emplace(*later) + 1;
  };
  for (const Tail& tail : tails_) take(tail.last_round(series, rounds));
  const std::vector<const Block*> blocks = blocks_in(0, rounds);
  std::for_each(blocks.rbegin(), blocks.rend(),
                [&](const Block* block) { take(BlockCursor(*block).last_slot(series, rounds)); });
  return last;
}

RoundSet Snapshot::occupied(RoundRange rounds, std::size_t most, SeriesId series) const {
  rounds = intersection(rounds, {kept_from(), no_round});
  std::vector<Round> found;
  const auto keep_first = [&] {
    std::ranges::sort(found);
    found.erase(std::ranges::unique(found).begin(), found.end());
    if (found.size() <= most) return;
    rounds.end = std::min(rounds.end, found[most]);
    found.resize(most);
  };
  Run run;
  for (const Block* block : blocks_in(0, rounds)) {
    BlockCursor cursor(*block);
    for (SlotRange rest = block->info().slots; cursor.seek(series, intersection(rest, rounds));) {
      cursor.read(rounds, run);
      found.insert(found.end(), run.slots.begin(), run.slots.end());
      if (found.size() / 2 >= most) keep_first();
      rest.first = cursor.slots().end;
    }
  }
  for (const Tail& tail : tails_) {
    // A tail gives its last rounds first, so it is asked for ever longer parts until there are enough.
    RoundRange rest = intersection(rounds, tail.rounds());
    for (Round length = std::min<Round>(most, rest.size()) + 1; !rest.empty(); length *= 2) {
      const RoundRange part{rest.first, rest.first + std::min(length, rest.size())};
      tail.for_each(series, part, [&](Round round, const Cell&) { found.push_back(round); });
      keep_first();
      rest = intersection({part.end, rest.end}, rounds);
      rest.first = tail.first_round(series, rest).value_or(rest.end);
    }
  }
  keep_first();
  RoundSet set;
  for (const Round round : found) set.add({round, round + 1});
  return set;
}

}  // namespace grove::store
