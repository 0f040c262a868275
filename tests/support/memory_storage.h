#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "protocol/consensus/log_storage.h"

namespace grove::testing {

// A disk in memory. Copy it to keep an old disk, and assign a new one to wipe it. Nothing is synced until
// the test says so, and lose_unsynced() or sync() must precede each start of a replica.
class MemoryStorage final : public LogStorage {
 public:
  static MemoryStorage bootstrapped() {
    MemoryStorage storage;
    storage.save_term(1);
    return storage;
  }

  // Syncs up to this many entries, unless the disk is full.
  void sync(LogIndex most_entries = no_round) {
    if (!full_ && !hangs_) synced_index_ = std::min(last().index, synced_index_ + most_entries);
  }
  bool has_unsynced() const { return synced_index_ < last().index; }
  // A power loss.
  void lose_unsynced() { truncate_after(synced_index_); }
  // What a start does on finding the next entry damaged.
  void cut_after(LogIndex index) {
    once_reached_ = std::max(once_reached_, last());
    truncate_after(index);
  }
  void set_full(bool full) { full_ = full; }
  void set_hanging(bool hangs) { hangs_ = hangs; }
  void damage(LogIndex index) { damaged_ = index; }

  Term term() const override { return term_; }
  void save_term(Term term) override { term_ = term; }
  Membership membership() const override { return membership_; }
  void save_membership(const Membership& membership) override { membership_ = membership; }
  bool is_founder() const override { return was_founder_ && synced_index_ == log_origin.index; }
  void become_founder() override { was_founder_ = true; }
  LogPosition base() const override { return base_; }
  LogPosition last() const override {
    return entries_.empty() ? base_ : LogPosition{entries_.back().term, base_.index + entries_.size()};
  }
  LogPosition once_reached() const override { return once_reached_; }
  LogIndex synced_index() const override { return synced_index_; }
  std::size_t unsynced_bytes() const override {
    std::size_t total = 0;
    for (LogIndex index = synced_index_ + 1; index <= last().index; ++index)
      total += at(index).weight_bytes();
    return total;
  }
  bool has_room() const override { return !full_; }

  void append(StoredEntry entry) override { entries_.push_back(std::move(entry)); }
  void truncate_after(LogIndex index) override {
    require_format(!truncation_fails, "the end of the log was damaged after it was written");
    was_founder_ |= index == log_origin.index && synced_index_ > index;
    entries_.resize(index - base_.index);
    synced_index_ = std::min(synced_index_, index);
  }
  std::vector<StoredEntry> read(LogIndex first, std::size_t enough_bytes) override {
    std::vector<StoredEntry> entries;
    if (first <= base_.index) return entries;
    for (std::size_t bytes = 0; first <= last().index && first != damaged_ && bytes < enough_bytes; ++first) {
      bytes += entries.emplace_back(at(first)).weight_bytes();
      if (reads_singly) break;
    }
    return entries;
  }
  LogIndex flushed = 0;  // The application keeps what the entries up to here gave it, beside the log.
  bool reads_singly = false;
  bool truncation_fails = false;

  std::optional<LogIndex> damaged_index() const override {
    return damaged_ > base_.index ? std::optional(damaged_) : std::nullopt;
  }

  void save_checkpoint(Checkpoint checkpoint) override {
    const LogIndex index = checkpoint.position.index;
    if (!full_) checkpoints_[index] = std::make_shared<const Checkpoint>(std::move(checkpoint));
  }
  std::optional<Checkpoint> load_checkpoint(LogIndex index) override {
    const auto after = checkpoints_.upper_bound(index);
    if (after == checkpoints_.begin()) return std::nullopt;
    return *std::prev(after)->second;
  }
  void drop_before(LogIndex index) override {
    const auto after = checkpoints_.lower_bound(index);
    if (after == checkpoints_.begin()) return;
    const LogPosition base = std::prev(after)->second->position;
    for (; base_.index < base.index; ++base_.index) entries_.pop_front();
    base_ = base;
    checkpoints_.erase(checkpoints_.begin(), std::prev(after));
  }
  void reset(const Checkpoint& checkpoint) override {
    entries_.clear();
    base_ = checkpoint.position;
    synced_index_ = base_.index;
    checkpoints_ = {{base_.index, std::make_shared<const Checkpoint>(checkpoint)}};
  }

 private:
  const StoredEntry& at(LogIndex index) const { return entries_.at(index - base_.index - 1); }

  Term term_ = 0;
  Membership membership_;
  LogPosition base_ = log_origin;
  LogPosition once_reached_;
  std::deque<StoredEntry> entries_;
  LogIndex synced_index_ = log_origin.index;
  std::map<LogIndex, std::shared_ptr<const Checkpoint>> checkpoints_;
  bool was_founder_ = false;
  bool full_ = false;
  bool hangs_ = false;
  LogIndex damaged_ = 0;
};

}  // namespace grove::testing
