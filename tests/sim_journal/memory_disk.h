#pragma once

#include <map>

#include "gateway/journal/journal_disk.h"
#include "sim/network.h"

namespace grove::sim {

struct PowerCut {};

// A journal's disk that keeps no more than it must. Copy it to have an old disk later.
class MemoryDisk final : public journal::JournalDisk {
 public:
  LogIndex synced_index() const { return synced_index_; }
  const journal::Promises& promises() const { return promises_; }
  // So many changes from now, it throws PowerCut.
  void fail_after(unsigned changes) { changes_left_ = changes; }
  void lose_unsynced(Random& random) {
    const LogIndex first_lost = synced_index_ + 1 + random.below(2);
    records_.erase(records_.lower_bound(first_lost), records_.end());
    if (random.one_in(2)) committed_ = {};
  }

  Contents recover() override {
    changes_left_.reset();
    sync();
    Contents contents{.promises = promises_, .committed = committed_};
    for (const auto& [index, record] : records_) contents.outline.add({record.term, index});
    return contents;
  }
  journal::Record read(LogIndex index) override { return records_.at(index); }
  bool has_room() override { return records_.size() < max_records; }
  TimeSpent syncs() override { return syncs_; }
  void begin_trial() override { syncs_.add(sync_time); }
  void scrub() override { ++scrub_count; }
  void save(const journal::Promises& promises) override {
    change();
    time_owed += sync_time;
    promises_ = promises;
  }
  void set_aside_from(LogIndex index) override { aside.insert(records_.lower_bound(index), records_.end()); }
  void drop_from(LogIndex index) override {
    change();
    records_.erase(records_.lower_bound(index), records_.end());
    synced_index_ = std::min(synced_index_, index - 1);
  }
  void append(LogIndex index, const journal::Record& record) override {
    change();
    records_[index] = record;
  }
  bool sync() override {
    change();
    syncs_.add(sync_time);
    time_owed += sync_time;
    synced_index_ = records_.empty() ? 0 : records_.rbegin()->first;
    return true;
  }
  void mark_committed(const journal::Position& position) override { committed_ = position; }
  LogIndex forget_before(LogIndex index) override {
    change();
    records_.erase(records_.begin(), records_.find(index));
    return index;
  }

  std::size_t max_records = std::numeric_limits<std::size_t>::max();
  Micros sync_time = 0;
  Micros time_owed = 0;  // For syncs, which the thread that made them has yet to wait.
  unsigned scrub_count = 0;
  std::map<LogIndex, journal::Record> aside;

 private:
  void change() {
    if (changes_left_ && (*changes_left_)-- == 0) throw PowerCut();
  }

  journal::Promises promises_;
  journal::Position committed_;
  std::map<LogIndex, journal::Record> records_;
  LogIndex synced_index_ = 0;
  TimeSpent syncs_;
  std::optional<unsigned> changes_left_;
};

}  // namespace grove::sim
