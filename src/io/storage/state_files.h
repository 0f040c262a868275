#pragma once

#include <atomic>
#include <optional>

#include "io/storage/slot_file.h"
#include "protocol/consensus/log_storage.h"

// Small files that are overwritten in place, so that a full disk cannot stop them.
namespace grove::storage {

struct State {
  Term term = 0;
  LogPosition base = log_origin;
  LogPosition once_reached;  // See LogStorage.
  Membership membership;
};

class StateFile {
 public:
  static constexpr std::string_view name = "state";

  explicit StateFile(const std::filesystem::path& folder);

  // 0 if there is no such file.
  static Term term_in(const std::filesystem::path& folder);

  // Null on an empty disk, or if both slots are damaged.
  const std::optional<State>& state() const { return state_; }
  // Whether it is as `grove init` of 0.2.0 left it: written twice, and founded. Any start writes it again.
  bool is_of_first_log() const {
    return state_ && state_->term == log_origin.term && file_.save_count() == 2;
  }
  void save(const State& state);

 private:
  SlotFile file_;
  std::optional<State> state_;
};

// An entry up to which the log is known to have been synced. It tells a torn write, which loses nothing
// that was promised, from damage. It is not synced itself, so after a power loss it may be lower.
class SyncedFile {
 public:
  static constexpr std::string_view name = "synced";

  explicit SyncedFile(const std::filesystem::path& folder);

  static LogPosition load(const std::filesystem::path& folder);
  void raise(LogPosition synced);
  void lower(LogPosition synced);

 private:
  File file_;
};

// An empty file that exists while LogStorage::is_founder() holds. Its loss is on the safe side.
class FoundingFile {
 public:
  explicit FoundingFile(const std::filesystem::path& folder)
      : path_(folder / "founding"), is_set_(exists(path_)) {}

  // On any thread.
  bool is_set() const { return is_set_; }
  // Durable on return.
  void set(bool is_set);

 private:
  std::filesystem::path path_;
  std::atomic<bool> is_set_;
};

}  // namespace grove::storage
