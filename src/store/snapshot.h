#pragma once

#include "model/moments/round_set.h"
#include "store/block.h"
#include "store/manifest.h"
#include "store/tail.h"

namespace grove::store {

// A manifest with its files open.
struct BlockSet {
  Manifest manifest;
  std::vector<std::shared_ptr<const Block>> blocks;  // In the manifest's order.

  // Opens those that `earlier` does not have.
  static std::shared_ptr<const BlockSet> open(const Folder& folder, Manifest manifest,
                                              const BlockSet& earlier);
  // Null if it is not among them.
  std::shared_ptr<const Block> find(const BlockInfo& info) const;
};

// The results as of one log entry. It never changes, and any thread may read it. It keeps its files' space
// and its tails' memory from being freed, so a stream takes a new one as it goes.
class Snapshot {
 public:
  Snapshot(std::shared_ptr<const BlockSet> flushed, std::vector<Tail> tails, LogIndex applied,
           RoundClock clock)
      : flushed_(std::move(flushed)), tails_(std::move(tails)), applied_(applied), levels_(clock) {}
  // What is flushed in a folder that another process may be writing. It changes nothing.
  static Snapshot of_folder(const Folder& folder);

  LogIndex applied() const { return applied_; }
  const Levels& levels() const { return levels_; }
  const BlockSet& flushed() const { return *flushed_; }
  const Manifest& manifest() const { return flushed_->manifest; }
  std::span<const Tail> tails() const { return tails_; }
  // Those that may have a cell in these slots.
  std::vector<const Block*> blocks_in(std::size_t level, SlotRange slots) const;

  // Retention has dropped the level's rounds before this one.
  Round kept_from(std::size_t level = 0) const { return manifest().kept_from[level]; }
  // The most of these rounds that can be added up: an end among dropped rounds moves in to a whole slot.
  RoundRange answerable(RoundRange rounds) const;

  // The first of these rounds with a reading. Among dropped rounds, the first whose minute or hour has one.
  std::optional<Round> first_occupied(RoundRange rounds, SeriesId series = all_series) const;
  // The last of these rounds that is kept and has a reading.
  std::optional<Round> last_occupied(RoundRange rounds, SeriesId series = all_series) const;
  // Those of these rounds that are kept and have a reading, or the first `most` of them.
  RoundSet occupied(RoundRange rounds, std::size_t most, SeriesId series = all_series) const;

 private:
  std::size_t finest_level_at(Round round) const;
  std::optional<Slot> first_slot(std::size_t level, SlotRange slots, SeriesId series) const;

  std::shared_ptr<const BlockSet> flushed_;
  std::vector<Tail> tails_;
  LogIndex applied_;
  Levels levels_;
};

}  // namespace grove::store
