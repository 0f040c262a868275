#include "gateway/mqtt/second_hand.h"

#include "gateway/mqtt/mqtt_message.h"

namespace grove::gateway {
namespace {

constexpr auto doubt = "another gateway may have counted it";

enum class Cell : std::uint8_t { empty, filled, anothers };

Cell cell_of(SensorId sensor, Micros unix_time, const Admission& admission) {
  const Spool& spool = admission.spool;
  if (!spool.collector() || unix_time < spool.collector()->clock.origin_unix) return Cell::anothers;
  const SensorNumber number = spool.number_of(sensor);
  const Round round = spool.collector()->clock.round_at(unix_time);
  const Spool::SeatRef* const seat = spool.seat_for(number, round);
  if (seat == nullptr) return Cell::anothers;
  const HoldTimeline* const timeline = admission.holds.timeline_of(number);
  const bool is_filled = timeline != nullptr && round >= timeline->open_from()
                             ? timeline->last_report_before(round + 1) == round
                             : seat->lease->is_filled(round, seat->position);
  return is_filled ? Cell::filled : Cell::empty;
}

void forget_refusals(Batch& batch) {
  batch.refusals.clear();
  batch.refused_counts = {};
  batch.malformed_count = 0;
}

// The offers at these places leave the batch, and get no verdicts.
void drop(Batch& batch, std::span<const Batch::Copy> offers) {
  const std::size_t described = batch.refusals.size();
  const auto counts = batch.refused_counts;
  batch.withdraw(offers, doubt);
  batch.refusals.resize(described);
  batch.refused_counts = counts;
}

}  // namespace

void read_second_hand(const SideSession::Message& message, const MqttSettings& settings, Batch& batch) {
  if (message.topic == settings.verdict_topic) return;
  // Sparkplug's data can be read only by the births of its own session.
  if (message.topic.starts_with(sparkplug::topic_prefix)) return batch.add_doubtful(message.topic, doubt);
  const TopicNames names = settings.names_in(message.filter, message.topic);
  if (matches(batch.mappings().for_topic(message.topic).ignore_topics, message.topic)) return;
  batch.provenance = {names.segment};
  parse_payload(message.topic, names.device, message.payload, batch);
  batch.provenance = {};
  batch.hold_ends.clear();
}

void screen_second_hand(Batch& batch, const Admission& admission, SecondHandRule rule) {
  if (rule.was_overheard) forget_refusals(batch);
  const std::vector<std::size_t> untimed = batch.untimed_offers();
  std::vector<Batch::Copy> needless;
  for (std::size_t place = 0; place < batch.offers.size(); ++place) {
    const Batch::Offer& offer = batch.offers[place];
    const Cell cell = cell_of(batch.table().id_of(offer.sensor), offer.unix_time, admission);
    const bool is_ours = cell != Cell::anothers || !rule.was_overheard;
    const bool is_untimed = std::ranges::binary_search(untimed, place);
    if (is_untimed && is_ours && rule.tells_of_untimed)
      batch.add_doubtful(batch.table().sensors()[offer.sensor].name, doubt);
    if (is_untimed || !is_ours || cell == Cell::filled) needless.push_back({place});
  }
  drop(batch, needless);
  for (std::size_t place = 0; place < batch.offers.size(); ++place) {
    const Batch::Offer& offer = batch.offers[place];
    if (!batch.table().is_held(offer.sensor)) continue;
    batch.hold_ends.push_back(
        {offer.sensor, offer.unix_time + 1, place + 1, Batch::HoldEnd::Kind::past, batch.arrival()});
  }
}

}  // namespace grove::gateway
