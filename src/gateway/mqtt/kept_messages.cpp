#include "gateway/mqtt/kept_messages.h"

#include <iterator>

namespace grove::gateway {
namespace {

constexpr auto unknown_kind = static_cast<std::size_t>(Verdict::unknown_sensor);

std::size_t size_of(const KeptMessages::Message& message) {
  std::size_t bytes = sizeof message + message.filter.size() + message.topic.size() + message.payload.size() +
                      message.doubt.size();
  for (const Batch::Refusal& refusal : message.unknown)
    bytes += sizeof refusal + refusal.name.size() + refusal.cause.size();
  return bytes;
}

bool is_in_reach(const SensorTable& table, const std::string& sensor, std::string_view segment) {
  const SensorTable::Name* const name = table.find_name(sensor);
  return name != nullptr && (segment.empty() || table.sensors()[name->sensor].segment == segment);
}

// A sensor that was known may have had the same reading under another topic or name. Only a timestamp shows
// that.
void withdraw_old_offers(Batch& batch, const KeptMessages::Message& message, const SensorTable& earlier,
                         std::string_view segment) {
  const std::vector<std::size_t> untimed = batch.untimed_offers();
  std::vector<Batch::Copy> old;
  for (std::size_t place = 0; place < batch.offers.size(); ++place) {
    const std::string& sensor = batch.table().sensors()[batch.offers[place].sensor].name;
    const bool was_placed = message.has_offers && is_in_reach(earlier, sensor, segment);
    const bool may_be_copy =
        earlier.find_name(sensor) != nullptr && std::ranges::binary_search(untimed, place);
    if (message.unknown.empty() || was_placed || may_be_copy)
      old.push_back({place, may_be_copy && !was_placed});
  }
  batch.withdraw(old, "another topic may have brought it");
}

}  // namespace

std::vector<Batch::Refusal> KeptMessages::withhold_unknown(Batch& batch, std::size_t first_refusal) {
  std::vector<Batch::Refusal> unknown;
  std::size_t end = first_refusal;
  for (Batch::Refusal& refusal : std::span(batch.refusals).subspan(first_refusal)) {
    if (refusal.verdict == to_string(Verdict::unknown_sensor)) {
      unknown.push_back(std::move(refusal));
    } else {
      std::swap(batch.refusals[end++], refusal);
    }
  }
  batch.refusals.resize(end);
  batch.refused_counts[unknown_kind] -= unknown.size();
  return unknown;
}

void KeptMessages::add(Message message, const std::shared_ptr<const SensorTable>& table) {
  if (message.unknown.empty() && messages_.empty()) return;
  if (!message.unknown.empty()) last_unknown_at_ = std::max(last_unknown_at_, message.arrival.steady);
  table_ = table;
  bytes_ += size_of(messages_.emplace_back(std::move(message)));
  while (bytes_ > max_bytes) drop_first();
}

void KeptMessages::drop_first() {
  do {
    bytes_ -= size_of(messages_.front());
    std::ranges::move(messages_.front().unknown, std::back_inserter(due_));
    messages_.pop_front();
  } while (!messages_.empty() && messages_.front().unknown.empty());
}

Micros KeptMessages::await_word(Host& host, Instant now) const {
  if (!messages_.empty()) {
    host.check_campus_after(last_unknown_at_, now.steady);
    // A gateway that cannot follow an edit must not hold up the campus for ever.
    Admission& admission = host.admission();
    const Micros age = std::min(now.steady - messages_.front().arrival.steady, admission.campus().outage);
    admission.sealer.await_outcome(this, admission.sealer.overdue_before(now) - age, now);
  }
  return host.enquiry.checked_at();
}

std::deque<KeptMessages::Message> KeptMessages::take_all() {
  bytes_ = 0;
  return std::exchange(messages_, {});
}

void KeptMessages::refuse_before(Micros steady_time, VerdictReport& report) {
  while (!messages_.empty() && messages_.front().arrival.steady < steady_time &&
         due_.size() < Batch::max_described)
    drop_first();
  if (due_.empty()) return;
  Batch batch(*table_, 0);
  batch.refused_counts[unknown_kind] = due_.size();
  batch.refusals = std::exchange(due_, {});
  report.add_refusals(batch, {.origin_unix = never});
  report.flush();
}

void keep_only_news(Batch& batch, KeptMessages::Message& message, const SensorTable& earlier,
                    std::string_view segment, std::set<Slot>& placed) {
  withdraw_old_offers(batch, message, earlier, segment);
  for (const Batch::Offer& offer : batch.offers) placed.insert(offer.sensor);
  std::erase_if(batch.hold_ends, [&](const Batch::HoldEnd& end) { return !placed.contains(end.sensor); });

  // A name that has counted is not refused because the edit has removed its sensor.
  std::vector<Batch::Refusal> unknown = KeptMessages::withhold_unknown(batch, 0);
  std::erase_if(unknown, [&](const Batch::Refusal& refusal) {
    return (message.has_offers || message.unknown.empty()) &&
           std::ranges::count(message.unknown, refusal.name, &Batch::Refusal::name) == 0;
  });
  const bool had_unknown = !std::exchange(message.unknown, std::move(unknown)).empty();
  message.has_offers |= !batch.offers.empty();

  // All other faults have had their verdicts, but for those of the sensors that it reaches only now.
  std::erase_if(batch.refusals, [&](const Batch::Refusal& refusal) {
    return !had_unknown || refusal.verdict == malformed_verdict ||
           is_in_reach(earlier, refusal.name, segment);
  });
  batch.malformed_count = 0;
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind) {
    batch.refused_counts[kind] =
        std::ranges::count(batch.refusals, to_string(static_cast<Verdict>(kind)), &Batch::Refusal::verdict);
  }
}

}  // namespace grove::gateway
