#include "protocol/collector/collector_state.h"

namespace grove {

CollectorState::Step CollectorState::apply_entry(LogIndex index, ByteView bytes,
                                                 const std::function<void()>& on_plan, OwnEntry* own) {
  Step step{reader_.read(bytes, expected_campus_.lock(), own), {index}};
  const LogEntry& entry = step.entry;
  AppliedEntry& applied = step.applied;
  std::vector<Ledger::Outcome>& outcomes = step.outcomes;
  applied.opens_chapter = entry.opens_chapter;
  activity_.begin_entry(entry.unix_time, ledger_);
  activity_.note_term(entry.term, entry.unix_time);
  if (const HistoryId last = ledger_.roll_call().history();
      ledger_.campus() && last < history_of(entry.term)) {
    forks_.push_back({last, ledger_.final_below(), static_cast<SeriesId>(ledger_.campus()->series.size())});
    unknown_owners_.on_new_history(ledger_, entry.unix_time);
  }
  ledger_.enter_term(entry.term, entry.unix_time);
  tokens_.enter_history(history_of(entry.term));
  for (const Command& command : entry.commands) {
    outcomes.push_back(apply_to_ledger(command, entry.unix_time));
    repeats_.apply(command, outcomes.back(), ledger_);
    if (std::holds_alternative<SetPlan>(command)) on_plan();
    if (const auto* change = std::get_if<ChangeToken>(&command)) {
      tokens_.apply(*change);
      unknown_owners_.on_token_change(*change, tokens_, ledger_, entry.unix_time);
    }
    const auto position = static_cast<std::uint32_t>(outcomes.size() - 1);
    for_each_partial(command, [&](const Partial& partial) {
      if (std::get<bool>(outcomes.back())) activity_.on_partial(partial);
      if (!std::get<bool>(outcomes.back())) {
        if (applied.rejected.empty() || applied.rejected.back() != position)
          applied.rejected.push_back(position);
      } else if (applied.rounds.empty()) {
        applied.rounds = partial.rounds;
      } else {
        applied.rounds = {std::min(applied.rounds.first, partial.rounds.first),
                          std::max(applied.rounds.end, partial.rounds.end)};
      }
    });
  }
  finish_repeats(applied);
  ledger_.finish_entry(entry.opens_chapter, entry.unix_time);
  return step;
}

Ledger::Outcome CollectorState::apply_to_ledger(const Command& command, Micros unix_time) {
  const auto* const edit = std::get_if<SetCampus>(&command);
  const std::shared_ptr<const PreparedCampus> before = edit != nullptr ? ledger_.prepared_campus() : nullptr;
  Ledger::Outcome outcome = ledger_.apply(command, unix_time);
  if (const auto* lost = std::get_if<LostLog>(&command)) unknown_owners_.on_lost_log(*lost, ledger_);
  if (edit == nullptr || before == ledger_.prepared_campus()) return outcome;
  unknown_owners_.on_edit(*edit, before ? before->campus.get() : nullptr, ledger_, unix_time);
  if (before) {
    auto history = std::make_shared<TagHistory>(*tag_history_);
    std::vector<SensorId> ends;
    std::ranges::set_union(before->ends_of_alike_sensors, ledger_.prepared_campus()->ends_of_alike_sensors,
                           std::back_inserter(ends));
    history->add_edit(*before->campus, *ledger_.campus(), ends);
    tag_history_ = std::move(history);
  }
  return outcome;
}

void CollectorState::finish_repeats(AppliedEntry& applied) {
  RepeatBook::News news = repeats_.finish_entry(ledger_);
  activity_.on_repeats(news.heard, news.changed);
  applied.repeats = std::move(news.written);
  applied.repeated = std::move(news.changed);
  applied.previews = previews();
}

// The reader and the activity are large arrays, which take far less time to copy than to encode.
std::function<Bytes()> CollectorState::draft() const {
  Bytes head;
  ByteWriter to_head(head);
  to_head.number(checkpoint_format_version);
  ledger_.save(to_head);
  Bytes tail;
  ByteWriter out(tail);
  tokens_.save(out);
  encode(out, unknown_owners_);
  tag_history_->save(out);
  encode(out, forks_);
  repeats_.save(out);
  return [bytes = std::move(head), reader = reader_, activity = activity_, tail = std::move(tail)]() mutable {
    ByteWriter rest(bytes);
    reader.save(rest);
    activity.save(rest);
    rest.raw(tail);
    return std::move(bytes);
  };
}

void CollectorState::load(ByteView checkpoint) {
  ByteReader in(checkpoint);
  require_format(in.number() == checkpoint_format_version,
                 "a checkpoint was written by another release of Grove");
  ledger_.load(in);
  reader_.load(in);
  activity_.load(in);
  tokens_.load(in);
  decode(in, unknown_owners_);
  auto tags = std::make_shared<TagHistory>();
  tags->load(in, ledger_.campus().get());
  tag_history_ = std::move(tags);
  decode(in, forks_);
  repeats_.load(in, ledger_);
}

}  // namespace grove
