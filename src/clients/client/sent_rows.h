#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "io/net/descriptor.h"
#include "model/moments/round_set.h"

namespace grove {

// Which row a lease has sent in each round, as digests in a file, for a later run with its token. The
// collector has only sums: it knows that a lease has passed a round, and not with which values, if any.
//
// An entry says that if the lease has passed this round, it did so with this row. So an entry is written
// before its row can go out, and one whose row never counted is removed before that round can be passed
// again. An entry that is lost only leaves a verdict unknown, so no failure of the disk is an error.
class SentRows {
 public:
  // Until keep() it has the last rows in memory, and no file.
  SentRows(const std::filesystem::path& folder, std::uint64_t token);
  void keep();
  const std::filesystem::path* file() const { return is_kept_ ? &file_ : nullptr; }

  // Rounds increase.
  void offer(Round round, std::span<const std::uint64_t> row);
  // Before the first grant: a request is about to skip what the lease lacks before this round.
  void on_skip(Round round);
  // With the rounds that the lease had passed at this run's first grant. Later calls do nothing.
  void on_grant(const RoundSet& passed);
  // An earlier run has passed this round, and not for certain with the row that this one has offered.
  bool is_in_doubt(Round round) const { return !in_doubt_.empty() && in_doubt_.contains(round); }
  // Before any row goes out. Those before `settled_below` have their verdicts.
  void write(Round settled_below);

 private:
  struct Entry {
    Round round = 0;
    std::uint64_t digest = 0;

    auto operator<=>(const Entry&) const = default;
  };

  void judge(Entry offered);
  std::vector<Entry> read() const;
  void replace(std::span<const Entry> entries);

  std::vector<Entry> unwritten_;
  bool is_granted_ = false;
  bool is_kept_ = false;
  RoundSet passed_;
  RoundSet in_doubt_;
  std::vector<Entry> early_;    // Offered before the grant.
  std::vector<Entry> earlier_;  // Of earlier runs, sorted.
  std::size_t count_ = 0;       // In the file.
  std::size_t count_after_trim_ = 0;
  std::filesystem::path file_;
  Descriptor out_;
};

// The files of a client's feeds. Those of a token go with its last feed, if all have said their goodbye.
class SentRowsFolder {
 public:
  explicit SentRowsFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  // Once: removes the files that no feed has written for a month.
  void remove_old();
  void on_feed(std::uint64_t token) { ++tokens_[token].feeds; }
  void on_feed_gone(std::uint64_t token, std::span<const std::filesystem::path> files, bool has_left);

 private:
  struct Use {
    std::size_t feeds = 0;
    bool may_restart = false;
    std::vector<std::filesystem::path> files;
  };

  std::filesystem::path path_;
  std::map<std::uint64_t, Use> tokens_;
  bool has_removed_old_ = false;
};

}  // namespace grove
