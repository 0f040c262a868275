#pragma once

#include <chrono>
#include <future>
#include <map>
#include <set>

#include "gateway/journal/copy.h"
#include "gateway/journal_files/record_file.h"
#include "io/storage/slot_file.h"

namespace grove::journal {

inline constexpr std::uint64_t journal_format = 1;

// A copy of the journal in a folder, as docs/dev/journal.md describes it. Failures throw UserError.
// What damage has made unusable is set aside, and the rest then counts as an old disk.
class JournalFiles final : public JournalDisk {
 public:
  static constexpr std::size_t usual_file_bytes = std::size_t{4} << 20;

  // Makes the folder if need be, and locks it.
  explicit JournalFiles(const std::filesystem::path& folder, std::size_t file_bytes = usual_file_bytes);

  Contents recover() override;
  Record read(LogIndex index) override;
  bool has_room() override;
  void scrub() override;
  TimeSpent syncs() override;
  void begin_trial() override;
  bool has_set_aside() override;
  std::vector<Record> set_aside_after(const Position& position) override;
  void for_each_set_aside(const Position& after, const Visitor& visit) override;
  Bytes debris() override;
  std::optional<Record> splice(ByteView other_debris) override;
  void save(const Promises& promises) override;
  void set_aside_from(LogIndex index) override { keep_files_from(index); }
  void drop_from(LogIndex index) override;
  void append(LogIndex index, const Record& record) override;
  bool sync() override;
  void mark_committed(const Position& position) override;
  LogIndex forget_before(LogIndex index) override;

  std::uint64_t rough_bytes() const { return first_indexes_.size() * file_bytes_; }
  // Lets the copy begin with the files past its last damage, if those suffice. Open it anew afterwards.
  bool skip_damage(const std::function<bool(const Copy&)>& suffices);

 private:
  struct State {
    Promises promises;
    LogIndex first_index = 0;  // Tells a first file that has gone missing from one that was forgotten.
  };

  LogIndex next_index() const { return tail_ ? tail_->end() : 1; }
  // False if there is no room.
  bool write(LogIndex index, const Record& record);
  bool keep_files_from(LogIndex index);
  void load_state();
  void save_state();
  void save_first_index(LogIndex index);
  void delete_forgotten();

  storage::NumberedFiles files_;
  std::size_t file_bytes_;
  storage::File mark_;
  storage::SlotFile state_file_;
  State state_;
  std::chrono::steady_clock::time_point doubts_room_until_;
  std::chrono::steady_clock::time_point has_plenty_until_;
  LogIndex last_scrubbed_ = 0;
  std::set<LogIndex> first_indexes_;
  std::optional<RecordFile> tail_;
  std::map<LogIndex, Record> unwritten_;  // For want of room. They follow the tail.
  std::optional<RecordFile> last_read_;
  TimeSpent syncs_;
  std::future<Micros> trial_;  // It uses mark_.
};

}  // namespace grove::journal
