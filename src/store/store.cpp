#include "store/store.h"

#include <set>

#include "base/assert.h"
#include "model/moments/partial.h"
#include "store/compaction.h"
#include "store/flush.h"
#include "store/tail_memory.h"

namespace grove::store {
namespace {

// Retention goes by the times of flushes.
constexpr Micros tails_per_retention = 8;
// Those that may wait for a flush. Small ones let a store ride out a failing disk for longer.
constexpr std::size_t max_full_tails = 2;
constexpr std::size_t max_sealed_tails = 16;

// A large tail only serves to give each series many chunks in a block, so few series need little memory.
bool is_due(const Tail& tail, const Tuning& tuning) {
  constexpr std::uint64_t min_cells = 200'000;
  constexpr std::uint64_t cells_per_series = 6'000;
  // Each thread of a flush unpacks a whole series at a time, to many times the size that it has here.
  constexpr std::uint64_t max_cells_of_a_series = 1'000'000;
  return tail.bytes() >= tuning.tail_bytes || tail.most_cells_of_a_series() >= max_cells_of_a_series ||
         tail.cell_count() >= std::max(min_cells, cells_per_series * tail.series_end());
}

// One that was cut for a longer retention, or for an import, may end years after its last cell.
void drop_abandoned_partitions(Manifest& manifest, const Retention& retention, const Tuning& tuning) {
  const Levels levels(manifest.clock);
  std::erase_if(manifest.blocks, [&](const BlockInfo& block) {
    const std::size_t level = block.scope.level;
    const Slot kept_slots = levels.kept_for(level, retention) / levels.length(level);
    return block.scope.partition.size() > std::max(kept_slots, tuning.min_partition_slots) &&
           levels.first_round(level, block.scope.partition.end) > manifest.present_before(never) &&
           manifest.has_passed(level, block.slots) && manifest.slots_of_seams(level, block.slots).empty();
  });
}

// Call it between the moves of the horizon and of kept_from.
void renew_seams(Manifest& manifest, std::span<const Round> wanted) {
  // Each may keep a file of every level open.
  constexpr std::size_t max_seams = 2048;
  const Levels levels(manifest.clock);
  if (levels.count() == 1) return;
  const auto start_of_slot = [&](Round round) { return levels.first_round(1, levels.slot_of(1, round)); };
  std::set<Round> seams;
  if (manifest.seams) seams.insert(manifest.seams->begin(), manifest.seams->end());
  for (const Round round : wanted) {
    if (manifest.kept_from[0] <= round && round < manifest.horizon.rounds) seams.insert(start_of_slot(round));
  }
  seams.erase(seams.begin(), seams.lower_bound(start_of_slot(manifest.horizon.earliest())));
  while (seams.size() > max_seams) seams.erase(seams.begin());
  manifest.seams.reset();
  if (!seams.empty()) manifest.seams.emplace(seams.begin(), seams.end());
}

}  // namespace

void Batch::add_to_each(SeriesId series, RoundRange rounds, const Cell& cell) {
  GROVE_ASSERT(series != all_series);
  if (cell.sums.count == 0) return;
  tail_.add(series, rounds, cell);
  if (family_of(series) != 0) return;
  for (Round round = rounds.first; round < rounds.end; ++round) counts_[round] += cell.sums.count;
}

void Batch::add(const Partial& partial) {
  std::vector<std::uint64_t> counts(partial.round_count());
  tail_.add(partial, counts);
  for (std::size_t offset = 0; offset < counts.size(); ++offset) {
    if (counts[offset] != 0) counts_[partial.rounds.first + offset] += counts[offset];
  }
}

void Batch::finish() {
  std::vector<std::pair<Round, std::uint64_t>> counts(counts_.begin(), counts_.end());
  std::ranges::sort(counts);
  for (const auto& [round, count] : counts)
    tail_.add(all_series, {round, round + 1}, {.sums = {.count = count}});
}

Store::Store(Folder& folder, const Tuning& tuning)
    : folder_(folder), tuning_(tuning), pool_(std::make_shared<PiecePool>(tuning.tail_bytes)) {
  // The last writer may have been killed before its manifest's name was durable.
  folder.sync();
  show(BlockSet::open(folder, read_manifest(folder), {}));
  for (const std::string& name : folder.list()) {
    if (name.ends_with(Draft::extension)) folder.remove(name);
  }
  // Without a manifest they are of a first copy, which can go on.
  if (flushed() != 0) remove_unlisted_blocks();
}

void Store::remove_unlisted_blocks() {
  const auto set = blocks();
  std::set<std::string> listed;
  for (const BlockInfo& block : set->manifest.blocks) listed.insert(block.name());
  for (const std::string& name : folder_.list()) {
    if (name.ends_with(block_extension) && !listed.contains(name)) folder_.remove(name);
  }
}

bool Store::append(const Entry& entry, absl::FunctionRef<void(Batch&)> fill) noexcept {
  const std::lock_guard lock(state_mutex_);
  if (entry.index <= last_.index) return true;
  GROVE_ASSERT(refused_ <= last_.index || entry.index == refused_);
  if (is_full()) {
    refused_ = entry.index;
    return false;
  }
  if (entry.clock.fields() != std::as_const(last_).clock.fields()) {
    GROVE_ASSERT(blocks_->manifest.families == 0 && tail_.bytes() == 0);
    GROVE_ASSERT(std::ranges::all_of(sealed_, [](const SealedTail& one) { return one.tail.bytes() == 0; }));
  }
  if (last_.index <= cut_ && cut_ < entry.index) seal_tail();
  if (entry.unix_time - last_.unix_time >= tail_period()) seal_tail();
  tail_.set_clock(entry.clock);
  Batch batch(tail_);
  fill(batch);
  batch.finish();
  last_ = entry;
  last_.unix_time = std::max<Micros>(entry.unix_time, 0);
  // Both depend only on the log, and the second brings replicas back in step if they ever cut differently.
  if (is_due(tail_, tuning_) || last_.unix_time / tail_period() != sealed_unix_ / tail_period()) seal_tail();
  return true;
}

bool Store::has_room() const {
  const std::lock_guard lock(state_mutex_);
  return !is_full();
}

bool Store::is_full() const {
  std::size_t bytes = 0;
  for (const SealedTail& sealed : sealed_) bytes += std::min(sealed.tail.bytes(), tuning_.tail_bytes);
  return sealed_.size() >= max_sealed_tails || bytes >= max_full_tails * tuning_.tail_bytes;
}

Micros Store::tail_period() const {
  return std::min(tuning_.tail_period, std::max(last_.retention.rounds / tails_per_retention, second));
}

LogIndex Store::sealed() const {
  const std::lock_guard lock(state_mutex_);
  return sealed_through();
}

LogIndex Store::sealed_through() const {
  return sealed_.empty() ? blocks_->manifest.flushed : sealed_.back().last.index;
}

void Store::seal_tail() {
  if (last_.index == sealed_through()) return;
  sealed_.push_back({std::exchange(tail_, Tail(pool_)), last_});
  sealed_unix_ = last_.unix_time;
}

void Store::seal() {
  const std::lock_guard lock(state_mutex_);
  seal_tail();
}

void Store::seal_if_idle(Micros unix_time) {
  const std::lock_guard lock(state_mutex_);
  if (unix_time - last_.unix_time >= tail_period()) seal_tail();
}

Snapshot Store::snapshot() const {
  std::vector<Tail> tails;
  tails.reserve(max_full_tails + 1);
  const std::lock_guard lock(state_mutex_);
  for (const SealedTail& sealed : sealed_) tails.push_back(sealed.tail);
  tails.push_back(tail_);
  return {blocks_, std::move(tails), last_.index, last_.clock};
}

std::shared_ptr<const BlockSet> Store::blocks() const {
  const std::lock_guard lock(state_mutex_);
  return blocks_;
}

LogIndex Store::flushed() const { return blocks()->manifest.flushed; }

std::vector<BlockInfo> Store::damaged() const {
  const auto set = blocks();
  std::vector<BlockInfo> found;
  for (const auto& block : set->blocks) {
    if (block->is_damaged()) found.push_back(block->info());
  }
  return found;
}

void Store::show(std::shared_ptr<const BlockSet> blocks) {
  std::vector<SealedTail> done;  // Freed after the lock.
  const std::lock_guard lock(state_mutex_);
  blocks_.swap(blocks);
  const Manifest& manifest = blocks_->manifest;
  for (; !sealed_.empty() && sealed_.front().last.index <= manifest.flushed; sealed_.pop_front())
    done.push_back(std::move(sealed_.front()));
  if (last_.index > manifest.flushed) return;
  tail_ = Tail(pool_);
  last_ = {manifest.flushed, manifest.flushed_unix, manifest.clock};
  sealed_unix_ = manifest.flushed_unix;
}

void Store::commit(absl::FunctionRef<void(Manifest&)> change) {
  const std::lock_guard lock(commit_mutex_);
  const auto before = blocks();
  Manifest manifest = before->manifest;
  change(manifest);
  manifest.fill_gaps();
  // With the new ones, since retention may have passed them while they were written.
  std::vector<BlockInfo> on_disk = before->manifest.blocks;
  std::ranges::copy_if(manifest.blocks, std::back_inserter(on_disk),
                       [&](const BlockInfo& block) { return !before->find(block); });
  std::erase_if(manifest.blocks, [&](const BlockInfo& block) { return manifest.has_dropped(block.scope); });
  std::ranges::sort(manifest.blocks, {}, [](const BlockInfo& block) { return block.scope.key(); });

  const auto after = BlockSet::open(folder_, std::move(manifest), *before);
  write_manifest(folder_, after->manifest);
  show(after);
  for (const BlockInfo& block : on_disk) {
    if (!after->find(block)) folder_.remove(block.name());
  }
}

bool Store::flush() {
  const std::lock_guard flush_lock(flush_mutex_);
  std::unique_lock lock(state_mutex_);
  if (sealed_.empty()) return false;
  const SealedTail sealed = sealed_.front();
  lock.unlock();

  const auto advance = [&](Manifest& manifest) {
    manifest.clock = sealed.last.clock;
    manifest.flushed = sealed.last.index;
    manifest.flushed_unix = sealed.last.unix_time;
    manifest.series_end = std::max(manifest.series_end, sealed.tail.series_end());
    for (std::size_t family = 0; family < family_count; ++family)
      manifest.families |= sealed.tail.series_end(family) == 0 ? 0 : 1 << family;
    manifest.add_milestone({sealed.last.unix_time, sealed.last.present});
  };
  const Snapshot through_tail(blocks(), {sealed.tail}, sealed.last.index, sealed.last.clock);
  Manifest planned = through_tail.manifest();
  const LogIndex after = planned.flushed;
  advance(planned);
  const auto write = [&](Summarize summarize) {
    return write_blocks(folder_, sealed.tail, after, planned, sealed.last.retention, tuning_, summarize);
  };
  std::vector<BlockInfo> written;
  try {
    written = write([&](Summarizer::Add add) {
      if (sealed.last.summarizer) planned.summaries = sealed.last.summarizer->summarize(through_tail, add);
    });
  } catch (const DamagedBlock&) {
    // Readings must go on being saved. A later flush makes up for it, once the block is mended.
    written = write(no_summaries);
  }
  commit([&](Manifest& manifest) {
    advance(manifest);
    manifest.summaries = planned.summaries;
    manifest.blocks.insert(manifest.blocks.end(), written.begin(), written.end());
  });
  return true;
}

bool Store::trim(Step step) {
  const auto set = blocks();
  const Manifest& listed = set->manifest;
  for (const auto& block : set->blocks) {
    const BlockInfo& info = block->info();
    const std::size_t level = info.scope.level;
    if (listed.slots_of_seams(level, info.scope.partition).empty() || !listed.has_passed(level, info.slots))
      continue;
    const RoundSet kept = listed.slots_of_seams(level, info.slots);
    if (kept.contains(info.slots.first) && kept.contains(info.slots.end - 1)) continue;
    if (!kept.empty() && block->is_damaged()) continue;
    const std::optional<BlockInfo> rest = trim_block(folder_, *block, kept, tuning_, step);
    commit([&](Manifest& manifest) {
      std::erase(manifest.blocks, info);
      if (rest) manifest.blocks.push_back(*rest);
    });
    return true;
  }
  return false;
}

bool Store::compact(Step step) {
  const std::lock_guard lock(compaction_mutex_);
  if (trim(step)) return true;
  const auto set = blocks();
  // The log shares the disk, and must not find it full because of a merge.
  for (const std::span<const BlockInfo> merge :
       due_merges(set->manifest, tuning_, folder_.free_bytes() / 2)) {
    const auto inputs =
        std::span(set->blocks).subspan(merge.data() - set->manifest.blocks.data(), merge.size());
    if (std::ranges::any_of(inputs, &Block::is_damaged)) continue;
    const BlockInfo merged = merge_blocks(folder_, inputs, tuning_, step);
    commit([&](Manifest& manifest) {
      for (const BlockInfo& input : merge) std::erase(manifest.blocks, input);
      manifest.blocks.push_back(merged);
    });
    return true;
  }
  return false;
}

void Store::expire(const Horizon& horizon, const Retention& retention, std::span<const Round> seams) {
  const std::lock_guard lock(flush_mutex_);  // So that it removes no block that install() counts on.
  const auto set = blocks();
  const Horizon& before = set->manifest.horizon;
  const Round summarized = set->manifest.summaries ? set->manifest.summaries->end : no_round;
  const auto move = [&](Round Horizon::* end, Round most) {
    return std::max(before.*end, std::min(horizon.*end, most));
  };
  const Horizon moved{move(&Horizon::rounds, summarized), move(&Horizon::minutes, summarized),
                      move(&Horizon::hours, horizon.hours <= summarized ? no_round : 0)};
  // Until a cell is flushed, the manifest's clock may not be the lasting one.
  if (set->manifest.families == 0 || moved == before) return;
  commit([&](Manifest& manifest) {
    const Levels levels(manifest.clock);
    manifest.horizon = moved;
    renew_seams(manifest, seams);
    if (moved.hours > before.hours && retention.hours != never) manifest.hours_kept_for = retention.hours;
    for (std::size_t level = 0; level < levels.count(); ++level)
      manifest.kept_from[level] = levels.kept_from(level, moved);
    drop_abandoned_partitions(manifest, retention, tuning_);
  });
}

void Store::scrub(Step step) const {
  // One at a time, so that a slow scrub keeps no other block's space from being freed.
  const std::vector<BlockInfo> listed = blocks()->manifest.blocks;
  for (const BlockInfo& info : listed) {
    if (const auto block = blocks()->find(info)) block->check(step);
  }
}

std::vector<BlockInfo> Store::lacking(const Manifest& manifest) const {
  const auto set = blocks();
  if (set->manifest.series_end > 0 && manifest.series_end > 0 &&
      set->manifest.clock.fields() != manifest.clock.fields())
    throw UserError("the results to be copied are of another deployment, whose rounds start at other times");
  std::vector<BlockInfo> found;
  for (const BlockInfo& info : manifest.blocks) {
    const auto own = set->find(info);
    if (own ? own->is_damaged() : Block(folder_, info).is_damaged()) found.push_back(info);
  }
  return found;
}

void Store::receive(const BlockInfo& block,
                    absl::FunctionRef<void(absl::FunctionRef<void(ByteView)>)> fetch) {
  Draft draft(folder_);
  std::uint64_t size = 0;
  std::uint64_t digest = 0;
  fetch([&](ByteView piece) {
    size += piece.size();
    if (size > block.bytes) throw DamagedBlock(block, "the copy is too long");
    digest = extend_digest(digest, piece);
    draft.append(piece);
  });
  if (size != block.bytes || digest != block.digest) throw DamagedBlock(block, "the copy's digest is wrong");

  const std::lock_guard lock(commit_mutex_);
  draft.publish(block.name());
  BlockSet mended = *blocks();
  const auto own = mended.find(block);
  if (!own) return;
  std::ranges::replace(mended.blocks, own, std::make_shared<const Block>(folder_, block));
  show(std::make_shared<BlockSet>(std::move(mended)));
  folder_.sync();
}

bool Store::cut_after(LogIndex index) {
  const std::lock_guard lock(state_mutex_);
  if (index >= last_.index) cut_ = index;
  return index >= last_.index || index == blocks_->manifest.flushed ||
         std::ranges::any_of(sealed_, [&](const SealedTail& sealed) { return sealed.last.index == index; });
}

bool Store::install(const Manifest& manifest, std::span<const BlockInfo> lost) {
  const std::lock_guard compaction_lock(compaction_mutex_);
  const std::lock_guard flush_lock(flush_mutex_);
  const auto is_lost = [&](const BlockInfo& block) { return std::ranges::find(lost, block) != lost.end(); };
  if (!std::ranges::all_of(lacking(manifest), is_lost) || !cut_after(manifest.flushed)) return false;
  commit([&](Manifest& own) { own = manifest; });
  remove_unlisted_blocks();
  return true;
}

bool Store::exchange(std::span<const BlockInfo> own, std::span<const BlockInfo> received) {
  const std::lock_guard compaction_lock(compaction_mutex_);
  const std::lock_guard flush_lock(flush_mutex_);
  const auto set = blocks();
  if (!std::ranges::all_of(own, [&](const BlockInfo& block) { return set->find(block) != nullptr; }) ||
      !lacking({.blocks = {received.begin(), received.end()}}).empty())
    return false;
  commit([&](Manifest& manifest) {
    for (const BlockInfo& block : own) std::erase(manifest.blocks, block);
    manifest.blocks.insert(manifest.blocks.end(), received.begin(), received.end());
  });
  remove_unlisted_blocks();
  return true;
}

}  // namespace grove::store
