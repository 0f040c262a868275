#include "upgrade/blocks.h"

#include <spdlog/spdlog.h>

#include "base/assert.h"
#include "store/marks.h"
#include "upgrade/peer_minutes.h"

namespace grove::upgrade {
namespace {

class BlockWriter {
 public:
  BlockWriter(const std::filesystem::path& folder, const old::Ledger& ledger)
      : folder_(store::disk_folder(folder)), store_(*folder_, tuning()), clock_(ledger.clock()) {
    if (const Micros retention = ledger.campus()->retention; retention != 0) retention_.rounds = retention;
  }

  void append(LogIndex index, Micros unix_time, Round present, absl::FunctionRef<void(store::Batch&)> fill) {
    const bool is_taken = store_.append({index, unix_time, clock_, retention_, present}, fill);
    GROVE_ASSERT(is_taken);
    flush();
  }

  void finish(const store::Horizon& horizon) {
    store_.seal();
    flush();
    store_.expire(horizon);
  }

  RoundSet occupied(RoundRange rounds) const {
    constexpr std::size_t most_ranges = 1 << 16;
    return store_.snapshot().occupied(rounds, most_ranges);
  }

 private:
  // Nobody waits for a tail, so it need not be flushed as often as a replica's.
  static store::Tuning tuning() { return {.tail_period = store::day}; }

  void flush() {
    if (!store_.flush()) return;
    while (store_.compact()) continue;
  }

  std::unique_ptr<store::Folder> folder_;
  store::Store store_;
  RoundClock clock_;
  store::Retention retention_;
};

// Each minute is one cell in its first round. They stand for the entries that retention has cut.
void write_minutes(const auto& archive, LogIndex last_index, BlockWriter& blocks) {
  const std::size_t per_entry = archive.minute_count() / last_index + 1;
  std::vector<old::Archive::Minute> minutes;
  LogIndex index = 0;
  const auto append = [&] {
    blocks.append(++index, 0, 0, [&](store::Batch& batch) {
      for (const auto& [round, cells] : std::exchange(minutes, {})) {
        for (SeriesId series = 0; series < cells.size(); ++series) batch.add(series, round, cells[series]);
      }
    });
  };
  archive.for_each_minute([&](old::Archive::Minute minute) {
    minutes.push_back(std::move(minute));
    if (minutes.size() == per_entry) append();
  });
  append();
}

// Returns from where on rounds and minutes are whole.
store::Horizon write_archive(const auto& archive, const OldLog& log, const LogSurvey& survey,
                             BlockWriter& blocks, bool accepts_gaps) {
  const RoundSet held = archive.held();
  store::Horizon horizon{.rounds = std::max(held.end(), survey.first_whole_round)};
  held.for_each_gap_in({0, horizon.rounds}, [&](RoundRange gap) {
    if (!accepts_gaps) throw MissingMinutes(gap);
    horizon.minutes = horizon.hours = gap.end;
  });
  if (horizon.minutes != 0)
    spdlog::warn("Warning: the results before round {} are given up", horizon.minutes);
  write_minutes(archive, log.base(), blocks);
  return horizon;
}

// A log is cut only after rounds that are final, so blocks that reach its start have those whole.
store::Horizon write_history(const std::filesystem::path& data_dir, const OldLog& log,
                             const LogSurvey& survey, BlockWriter& blocks, const ForGaps& for_gaps) {
  const std::optional<store::Snapshot>& peers = for_gaps.peers_blocks;
  const RoundClock clock = survey.end.ledger.clock();
  if (peers && peers->applied() >= log.base() && peers->manifest().clock.fields() == clock.fields())
    return write_archive(PeerMinutes(*peers, survey.first_whole_round), log, survey, blocks,
                         for_gaps.are_accepted);
  return write_archive(old::Archive(data_dir), log, survey, blocks, for_gaps.are_accepted);
}

Round present_of(const old::Ledger& ledger) {
  return std::max(ledger.final_below(), std::min(ledger.present(), ledger.readings_end()));
}

void write_entries(const OldLog& log, NetCells& cells, Round first_round, BlockWriter& blocks) {
  old::Replay replay;
  log.start(replay);
  Micros unix_time = 0;
  log.read(replay, [&](LogIndex index, const old::LogEntry& entry) {
    unix_time = entry.unix_time;
    blocks.append(index, unix_time, present_of(replay.ledger), [&](store::Batch& batch) {
      const auto write = [&](SeriesId series, Round round, const store::Cell& cell) {
        if (round >= first_round) batch.add(series, round, cell);
      };
      replay.ledger.apply(entry, [&](const old::Command& command) {
        old::for_each_added(command, [&](const Partial& partial) {
          cells.add(index, partial, write);
          store::add_marks(batch, partial);
        });
        for (const Partial& partial : old::withdrawals_of(command)) cells.withdraw(partial);
      });
      cells.end_entry(index, write);
    });
  });
  // The last may be one with which a leader opened its term.
  blocks.append(log.last().index, unix_time, present_of(replay.ledger), [](store::Batch&) {});
}

}  // namespace

MissingMinutes::MissingMinutes(RoundRange rounds)
    : UserError(fmt::format("its {} lacks the minutes of rounds {} to {}", old::Archive::file_name,
                            rounds.first, rounds.end - 1)) {}

void write_blocks(const std::filesystem::path& data_dir, const OldLog& log, LogSurvey& survey,
                  const std::filesystem::path& folder, const ForGaps& for_gaps) {
  create_directories(folder);
  BlockWriter blocks(folder, survey.end.ledger);
  // A log from its start has all that the archive has.
  const store::Horizon horizon = log.base() == log_origin.index
                                     ? store::Horizon{}
                                     : write_history(data_dir, log, survey, blocks, for_gaps);
  write_entries(log, survey.cells, horizon.rounds, blocks);
  blocks.finish(horizon);
  survey.end.ledger.conclude(std::bind_front(&BlockWriter::occupied, &blocks));
}

}  // namespace grove::upgrade
