#include "store/manifest.h"

#include <fmt/format.h>

namespace grove::store {
namespace {

constexpr std::string_view magic = "grove manifest\n";
// Thinning the milestones delays retention by at most this share of its period.
constexpr Micros milestone_gaps_per_age = 32;

void check_blocks(const Manifest& manifest) {
  const std::size_t level_count = Levels(manifest.clock).count();
  const BlockScope* before = nullptr;
  for (const BlockInfo& block : manifest.blocks) {
    const BlockScope& scope = block.scope;
    require_format(scope.level < level_count, "a block has no level");
    require_format(scope.after < scope.through && scope.through <= manifest.flushed,
                   "a block's entries are not flushed");
    require_format(!block.slots.empty() && intersection(block.slots, scope.partition) == block.slots,
                   "a block is outside its partition");
    require_format(before == nullptr || std::pair(before->partition_key(), before->through) <= scope.key(),
                   "two blocks hold the same entry, or are out of order");
    before = &scope;
  }
}

}  // namespace

Bytes encode_manifest(const Manifest& manifest) {
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter out(bytes);
  out.number(format_version);
  encode(out, manifest);
  append_checksum(bytes, 0);
  return bytes;
}

void Manifest::fill_gaps() {
  if (summaries && !hours_kept_for) hours_kept_for = never;
  if (hours_kept_for && !seams) seams.emplace();
}

void Manifest::add_milestone(Milestone newest) {
  if (!milestones.empty() && newest.present <= milestones.back().present) return;
  milestones.push_back(newest);
  std::vector<Milestone> kept;
  for (const Milestone next : milestones) {
    // The middle one of three may go, unless the clock went back, which only it may show.
    if (kept.size() >= 2 && kept[kept.size() - 2].unix_time <= kept.back().unix_time &&
        kept.back().unix_time <= next.unix_time &&
        next.unix_time - kept[kept.size() - 2].unix_time <=
            (newest.unix_time - next.unix_time) / milestone_gaps_per_age)
      kept.pop_back();
    kept.push_back(next);
  }
  milestones = std::move(kept);
}

// It stops at the first later time, so a clock that was set back makes no round look old.
Round Manifest::present_before(Micros unix_time, Micros now) const {
  Milestone passed;
  bool has_leapt = false;
  for (const Milestone next : milestones) {
    if (next.unix_time > std::max(now, flushed_unix)) {
      has_leapt = true;
    } else if (next.unix_time >= unix_time) {
      break;
    } else if (!has_leapt || (passed.unix_time != 0 && next.unix_time >= passed.unix_time)) {
      passed = next;
    }
  }
  return passed.present;
}

RoundSet Manifest::slots_of_seams(std::size_t level, SlotRange slots) const {
  const Levels levels(clock);
  RoundSet kept;
  if (!seams || level + 1 >= levels.count()) return kept;
  const auto around = [&](Round seam) {
    const Slot coarser = levels.slot_of(level + 1, seam);
    return levels.whole_slots(level, levels.rounds_of(level + 1, {coarser, coarser + 1}));
  };
  auto seam = std::ranges::partition_point(*seams, [&](Round one) { return around(one).end <= slots.first; });
  for (; seam != seams->end() && around(*seam).first < slots.end; ++seam)
    kept.add(intersection(around(*seam), slots));
  return kept;
}

bool Manifest::has_passed(std::size_t level, SlotRange slots) const {
  return Levels(clock).first_round(level, slots.end) <= kept_from[level];
}

bool Manifest::has_dropped(const BlockScope& scope) const {
  return has_passed(scope.level, scope.partition) && slots_of_seams(scope.level, scope.partition).empty();
}

Manifest decode_manifest(ByteView bytes) {
  ByteReader in(checked_content(bytes, 0));
  require_format(as_text(in.raw(magic.size())) == magic, "it is no manifest");
  if (const std::uint64_t version = in.number(); version != format_version) {
    throw UserError(fmt::format("the results have format {}, and this release reads only format {}", version,
                                format_version));
  }
  auto manifest = decoded<Manifest>(in);
  require_format(in.done(), "a manifest is too long");
  require_format(manifest.clock.period > 0, "rounds have no length");
  require_format(manifest.kept_from.size() == max_levels && manifest.kept_from[0] <= no_round &&
                     std::ranges::is_sorted(manifest.kept_from, std::greater()),
                 "the retention is impossible");
  require_format(!manifest.seams || std::ranges::is_sorted(*manifest.seams), "the seams are out of order");
  require_format(!manifest.summaries || manifest.summaries->end <= no_round, "the summaries end too late");
  check_blocks(manifest);
  return manifest;
}

// The file has two copies, since all of the history hangs on it.
Manifest read_manifest(const Folder& folder) {
  const std::unique_ptr<InputFile> file = folder.open(manifest_name);
  if (!file) return {};
  const std::uint64_t size = file->size() / 2;
  std::string cause;
  for (const std::uint64_t offset : {std::uint64_t{0}, size}) {
    Bytes copy(size);
    try {
      copy.resize(file->read_at(offset, copy));
      checked_content(copy, 0);
    } catch (const std::runtime_error& error) {
      cause = error.what();
      continue;
    }
    try {
      return decode_manifest(copy);
    } catch (const MalformedInput& error) {
      cause = error.what();
    }
  }
  throw DamagedManifest(cause);
}

void write_manifest(Folder& folder, const Manifest& manifest) {
  check_blocks(manifest);
  const Bytes bytes = encode_manifest(manifest);
  folder.sync();
  Draft draft(folder);
  draft.append(bytes);
  draft.append(bytes);
  draft.publish(manifest_name);
  folder.sync();
}

}  // namespace grove::store
