#pragma once

#include <future>

#include "io/storage/log_reader.h"
#include "io/storage/log_repair.h"
#include "io/storage/log_writer.h"
#include "protocol/consensus/log_storage.h"

namespace grove {

// A replica's log in a directory: see docs/dev/log-format.md. One thread uses the LogStorage side.
// Entries that are not synced when it is destroyed may be lost.
class DiskLog final : public LogStorage, public LogReader {
 public:
  // Makes the directory if need be, locks it and repairs the log's tail. Throws UserError.
  DiskLog(const std::filesystem::path& data_dir, storage::OnLoss on_loss,
          storage::LogWriter::Callbacks callbacks = {}, const std::optional<storage::LoneReplica>& lone = {});

  static constexpr std::string_view lock_name = "lock";
  // Keeps other processes out while the file is open.
  static storage::File lock_directory(const std::filesystem::path& data_dir);
  // Whether a process has a DiskLog on this directory.
  static bool is_in_use(const std::filesystem::path& data_dir);

  Term term() const override { return state_.term; }
  void save_term(Term term) override;
  Membership membership() const override { return state_.membership; }
  void save_membership(const Membership& membership) override;
  bool is_founder() const override { return writer_->is_founder(); }
  void become_founder() override;
  LogPosition base() const override { return state_.base; }
  LogPosition last() const override { return last_; }
  LogPosition once_reached() const override { return state_.once_reached; }
  // For a log that is to begin a history.
  void forget_loss();
  LogIndex synced_index() const override { return writer_->synced_index(); }
  // Writes nothing more but what it has been given, and waits for that. Throws UserError.
  void finish() { writer_->finish(); }
  std::size_t unsynced_bytes() const override { return writer_->unsynced_bytes(); }
  TimeSpent syncs() const { return writer_->syncs(); }
  bool has_room() const override { return writer_->has_room(); }
  void append(StoredEntry entry) override;
  void truncate_after(LogIndex index) override;
  std::vector<StoredEntry> read(LogIndex first, std::size_t enough_bytes) override;
  void save_checkpoint(Checkpoint checkpoint) override;
  void save_draft(LogPosition position, std::function<Bytes()> finish) override;
  // Unlike that, it waits for the disk, and is never passed over. Throws UserError.
  void save_checkpoint_now(const Checkpoint& checkpoint);
  std::optional<Checkpoint> load_checkpoint(LogIndex index) override;
  void drop_before(LogIndex index) override;
  LogIndex newest_checkpoint_index() const { return checkpoints_.newest_index(); }
  void reset(const Checkpoint& checkpoint) override;
  std::optional<LogIndex> damaged_index() const override;
  void mend(LogIndex first, const std::vector<StoredEntry>& entries) override;

  LogIndex first_index() const override { return first_index_; }
  bool read(LogIndex first, LogIndex end, const Visit& visit) const override;

 private:
  LogIndex first_recent_index() const { return last_.index + 1 - recent_.size(); }
  void move_base(LogPosition base);
  void save_state(const std::function<void(storage::State&)>& change);
  void report_damage(storage::Place place) const;
  bool chore_is_running() const;
  void start_chore(std::function<void()> work);

  storage::File lock_;
  std::function<void(std::string_view)> note_;
  std::mutex state_file_mutex_;
  storage::StateFile state_file_;
  storage::State state_;  // Its base may be ahead of the file's.
  storage::Segments segments_;
  storage::CheckpointFiles checkpoints_;
  LogPosition last_;
  std::atomic<LogIndex> first_index_;
  std::deque<StoredEntry> recent_;  // Up to the last. Holds at least every unsynced entry.
  std::size_t recent_bytes_ = 0;
  mutable std::mutex damage_mutex_;
  mutable std::optional<storage::Place> damage_;
  std::optional<storage::LogWriter> writer_;
  std::future<void> chore_;  // Slow work that no commit should wait for.
};

// Release 0.2.0 put an empty log in each replica's folder, whose files have the names of a real one's.
// Removes such a log, and leaves any other directory alone.
void remove_first_log(const std::filesystem::path& data_dir);

// Founds the history at once, from `term`. Throws UserError if the directory holds entries.
void bootstrap_replica(const std::filesystem::path& data_dir, Term term = log_origin.term);

}  // namespace grove
