#include "upgrade/log_tail.h"

#include "results/entry_cells.h"
#include "results/repeat_cells.h"
#include "store/marks.h"
#include "upgrade/checkpoint.h"
#include "upgrade/format_8/replay.h"
#include "upgrade/replacement.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

void add_partials(store::Batch& batch, const format_8::Replay::Applied& applied) {
  for (const Partial& partial : applied.partials) {
    batch.add(partial);
    store::add_marks(batch, partial);
  }
}

void add_partials(store::Batch& batch, const format_9::Replay::Applied& applied) {
  for (const Partial& partial : applied.partials) {
    batch.add(partial);
    if (partial.shift != 0) continue;
    store::add_marks(batch, partial);
    store::add_wave_marks(batch, partial, applied.final_below);
  }
}

// The results of an old replica, which later entries are added to.
class Blocks {
 public:
  Blocks(const fs::path& folder, bool has_peers)
      : folder_(store::disk_folder(folder)), has_peers_(has_peers) {
    try {
      store_.emplace(*folder_);
    } catch (const store::DamagedManifest& damage) {
      leave_to_peers(damage.what());
    }
  }

  LogIndex flushed() const { return store_ ? store_->flushed() : 0; }

  void begin_after(LogIndex index) {
    if (flushed() < index) leave_to_peers("its blocks lack results that its log no longer has");
  }

  template <class Replay>
  void append(LogIndex index, const typename Replay::Applied& applied, const Replay& replay) {
    if (!store_ || replay.campus() == nullptr) return;
    const Campus& campus = *replay.campus();
    const store::Entry entry{index, applied.unix_time, replay.clock(), retention_of(campus),
                             replay.present(applied.unix_time)};
    require_same_log(entry);
    const bool is_taken = store_->append(entry, [&](store::Batch& batch) {
      add_partials(batch, applied);
      std::vector<Repeat> repeats;
      repeats.reserve(applied.repeats.size());
      for (const auto& [sensor, rounds, steps] : applied.repeats) repeats.push_back({sensor, rounds, steps});
      if (!repeats.empty()) add_repeats(batch, repeats, campus);
    });
    GROVE_ASSERT(is_taken);
    flush();
  }

  // The last entry may be one with which a leader opened its term.
  template <class Replay>
  void finish(LogIndex last, const Replay& replay) {
    if (!store_) return;
    const store::Snapshot stored = store_->snapshot();
    if (stored.applied() < last) append(last, {std::max(last_unix_, stored.manifest().flushed_unix)}, replay);
    store_->seal();
    flush();
  }

 private:
  void leave_to_peers(const char* cause) {
    require_format(has_peers_, cause);
    store_.reset();
  }

  // The store ignores the entries that it has.
  void require_same_log(const store::Entry& entry) {
    last_unix_ = entry.unix_time;
    require_format(entry.index != flushed() || entry.unix_time == store_->snapshot().manifest().flushed_unix,
                   "its blocks are of another log");
  }

  void flush() {
    while (store_->flush()) continue;
  }

  std::unique_ptr<store::Folder> folder_;
  bool has_peers_;
  std::optional<store::Store> store_;
  Micros last_unix_ = 0;
};

template <class Replay>
Replay fold(const fs::path& data_dir, DiskLog& log, bool has_peers, const fs::path& folder) {
  create_directory(folder);
  share_files(data_dir / store::folder_name, folder);  // A store changes no file in place.
  Blocks blocks(folder, has_peers);
  const std::optional<Checkpoint> start = log.load_checkpoint(std::max(blocks.flushed(), log.base().index));
  Replay replay(start ? ByteView(start->state) : ByteView());
  if (start) blocks.begin_after(start->position.index);
  log.read(start ? start->position.index + 1 : log.first_index(), log.last().index + 1,
           [&](LogIndex index, ByteView entry) { blocks.append(index, replay.apply(entry), replay); });
  require_format(replay.campus() != nullptr, "its log has no campus");
  blocks.finish(log.last().index, replay);
  return replay;
}

}  // namespace

format_9::Replay fold_format_8(const fs::path& data_dir, DiskLog& log, bool has_peers,
                               const fs::path& folder) {
  const Bytes stored = fold<format_8::Replay>(data_dir, log, has_peers, folder).conclude();
  ByteReader in(stored);
  format_9::Replay state;
  state.ledger.load(in, 8);
  state.activity.load(in);
  state.tokens.load(in);
  state.repeats.load(in, state.ledger);
  GROVE_ASSERT(in.done());
  recall_uploads(state);
  return state;
}

format_9::Replay fold_format_9(const fs::path& data_dir, DiskLog& log, bool has_peers,
                               const fs::path& folder) {
  return fold<format_9::Replay>(data_dir, log, has_peers, folder);
}

}  // namespace grove::upgrade
