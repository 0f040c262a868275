#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "clients/client/refusal_log.h"
#include "io/net/descriptor.h"
#include "model/moments/stint.h"
#include "protocol/source/source_config.h"

namespace grove {

// Which row each run has offered in each round, as digests in a file, for a later run with its token. The
// collector has only sums: it knows which run passed a round, and not with which values, if any.
//
// A run skips no round for which it has offered a row. So an entry stays true whatever other runs do, from
// this directory or any other. One that is lost only leaves a verdict unknown, so no failure of the disk is
// an error.
class SentRows {
 public:
  // Until keep() it has the last rows in memory, and no file.
  SentRows(const std::filesystem::path& folder, const SourceConfig& source);
  // Keeps the reference.
  void keep(RefusalLog& refusals);
  static std::filesystem::path file_of(const std::filesystem::path& folder, std::uint64_t token);
  // Once the collector has shown that the source's former token is its own.
  void adopt_former_file();
  void list_files(std::vector<std::filesystem::path>& files) const;

  // Rounds increase. The second is for a row that will not go out, since the lease has passed its round.
  void offer(Round round, std::span<const std::uint64_t> row);
  void offer_again(Round round, std::span<const std::uint64_t> row);
  // For a round that this run passes with no reading, having left out error codes.
  void offer_empty(Round round, std::size_t sensor_count);
  // Whether that run had the same row as this one has offered for the round.
  bool was_offered_by(RunId run, Round round) const;
  bool was_offered_by(RunId run, Round round, std::span<const std::uint64_t> row) const;
  // Durably: its program may acknowledge readings of this round, which is far ahead.
  void note_leap(Round round);
  // The round is refused for lack of room, which the collector may never learn. Sync the RefusalLog next.
  void note_refusal(Round round);
  bool was_refused_earlier(Round round) const;
  // Whether an earlier run has offered or refused any row for the round.
  bool is_known_earlier(Round round) const;
  bool knows_earlier_runs() const { return !earlier_.empty(); }
  Round last_earlier_round() const { return earlier_.empty() ? 0 : earlier_.back().round; }
  // Before any row goes out. Those before `settled_below` have their verdicts.
  void write(Round settled_below);

 private:
  struct Entry {
    Round round = 0;
    std::uint64_t digest = 0;

    auto operator<=>(const Entry&) const = default;
  };

  static Entry signed_by(RunId run, Entry row);
  static Entry refusal_of(Round round);
  void append();
  void add_earlier(std::vector<Entry> entries);
  std::filesystem::path former_file() const { return file_of(file_.parent_path(), former_token_); }
  static std::vector<Entry> read(const std::filesystem::path& file);
  void replace(std::span<const Entry> entries);

  std::uint64_t token_;
  std::uint64_t former_token_;
  bool owns_former_file_ = false;
  bool is_restart_;
  RunId run_;
  Round last_leap_ = 0;
  std::deque<Entry> unsettled_;  // These alone are not signed.
  std::vector<Entry> unwritten_;
  RefusalLog* refusals_ = nullptr;  // Once it is kept.
  std::vector<Entry> earlier_;      // Of earlier runs, sorted.
  std::size_t count_ = 0;           // In the file.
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
  // It lives as long as the token has a feed.
  RefusalLog& refusals_of(std::uint64_t token);
  void on_feed_gone(std::uint64_t token, std::span<const std::filesystem::path> files, bool has_left);

 private:
  struct Use {
    std::size_t feeds = 0;
    bool may_restart = false;
    std::vector<std::filesystem::path> files;
    std::optional<RefusalLog> refusals;
  };

  std::filesystem::path path_;
  std::map<std::uint64_t, Use> tokens_;
  bool has_removed_old_ = false;
};

}  // namespace grove
