#pragma once

#include "model/moments/round_set.h"
#include "store/block_format.h"
#include "store/folder.h"
#include "store/levels.h"
#include "store/summary.h"

namespace grove::store {

inline constexpr const char* manifest_name = "manifest";

// The campus had passed the rounds before `present` by this time.
struct Milestone {
  Micros unix_time = 0;
  Round present = 0;

  GROVE_FIELDS(unix_time, present)
};

// What a store has on disk. Every change is one replacement of it.
struct Manifest {
  RoundClock clock;
  LogIndex flushed = 0;       // The blocks hold each entry up to this one once, and no later one.
  Micros flushed_unix = 0;    // When that entry was written.
  SeriesId series_end = 0;    // No series from it on has had a cell.
  std::uint8_t families = 0;  // A bit for each that has had a cell.
  // What retention has asked for. More may be kept, to fill a slot or to stand in for a coarser level.
  Horizon horizon;
  // By level: retention has dropped the rounds before it. It never falls, and is no higher at a coarser
  // level.
  std::vector<Round> kept_from = std::vector<Round>(max_levels);
  std::vector<BlockInfo> blocks;      // In order of their scopes' keys.
  std::vector<Milestone> milestones;  // Of some flushes, in order. They thin out with age.
  // Dropped rounds near which a range can still start or end, in order. Each starts a slot of level 1, and
  // every level keeps its slots within the next level's slot of that round.
  Trailing<std::vector<Round>> seams;
  // The retention by which hours last went. A replica that was away may never have known it.
  Trailing<Micros> hours_kept_for;
  // Absent until a flush has had a summarizer.
  Trailing<SummaryProgress> summaries;

  // Only the last fields can be absent, so this gives those before a present one a value without effect.
  void fill_gaps();
  void add_milestone(Milestone newest);
  // A round that the campus had reached before this time. A milestone after `now` is a wrong clock's.
  Round present_before(Micros unix_time, Micros now = never) const;
  // Those of these slots that a seam keeps.
  RoundSet slots_of_seams(std::size_t level, SlotRange slots) const;
  // Whether retention has passed all of these slots.
  bool has_passed(std::size_t level, SlotRange slots) const;
  // Whether retention has dropped the whole partition.
  bool has_dropped(const BlockScope& scope) const;
  GROVE_FIELDS(clock, flushed, flushed_unix, series_end, families, horizon, kept_from, blocks, milestones,
               seams, hours_kept_for, summaries)
};

// For the disk, or for a peer.
Bytes encode_manifest(const Manifest& manifest);
// Throws MalformedInput, or UserError for a version that it does not know.
Manifest decode_manifest(ByteView bytes);

class DamagedManifest : public UserError {
 public:
  explicit DamagedManifest(const std::string& cause)
      : UserError("cannot read the manifest of the results: " + cause) {}
};

// An empty one if the folder has none. Throws DamagedManifest, or another UserError.
Manifest read_manifest(const Folder& folder);
// Makes the names of its blocks durable, and then itself. After a failure either manifest may be on disk.
void write_manifest(Folder& folder, const Manifest& manifest);

}  // namespace grove::store
