#include "upgrade/format_9/replay.h"

namespace grove::format_9 {
namespace {

void add_partials(const Command& command, std::vector<Partial>& partials) {
  if (const auto* partial = std::get_if<Partial>(&command)) {
    partials.insert(partials.end(), partial->waves.begin(), partial->waves.end());
    partials.push_back(*partial);
  }
  if (const auto* supplement = std::get_if<Supplement>(&command))
    partials.insert(partials.end(), supplement->partials.begin(), supplement->partials.end());
}

}  // namespace

Replay::Replay(ByteView checkpoint) {
  if (checkpoint.empty()) return;
  ByteReader in(checkpoint);
  ledger.load_checkpoint(in);
  reader.load(in);
  activity.load(in);
  tokens.load(in);
  tags.load(in, campus());
  decode(in, forks);
  repeats.load(in, ledger);
}

Replay::Applied Replay::apply(ByteView bytes) {
  const LogEntry entry = reader.read(bytes);
  Applied applied{entry.unix_time, ledger.final_below()};
  activity.begin_entry(entry.unix_time, ledger);
  if (const HistoryId last = ledger.roll_call().history(); ledger.campus() && last < history_of(entry.term))
    forks.push_back({last, ledger.final_below(), static_cast<SeriesId>(campus()->series.size())});
  ledger.enter_term(entry.term, entry.unix_time);
  tokens.enter_history(history_of(entry.term));
  for (const Command& command : entry.commands) {
    const std::shared_ptr<const Campus> before = ledger.campus();
    const Ledger::Outcome outcome = ledger.apply(command, entry.unix_time);
    if (before && before != ledger.campus()) tags.add_edit(*before, *campus());
    repeats.apply(command, outcome, ledger);
    if (const auto* change = std::get_if<ChangeToken>(&command)) tokens.apply(*change);
    if (const bool* is_taken = std::get_if<bool>(&outcome); is_taken != nullptr && *is_taken)
      add_partials(command, applied.partials);
  }
  for (const Partial& partial : applied.partials) activity.on_partial(partial);
  RepeatBook::News news = repeats.finish_entry(ledger);
  activity.on_repeats(news.heard);
  applied.repeats = std::move(news.written);
  ledger.finish_entry(entry.opens_chapter, entry.unix_time);
  return applied;
}

Bytes Replay::checkpoint() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.number(checkpoint_format_version);
  ledger.save(out);
  reader.save(out);
  activity.save(out);
  tokens.save(out);
  tags.save(out);
  encode(out, forks);
  repeats.save(out);
  return bytes;
}

Round Replay::present(Micros unix_time) const {
  return std::max(ledger.final_below(),
                  std::min({ledger.present(), ledger.readings_end(), clock().round_at(unix_time)}));
}

}  // namespace grove::format_9
