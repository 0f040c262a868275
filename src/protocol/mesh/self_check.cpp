#include "protocol/mesh/self_check.h"

namespace grove {
namespace {

constexpr std::size_t most_witnesses = 5;
// A stall shows as a tick that is late, so it seems up to this much shorter.
constexpr Micros tick_gap = 70 * millisecond;
constexpr Micros check_gap = 130 * millisecond;
// A link that is slower than stated has its own remedy, and must not pass for one that loses packets.
constexpr Micros packets_per_wait = 10;
// A relay may doze this long before it reads a check.
constexpr Micros longest_nap = longest_round_patience / dozes_per_round_patience;
// Signs count as two if they are this far apart, which one hiccup's are not...
constexpr Micros least_sign_gap = 300 * millisecond;
// ...and no further than two probes of an idle link.
constexpr Micros most_sign_gap = 2 * idle_probe_gap;
// A suspicion ends after this long without a slow second, and at the latest after the other time.
constexpr Micros calm_time = 3 * second;
constexpr Micros longest_suspicion = 30 * second;
// What was heard from another node holds for this long, which outlasts a few lost packets.
constexpr Micros word_memory = 5 * second;
// A neighbour that has been silent this long is gone, and not just hard to hear.
constexpr Micros gone_time = 4 * idle_probe_gap;
// A process that uses over this part of a core is busy rather than starved. A peer would fare no better.
constexpr Micros busy_part = 20;
constexpr Micros excuse_time = 5 * second;

// A lost packet costs it little more than a whole one does.
bool is_thin(const MeshLink& link) {
  return packets_per_wait * Pacer(link.neighbour.mbps).packet_time() > check_gap;
}

// The lower of two middle values, or the higher.
template <class Value, class Key = std::identity>
Value middle(std::vector<Value> values, bool is_higher, Key key = {}) {
  std::ranges::sort(values, {}, key);
  return values[(values.size() - (is_higher ? 0 : 1)) / 2];
}

}  // namespace

Micros SelfCheck::usual_wait(const MeshLink& link) {
  if (!link.channel) return longest_nap;
  return longest_nap + 2 * link.channel->round_trip() +
         packets_per_wait * link.channel->pacer().packet_time();
}

void SelfCheck::on_bytes(MeshLink& link, Micros now) {
  link.heard_at = now;
  const Micros delay = link.channel->answer_delay(now);
  const bool is_late = delay > harmless_stall && delay > harmless_stall + usual_wait(link) && !is_thin(link);
  if (is_late || transport_.lag() > harmless_stall / 2) note_sign(link, now);
  if (is_running()) end_wait(link, now);
}

// A quiet link gives few signs, so one is enough. But where processors are short, one hiccup gives signs to
// thousands of relays, whose checks would prolong it.
void SelfCheck::note_sign(const MeshLink& link, Micros now) {
  if (suspects_since_ != never || now < rest_.until()) return;
  const bool is_own = transport_.lag() >= busy_lag;
  if (sign_at_ == never || now - sign_at_ > most_sign_gap) sign_at_ = now;
  if (is_own && now - sign_at_ < least_sign_gap) return;
  sign_at_ = never;
  suspects_since_ = slow_at_ = now;
  late_link_ = is_own ? std::nullopt : std::optional(link.id);
  start(now);
}

void SelfCheck::take_part(Micros now) {
  takes_part_until_ = now + word_memory;
  start(now);
}

void SelfCheck::start(Micros now) {
  if (is_running()) return;
  tick_at_ = second_began_ = now;
  processor_time_ = transport_.processor_time();
  stalls_ = {};
}

void SelfCheck::on_check(MeshLink& link, const Check& check, Micros now) {
  if (check.wants_comparison) take_part(now);
  link.channel->send(CheckAnswer{stalls(), waits(link.id)});
}

void SelfCheck::on_answer(const MeshLink& link, const CheckAnswer& answer, Micros now) {
  const auto found = witnesses_.find(link.id);
  if (found == witnesses_.end()) return;
  Witness& witness = found->second;
  witness.waits_since = never;
  witness.asked_on = 0;
  witness.ask_at = now + std::max(check_gap, packets_per_wait * link.channel->pacer().packet_time());
  witness.answer = answer;
  witness.answered_at = now;
}

// The time in which this node could not have read the answer is not the link's.
void SelfCheck::note_wait(const MeshLink& link, Witness& witness, Micros now) const {
  if (witness.waits_since == never) return;
  const Micros own_part = stalled(now) - witness.stalled_before + patience_per_lag * transport_.lag();
  witness.longest_wait =
      std::max(witness.longest_wait, now - witness.waits_since - own_part - usual_wait(link));
}

// Any bytes end a wait, since on a full link the answer stands in the queue.
void SelfCheck::end_wait(const MeshLink& link, Micros now) {
  const auto found = witnesses_.find(link.id);
  if (found == witnesses_.end() || found->second.waits_since == never) return;
  note_wait(link, found->second, now);
  found->second.waits_since = now;
  found->second.stalled_before = stalled(now);
}

// The wait goes on through the end of a connection, which is often where lost packets lead.
void SelfCheck::ask(MeshLink& link, Witness& witness, Micros now) {
  // On a thin link checks delay readings, and only the witness's own figures are worth that.
  if (now < witness.ask_at || (is_thin(link) && !is_suspect() && !complaint_)) return;
  if (witness.waits_since == never) {
    witness.waits_since = now;
    witness.stalled_before = stalled(now);
  }
  if (!link.channel || witness.asked_on == link.channel->connection()) return;
  witness.asked_on = link.channel->connection();
  // The cause of a late answer may be at the other end, which may not have noticed.
  const bool wants_comparison =
      (self_ != collector_node && is_suspect()) || complaint_ || link.id == late_link_;
  link.channel->send(Check{wants_comparison, complaint_});
}

// The fastest links come first. The replicas count as one witness, since they often share a way.
void SelfCheck::choose_witnesses(const RoundSet& passed_over, Micros now) {
  const auto is_fit = [&](const MeshLink& link) {
    return !link.removed && now - link.heard_at < gone_time && !passed_over.contains(link.neighbour.id);
  };
  std::erase_if(witnesses_, [&](const auto& entry) { return !is_fit(links_[entry.first]); });
  while (witnesses_.size() < most_witnesses) {
    const auto is_asked = [&](const MeshLink& link) {
      return std::ranges::any_of(witnesses_, [&](const auto& entry) {
        return links_[entry.first].neighbour.id == link.neighbour.id;
      });
    };
    const auto rank = [&](const MeshLink& link) {
      return std::tuple(link.id == late_link_, link.to_collector(), link.neighbour.mbps,
                        link.to_collector() && link.state.is_live());
    };
    const MeshLink* best = nullptr;
    for (const MeshLink& link : links_) {
      if (link.channel && is_fit(link) && (best == nullptr || rank(link) > rank(*best)) && !is_asked(link))
        best = &link;
    }
    if (best == nullptr) return;
    witnesses_.try_emplace(best->id);
  }
}

// Returns whether the second was slow.
bool SelfCheck::end_second(Micros now) {
  const Micros span = now - std::exchange(second_began_, now);
  const Micros processor_time = transport_.processor_time();
  if (processor_time - std::exchange(processor_time_, processor_time) > span / busy_part)
    excused_until_ = now + excuse_time;
  const Micros stall = std::exchange(longest_stall_, 0);
  stalls_.add(stall, span);
  std::vector<Micros> waits;
  for (auto& [id, witness] : witnesses_) {
    const MeshLink& link = links_[id];
    note_wait(link, witness, now);
    const Micros wait = std::exchange(witness.longest_wait, 0);
    witness.votes = now - link.heard_at < word_memory && !is_thin(link);
    if (!witness.votes) continue;
    witness.waits.add(wait);
    waits.push_back(wait);
  }
  return (stall > harmless_stall && now >= excused_until_) ||
         (!waits.empty() && middle(waits, /*is_higher=*/false) > harmless_wait);
}

std::optional<Delays> SelfCheck::stalls() const {
  std::optional<Delays> figure = is_running() ? stalls_.figure() : std::nullopt;
  if (figure && second_began_ < excused_until_) figure->low = 0;
  return figure;
}

// Most links are at least as slow as `low`, and at least half are as slow as `high`.
std::optional<Delays> SelfCheck::waits(std::optional<LinkId> left_out) const {
  std::vector<Delays> figures;
  for (const auto& [id, witness] : witnesses_) {
    const std::optional<Delays> figure = witness.waits.figure();
    if (figure && witness.votes && id != left_out) figures.push_back(*figure);
  }
  if (figures.empty()) return std::nullopt;
  // One slow link among two says nothing of this node, so a verdict on it goes by the better one.
  return Delays{middle(figures, /*is_higher=*/false, &Delays::low).low,
                middle(figures, /*is_higher=*/left_out.has_value(), &Delays::high).high};
}

std::optional<Delays> SelfCheck::witnesses_delays(std::optional<Delays> CheckAnswer::* kind,
                                                  Micros now) const {
  std::vector<Delays> figures;
  for (const auto& [id, witness] : witnesses_) {
    if (witness.answer.*kind && now - witness.answered_at < word_memory)
      figures.push_back(*(witness.answer.*kind));
  }
  if (figures.empty()) return std::nullopt;
  return middle(figures, /*is_higher=*/true, &Delays::high);
}

void SelfCheck::judge(Micros now) {
  const std::optional<Delays> their_stalls = witnesses_delays(&CheckAnswer::stalls, now);
  // A witness with no other link cannot tell that the network is well elsewhere. One that stalls answers
  // late.
  std::optional<Delays> their_waits = witnesses_delays(&CheckAnswer::waits, now);
  if (their_waits) {
    const Delays stalls = their_stalls.value_or(Delays());
    *their_waits = {std::max(their_waits->low, stalls.low), std::max(their_waits->high, stalls.high)};
  }
  const auto ails = [&](Ailment ailment, const std::optional<Delays>& own,
                        const std::optional<Delays>& theirs) {
    const Micros harmless = ailment == Ailment::processor ? harmless_stall : harmless_wait;
    const bool was_so = complaint_ && complaint_->ailment == ailment;
    if (!own || !theirs) return was_so && !witnesses_.empty() && (!own || own->high > harmless);
    return is_far_slower(*own, *theirs, harmless, was_so);
  };
  const Ailment ailment = ails(Ailment::processor, stalls(), their_stalls) ? Ailment::processor
                          : ails(Ailment::network, waits(), their_waits)   ? Ailment::network
                                                                           : Ailment::none;
  if (ailment == Ailment::none) return complaint_.reset();
  complaint_ = {.relay = self_, .ailment = ailment, .is_needed = is_needed_};
  for (const MeshLink& link : links_) {
    if (!link.to_collector() && now - link.heard_at >= gone_time)
      complaint_->unheard.add({link.neighbour.id, Round{link.neighbour.id} + 1});
  }
  suspects_since_ = slow_at_ = now;
}

bool SelfCheck::is_in_vain(Micros now) const {
  const auto are_slow_too = [&](auto kind) {
    return witnesses_delays(kind, now).value_or(Delays()).low > harmless_stall;
  };
  return now - slow_at_ >= calm_time || now - suspects_since_ >= longest_suspicion ||
         are_slow_too(&CheckAnswer::stalls) || are_slow_too(&CheckAnswer::waits);
}

Micros SelfCheck::tend(const RoundSet& passed_over, Micros now) {
  if (now < tick_at_) return tick_at_;
  longest_stall_ = std::max(longest_stall_, now - tick_at_);
  stalled_ = stalled(now);
  tick_at_ = now;
  if (now - second_began_ >= RecentDelays::sample_time) {
    if (end_second(now) && (suspects_since_ != never || now >= rest_.until())) {
      suspects_since_ = std::min(suspects_since_, now);
      slow_at_ = now;
      ++slow_seconds_;
    }
    if (self_ != collector_node) judge(now);
    if (suspects_since_ != never && !complaint_ && is_in_vain(now)) {
      suspects_since_ = never;
      slow_seconds_ = 0;
      late_link_.reset();
      rest_.on_failure(now);
    }
    if (suspects_since_ == never && now >= takes_part_until_) {
      witnesses_.clear();
      return tick_at_ = never;
    }
    choose_witnesses(passed_over, now);
  }
  if (witnesses_.empty()) choose_witnesses(passed_over, now);
  for (auto& [id, witness] : witnesses_) ask(links_[id], witness, now);
  return tick_at_ = now + tick_gap;
}

}  // namespace grove
