#include "io/storage/log_writer.h"

#include "io/storage/disk_space.h"

namespace grove::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_batch_bytes = std::size_t{8} << 20;
constexpr auto retry_delay = 100ms;
constexpr auto idle_check_interval = 500ms;

}  // namespace

LogWriter::LogWriter(std::filesystem::path data_dir, Segments& segments, LogPosition last,
                     Callbacks callbacks)
    : data_dir_(std::move(data_dir)),
      segments_(segments),
      synced_file_(data_dir_),
      founding_file_(data_dir_),
      callbacks_(std::move(callbacks)),
      synced_index_(last.index),
      has_room_(enough_space_is_free()) {
  synced_file_.lower(last);
  if (!is_empty(last)) founding_file_.set(false);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

bool LogWriter::enough_space_is_free() const { return room_left(data_dir_) > 0; }

TimeSpent LogWriter::syncs() const {
  const std::scoped_lock lock(queue_mutex_);
  return syncs_;
}

void LogWriter::become_founder() {
  const std::scoped_lock lock(disk_mutex_);
  founding_file_.set(true);
}

void LogWriter::append(StoredEntry entry) {
  {
    const std::scoped_lock lock(queue_mutex_);
    unsynced_bytes_ += entry.weight_bytes();
    waiting_.push_back(std::move(entry));
  }
  queue_changed_.notify_one();
}

void LogWriter::keep_waiting(std::size_t count) {
  const std::scoped_lock lock(queue_mutex_);
  for (; waiting_.size() > count; waiting_.pop_back()) unsynced_bytes_ -= waiting_.back().weight_bytes();
}

void LogWriter::truncate_after(LogPosition kept) {
  const std::scoped_lock lock(disk_mutex_);
  const LogIndex index = kept.index;
  if (index >= synced_index_) return keep_waiting(index - synced_index_);
  const Place cut = segments_.walk(index + 1, index + 2, [](const Record&) { return false; });
  require_format(cut.mark.index == index + 1, "the end of the log was damaged after it was written");
  keep_waiting(0);
  founding_file_.set(is_empty(kept));
  synced_file_.lower(kept);
  segments_.cut_at(cut);
  synced_index_ = index;
}

void LogWriter::restart_after(LogIndex index, const std::function<void()>& while_empty) {
  const std::scoped_lock lock(disk_mutex_);
  keep_waiting(0);
  synced_file_.lower({});
  segments_.delete_all();
  while_empty();
  founding_file_.set(false);
  segments_.restart_at(index + 1);
  synced_index_ = index;
}

void LogWriter::write_batch() {
  const std::scoped_lock disk_lock(disk_mutex_);
  std::vector<StoredEntry> batch;
  std::size_t batch_bytes = 0;
  {
    const std::scoped_lock lock(queue_mutex_);
    while (batch.size() < waiting_.size() && batch_bytes < max_batch_bytes) {
      batch_bytes += batch.emplace_back(waiting_[batch.size()]).weight_bytes();
    }
  }
  if (batch.empty()) return;
  if (new_segment_wanted_.exchange(false)) segments_.start_new_segment();
  const Micros took = time_of([&] { segments_.append(batch, [&] { founding_file_.set(false); }); });
  const LogPosition synced{batch.back().term, synced_index_ + batch.size()};
  {
    const std::scoped_lock lock(queue_mutex_);
    waiting_.erase(waiting_.begin(), waiting_.begin() + std::ssize(batch));
    unsynced_bytes_ -= batch_bytes;
    synced_index_ = synced.index;
    syncs_.add(took);
  }
  callbacks_.on_change();
  synced_file_.raise(synced);
}

void LogWriter::finish() {
  thread_ = {};
  while (unsynced_bytes() != 0) write_batch();
}

void LogWriter::run(const std::stop_token& stop) {
  bool failing = false;
  while (!stop.stop_requested()) {
    {
      std::unique_lock lock(queue_mutex_);
      queue_changed_.wait_for(lock, stop, failing ? retry_delay : idle_check_interval,
                              [&] { return !failing && !waiting_.empty(); });
    }
    bool has_room = false;
    try {
      write_batch();
      has_room = enough_space_is_free();
      failing = false;
    } catch (const std::runtime_error& error) {
      if (!failing) callbacks_.note(error.what());
      failing = true;
    }
    if (has_room_.exchange(has_room) != has_room) callbacks_.on_change();
  }
}

}  // namespace grove::storage
