#include "clients/gateway/leases/ownership.h"

#include <array>
#include <ranges>
#include <utility>

namespace grove::gateway {

Phase next_phase(Phase phase, Finding finding) {
  using enum Phase;
  // clang-format off
  static constexpr std::array<std::array<Phase, 7>, 7> table{{
      // holds_nothing, unconfirmed, incomplete,   contested,    outranked,    complete,     told_to_leave
      {standby,        confirming,   taking_over,  taking_over,  yielding,     serving,      handing_over},  // standby
      {standby,        confirming,   taking_over,  taking_over,  yielding,     serving,      handing_over},  // taking_over
      {standby,        confirming,   confirming,   taking_over,  yielding,     serving,      handing_over},  // confirming
      {standby,        confirming,   serving,      taking_over,  yielding,     serving,      handing_over},  // serving
      {standby,        yielding,     yielding,     yielding,     yielding,     yielding,     handing_over},  // yielding
      {retired,        handing_over, handing_over, handing_over, handing_over, handing_over, handing_over},  // handing_over
      {retired,        handing_over, handing_over, handing_over, handing_over, handing_over, retired},       // retired
  }};
  // clang-format on
  return table.at(static_cast<std::size_t>(phase)).at(static_cast<std::size_t>(finding));
}

std::string_view to_string(Phase phase) {
  static constexpr std::array names{"standby",  "taking_over",  "confirming", "serving",
                                    "yielding", "handing_over", "retired"};
  return names.at(static_cast<std::size_t>(phase));
}

std::string_view describe(Phase phase) {
  static constexpr std::array texts{
      "no lease is left, so no readings are taken",
      "taking over: readings are taken once the other segments have followed",
      "confirming: readings are taken once the collector says that this gateway has not been retired",
      "serving",
      "yielding: another gateway has some of the segments, and gets the others too",
      "handing over: no more readings are taken, and the spool is being delivered",
      "no lease is left"};
  return texts.at(static_cast<std::size_t>(phase));
}

Ownership::Title& Ownership::title(SegmentId segment, Micros now) {
  return titles_.try_emplace(segment, Title{.heard_at = now}).first->second;
}

void Ownership::hear(SegmentId segment, Answer answer, Micros now) {
  Title& own = title(segment, now);
  if (own.answer == Answer::rival && answer == Answer::free) rival_has_left_ = true;
  if (own.answer != Answer::rival && answer == Answer::rival) rival_has_left_ = false;
  own.answer = answer;
  own.heard_at = now;
}

void Ownership::note_campus(SegmentId segment, bool is_outdated, Micros now) {
  std::optional<Micros>& since = title(segment, now).outdated_since;
  since = is_outdated ? std::optional(since.value_or(now)) : std::nullopt;
}

void Ownership::doubt(Micros now, Micros absence) {
  // A short absence does not end an earlier doubt that needs an answer.
  const bool needs_answer =
      absence >= brief_absence || (doubts_ > 0 && phase_ == Phase::confirming && presume_at_ == never);
  presume_at_ = needs_answer ? never : now + asking_time;
  ++doubts_;
  was_away_ = true;
  for (Title& title : std::views::values(titles_)) {
    if (title.answer != Answer::rival) title.answer = Answer::none;
    title.heard_at = now;
  }
  review(now);
}

void Ownership::hear_witness(const std::set<SegmentId>& ended, Micros now, bool confirms_clock) {
  witnessed_at_ = now;
  if (confirms_clock) presume_at_ = now;
  disowned_ = ended;
  review(now);
}

void Ownership::stop_presuming(SegmentId segment, Micros now) {
  // If it seemed out of reach, it would be served unconfirmed once another has its answer.
  if (Title& own = title(segment, now); own.is_held) own.heard_at = now;
  presume_at_ = never;
  for (Title& title : std::views::values(titles_)) {
    if (title.answer == Answer::presumed) title.answer = Answer::none;
  }
  review(now);
}

// The steady clock stands still while a machine sleeps.
void Ownership::note_running(Instant now) {
  const Instant before = ran_at_.value_or(now);
  ran_at_ = now;
  const Micros gap = std::max(now.steady - before.steady, now.unix_time - before.unix_time);
  if (gap >= freeze_time) doubt(now.steady, gap);
}

void Ownership::review(Micros now) {
  std::erase_if(disowned_, [&](SegmentId segment) {
    const Title& title = titles_.at(segment);
    return !title.is_held || (title.is_in_reach(now) && title.heard_at > witnessed_at_);
  });
  if (now >= presume_at_) {
    presume_at_ = never;
    for (Title& title : std::views::values(titles_)) {
      if (title.is_held && title.answer == Answer::none) title.answer = Answer::presumed;
    }
  }
  const Finding finding = survey(now);
  // If each of two gateways has taken a segment from the other, the order of the segments decides after all.
  const bool is_undecided = contested_since_ && now - *contested_since_ >= 2 * stall_time;
  for (Title& title : std::views::values(titles_))
    title.was_taken &= !title.is_held && finding != Finding::holds_nothing && !is_undecided;
  enter(next_phase(phase_, finding));
  claims_all_ = !gives_up_leases() && finding != Finding::holds_nothing && finding != Finding::unconfirmed;
  const std::optional<SegmentId> first = phase_ == Phase::standby ? first_free(now) : std::nullopt;
  if (std::exchange(first_claim_, first) != first) first_claim_since_ = now;
  // The first segment may have a moved sensor, which waits until its old segment is claimed.
  claims_all_ |= first && now - first_claim_since_ >= stall_time;
}

void Ownership::enter(Phase phase) {
  const bool kept_inputs = keeps_inputs();
  phase_ = phase;
  was_away_ &= phase_ != Phase::serving;
  if (kept_inputs && !keeps_inputs()) ++term_;
}

// A successor would yield to a claim.
bool Ownership::may_claim(SegmentId segment) const {
  const Title& title = titles_.at(segment);
  return (claims_all_ || first_claim_ == segment) && (!title.was_taken || title.answer == Answer::free);
}

Finding Ownership::survey(Micros now) {
  bool holds_one = false;
  bool is_confirmed = false;
  bool one_is_awaited = false;
  bool is_in_handover = false;
  bool has_rival = false;
  bool rival_is_first = false;
  bool rival_is_successor = false;
  bool is_contested = false;
  for (const auto& [segment, title] : titles_) {
    if (title.is_held) {
      holds_one = true;
      is_contested |= title.is_contested;
      is_confirmed |= title.answer != Answer::none && !is_disowned(segment);
      one_is_awaited |= title.answer == Answer::none && !title.is_silent(now);
      one_is_awaited |= title.outdated_since && now - *title.outdated_since < stall_time;
    } else if (title.is_wanted && title.answer == Answer::rival && is_leaving(title)) {
      is_in_handover |= !title.is_silent(now);
    } else if (title.is_wanted && title.answer == Answer::rival) {
      has_rival = true;
      rival_is_first |= !holds_one && !title.is_silent(now);
      rival_is_successor |= title.was_taken && !title.is_silent(now);
    } else if (title.is_wanted) {
      one_is_awaited |= !title.is_silent(now);
    }
  }
  if (!is_confirmed || !has_rival) contested_since_.reset();
  rival_stays_ = contested_since_ && now - *contested_since_ >= handover_patience;
  handover_since_ = is_in_handover ? std::optional(handover_since_.value_or(now)) : std::nullopt;
  one_is_awaited |= is_in_handover && now - *handover_since_ < handover_patience;
  if (!holds_one) return Finding::holds_nothing;
  if (!is_confirmed) return Finding::unconfirmed;
  if (has_rival) {
    if (!contested_since_) contested_since_ = now;
    const Micros past_patience = now - *contested_since_ - stall_time;
    if (is_contested && (rival_is_successor || (rival_is_first && past_patience >= 0)))
      return Finding::outranked;
    // The rival needs time to yield.
    if (past_patience < stall_time) return Finding::contested;
  }
  return one_is_awaited ? Finding::incomplete : Finding::complete;
}

std::optional<SegmentId> Ownership::first_free(Micros now) const {
  std::optional<SegmentId> first;
  for (const auto& [segment, title] : titles_) {
    if (!title.is_wanted) continue;
    if (title.is_silent(now) ? title.answer == Answer::rival && !rival_has_left_
                             : title.answer != Answer::free)
      return std::nullopt;
    if (!first && !title.is_silent(now)) first = segment;
  }
  return first;
}

bool Ownership::holds_any() const {
  return std::ranges::any_of(std::views::values(titles_), &Title::is_held);
}

bool Ownership::is_lost(SegmentId segment) const {
  const Title& title = titles_.at(segment);
  return !title.is_held && title.answer == Answer::rival && rival_stays_ && !is_leaving(title);
}

bool Ownership::lacks_segments() const {
  return !disowned_.empty() || std::ranges::any_of(titles_, [&](const auto& each) {
    return each.second.is_wanted && !each.second.is_held && !is_lost(each.first);
  });
}

bool Ownership::needs_witness(Micros now) const {
  return std::ranges::any_of(std::views::values(titles_),
                             [&](const Title& title) { return title.is_held && !title.is_in_reach(now); });
}

bool Ownership::may_be_retired(Micros now) const {
  if (witnessed_at_ && now - *witnessed_at_ < asking_time) return false;
  return std::ranges::none_of(std::views::values(titles_),
                              [&](const Title& title) { return title.is_in_reach(now); });
}

bool Ownership::may_withdraw(Micros asked_at) const {
  return std::ranges::all_of(std::views::values(titles_), [&](const Title& title) {
    const bool has_answered = title.answer != Answer::none && title.heard_at > asked_at;
    return !title.is_held && (!title.is_wanted || (has_answered && !title.has_bequest));
  });
}

bool Ownership::is_partly_cut_off(Micros now) const {
  bool one_is_in_reach = false;
  bool one_is_cut_off = false;
  for (const Title& title : std::views::values(titles_)) {
    if (title.is_held)
      (title.is_connected && !title.is_silent(now) ? one_is_in_reach : one_is_cut_off) = true;
  }
  return one_is_in_reach && one_is_cut_off;
}

}  // namespace grove::gateway
