#include "upgrade/format_8/replay.h"

#include "upgrade/format_8/repeat_book.h"
#include "upgrade/format_9/activity.h"

namespace grove::format_8 {

struct Replay::State {
  Ledger ledger;
  EntryReader reader;
  format_9::Activity activity;
  TokenList tokens;
  RepeatBook repeats;
};

Replay::Replay(ByteView checkpoint) : state_(std::make_unique<State>()) {
  if (checkpoint.empty()) return;
  auto& [ledger, reader, activity, tokens, repeats] = *state_;
  ByteReader in(checkpoint);
  ledger.load_checkpoint(in);
  reader.load(in);
  activity.load(in);
  tokens.load(in);
  repeats.load(in, ledger);
}

Replay::Replay(Replay&&) noexcept = default;
Replay::~Replay() = default;

Replay::Applied Replay::apply(ByteView bytes) {
  auto& [ledger, reader, activity, tokens, repeats] = *state_;
  const LogEntry entry = reader.read(bytes);
  Applied applied{entry.unix_time};
  activity.begin_entry(entry.unix_time, ledger.frontiers().size(),
                       std::bind_front(&Ledger::frontier, &ledger));
  ledger.enter_term(entry.term, entry.unix_time);
  tokens.enter_history(history_of(entry.term));
  for (const Command& command : entry.commands) {
    const bool is_taken = ledger.apply(command, entry.unix_time);
    repeats.apply(command, is_taken, ledger);
    if (const auto* change = std::get_if<ChangeToken>(&command)) tokens.apply(*change);
    if (is_taken)
      for_each_partial(command, [&](const Partial& partial) { applied.partials.push_back(partial); });
  }
  for (const Partial& partial : applied.partials) activity.on_partial(partial);
  RepeatBook::News news = repeats.finish_entry(ledger);
  activity.on_repeats(news.heard);
  applied.repeats = std::move(news.written);
  ledger.finish_entry(entry.opens_chapter, entry.unix_time);
  return applied;
}

const Campus* Replay::campus() const { return state_->ledger.campus().get(); }

RoundClock Replay::clock() const { return state_->ledger.clock(); }

Round Replay::present(Micros /*unix_time*/) const {
  const Ledger& ledger = state_->ledger;
  return std::max(ledger.final_below(), std::min(ledger.present(), ledger.readings_end()));
}

Bytes Replay::conclude() {
  state_->ledger.record_old_leases();
  Bytes bytes;
  ByteWriter out(bytes);
  state_->ledger.save(out);
  state_->activity.save(out);
  state_->tokens.save(out);
  state_->repeats.save(out);
  return bytes;
}

}  // namespace grove::format_8
