#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/delays.h"
#include "io/storage/segments.h"
#include "io/storage/state_files.h"

namespace grove::storage {

// A thread that writes all waiting entries with one sync. When the disk fails it keeps them and tries again.
class LogWriter {
 public:
  // Called on the writer's thread.
  struct Callbacks {
    std::function<void()> on_change = [] {};  // Of synced_index or has_room.
    std::function<void(std::string_view)> note = [](std::string_view) {};
  };

  LogWriter(std::filesystem::path data_dir, Segments& segments, LogPosition last, Callbacks callbacks);

  LogIndex synced_index() const { return synced_index_; }
  std::size_t unsynced_bytes() const { return unsynced_bytes_; }
  bool has_room() const { return has_room_; }
  bool is_founder() const { return founding_file_.is_set(); }

  // Each is the writing of one batch.
  TimeSpent syncs() const;

  void become_founder();
  void append(StoredEntry entry);
  void start_new_segment_soon() { new_segment_wanted_ = true; }
  // These two wait for the batch in progress, and are durable on return.
  void truncate_after(LogPosition kept);
  void restart_after(LogIndex index, const std::function<void()>& while_empty);
  // Ends the thread, and writes what is left. Nothing may be appended afterwards.
  void finish();

 private:
  void run(const std::stop_token& stop);
  void write_batch();
  void keep_waiting(std::size_t count);
  bool enough_space_is_free() const;

  std::filesystem::path data_dir_;
  Segments& segments_;
  SyncedFile synced_file_;
  FoundingFile founding_file_;
  Callbacks callbacks_;
  std::atomic<LogIndex> synced_index_;
  std::atomic<std::size_t> unsynced_bytes_ = 0;
  std::atomic<bool> has_room_;
  std::atomic<bool> new_segment_wanted_ = false;

  std::mutex disk_mutex_;  // Taken before queue_mutex_.
  mutable std::mutex queue_mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<StoredEntry> waiting_;  // Every entry after synced_index_.
  TimeSpent syncs_;
  std::jthread thread_;
};

}  // namespace grove::storage
