#include "upgrade/format_8_log.h"

#include "protocol/collector/collector.h"
#include "results/entry_cells.h"
#include "results/repeat_cells.h"
#include "store/marks.h"
#include "store/partial_cells.h"
#include "upgrade/checkpoint.h"
#include "upgrade/format_8/replay.h"
#include "upgrade/replacement.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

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

  void append(LogIndex index, const format_8::Replay::Applied& applied, const format_8::Replay& replay) {
    if (!store_ || replay.campus() == nullptr) return;
    const Campus& campus = *replay.campus();
    const store::Entry entry{index, applied.unix_time, replay.clock(), retention_of(campus),
                             replay.present()};
    require_same_log(entry);
    const bool is_taken = store_->append(entry, [&](store::Batch& batch) {
      for (const Partial& partial : applied.partials) {
        store::add_partial(batch, partial);
        store::add_marks(batch, partial);
      }
      if (!applied.repeats.empty()) add_repeats(batch, applied.repeats, campus);
    });
    GROVE_ASSERT(is_taken);
    flush();
  }

  // The last entry may be one with which a leader opened its term.
  void finish(LogIndex last, const format_8::Replay& replay) {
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

Bytes checkpoint_from(ByteView stored) {
  ByteReader in(stored);
  Ledger ledger;
  Activity activity;
  TokenList tokens;
  RepeatBook repeats;
  ledger.load(in, 8);
  activity.load(in);
  tokens.load(in);
  repeats.load(in, ledger);
  GROVE_ASSERT(in.done());
  recall_uploads(ledger, activity);
  return Collector::checkpoint_of(ledger, activity, {}, tokens, repeats);
}

}  // namespace

Bytes fold_format_8(const fs::path& data_dir, DiskLog& log, bool has_peers, const fs::path& folder) {
  create_directory(folder);
  share_files(data_dir / store::folder_name, folder);  // A store changes no file in place.
  Blocks blocks(folder, has_peers);
  const std::optional<Checkpoint> start = log.load_checkpoint(std::max(blocks.flushed(), log.base().index));
  format_8::Replay replay(start ? ByteView(start->state) : ByteView());
  if (start) blocks.begin_after(start->position.index);
  log.read(start ? start->position.index + 1 : log.first_index(), log.last().index + 1,
           [&](LogIndex index, ByteView entry) { blocks.append(index, replay.apply(entry), replay); });
  require_format(replay.campus() != nullptr, "its log has no campus");
  blocks.finish(log.last().index, replay);
  return checkpoint_from(replay.conclude());
}

}  // namespace grove::upgrade
