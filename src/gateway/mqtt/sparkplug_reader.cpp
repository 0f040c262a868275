#include "gateway/mqtt/sparkplug_reader.h"

#include <spdlog/spdlog.h>

#include "clients/devices/mqtt/topics.h"
#include "model/campus/names.h"

namespace grove::gateway {
namespace {

// A node that stamps a birth's metrics with the present may do so a little before it stamps the message.
constexpr Micros stamp_jitter = 200 * millisecond;

std::string with_dots(std::string_view path) {
  std::string name(path);
  std::ranges::replace(name, '/', '.');
  return name;
}

// A mapping for other devices' topics says nothing about Sparkplug.
const Mapping& mapping_of(std::string_view publisher, const Mappings& mappings) {
  const std::size_t slash = publisher.find('/');
  const bool is_device = publisher.find('/', slash + 1) != std::string_view::npos;
  const std::string topic = fmt::format("{}{}/{}DATA{}", sparkplug::topic_prefix, publisher.substr(0, slash),
                                        is_device ? 'D' : 'N', publisher.substr(slash));
  const Mapping& mapping = mappings.for_topic(topic);
  const auto is_match = [&](const std::string& filter) { return mqtt::matches(filter, topic); };
  return mapping.topics.empty() || std::ranges::any_of(mapping.topics, is_match) ? mapping
                                                                                 : mappings.conventions();
}

// The specification's 192 is good as in classic OPC, which other codes are then judged by.
std::string_view in_words(std::string_view quality) {
  if (quality == "0") return "bad";
  return quality == "500" ? "stale" : quality;
}

std::optional<Micros> time_of(std::optional<std::uint64_t> unix_ms, Micros arrival) {
  if (!unix_ms) return std::nullopt;
  return time_of_line(static_cast<std::int64_t>(*unix_ms), any_precision, arrival).unix_time;
}

}  // namespace

sparkplug::Host::Now SparkplugReader::aim_at(const Target& target) {
  batch_ = &target.batch;
  if (table_ != target.table) {
    table_ = target.table;
    publisher_.clear();
    name_stems_.clear();
    table_->for_each_name([&](std::string_view name) {
      for (std::size_t end = name.size(); end != std::string_view::npos; end = name.rfind('.')) {
        name = name.substr(0, end);
        if (!name_stems_.emplace(name).second) break;
      }
    });
  }
  return {target.steady_now, batch_->arrival()};
}

void SparkplugReader::read(const sparkplug::Host::Message& message, const Target& target) try {
  Batch& batch = target.batch;
  const std::size_t earlier_offers = batch.offers.size();
  const std::uint64_t earlier_losses = batch.loss_count;
  const std::size_t earlier_ends = batch.hold_ends.size();
  const bool is_death = message.topic.find("DEATH/") != std::string_view::npos;
  const std::optional<Micros> alive_at = is_death ? host.last_heard(message.topic) : std::nullopt;
  host.receive(message, aim_at(target), *this);
  // A node reports each change, so its last message vouches for the metrics that it leaves out.
  for (Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(earlier_ends)) {
    if (alive_at) end.stated_time = alive_at;
  }
  // The batch took each metric for a message, and this one is lost only if all were.
  if (batch.offers.size() > earlier_offers) batch.loss_count = earlier_losses;
} catch (const MalformedInput& error) {
  target.batch.add_malformed(message.topic, error.what());
}

void SparkplugReader::pass_over(const sparkplug::Host::Message& message, const Target& target) try {
  host.pass_over(message, aim_at(target), *this);
} catch (const MalformedInput& error) {
  target.batch.add_malformed(message.topic, error.what());
}

void SparkplugReader::note_loss(const Target& target) {
  aim_at(target);
  host.note_loss(*this);
}

void SparkplugReader::note_possible_loss(const Target& target) {
  const std::size_t earlier_ends = target.batch.hold_ends.size();
  host.note_possible_loss(aim_at(target), *this);
  for (Batch::HoldEnd& end : std::span(batch_->hold_ends).subspan(earlier_ends)) end.is_revocable = true;
}

void SparkplugReader::ask_all(const Target& target) {
  aim_at(target);
  host.ask_all(*this);
}

std::vector<std::string> SparkplugReader::tend(const Target& target) {
  return host.tend(aim_at(target), *this);
}

bool SparkplugReader::has_sensors_under(std::string_view publisher) {
  const std::string name = with_dots(publisher);
  return name_stems_.contains(name) || (!is_ascii(name) && name_stems_.contains(normalized(name)));
}

void SparkplugReader::name_metric(std::string_view publisher, std::string_view metric) {
  if (publisher != publisher_) {
    publisher_ = publisher;
    mapping_ = &mapping_of(publisher, table_->mappings());
    device_ = with_dots(publisher);
  }
  field_ = with_dots(metric);
}

std::optional<Slot> SparkplugReader::find_sensor() {
  const std::optional<std::string_view> name = mapping_->field_name(field_);
  if (!name || matches(mapping_->ignore, field_)) return std::nullopt;
  const Mapping::Rule* const rule = mapping_->rule_for(*name);
  std::string storage;
  const auto match = table_->match(table_->find_name(device_), device_,
                                   rule != nullptr && !rule->as.empty() ? rule->as : *name, storage);
  return match ? std::optional(match->sensor) : std::nullopt;
}

void SparkplugReader::on_value(const sparkplug::Host::Origin& origin, const sparkplug::Value& value) {
  name_metric(origin.publisher, value.name);
  if (const std::optional<Slot> sensor = value.problem.empty() ? std::nullopt : find_sensor())
    return batch_->add_refused(*sensor, {Verdict::not_a_number, std::string(value.problem)},
                               batch_->arrival());
  std::optional<std::uint64_t> unix_ms = value.unix_ms;
  const std::size_t first_end = batch_->hold_ends.size();
  if (!value.is_historical) {
    // A birth says that a state still holds, however long ago it began.
    const std::optional<Slot> sensor = origin.is_birth ? find_sensor() : std::nullopt;
    if (!unix_ms || (sensor && table_->sensors()[*sensor].hold > 0)) unix_ms = origin.sent_unix_ms;
    if (sensor) batch_->restart_hold(*sensor);
    if (sensor && origin.suspension && batch_->hold_ends.size() > first_end &&
        may_be_unchanged(origin, value, *sensor))
      batch_->hold_ends.back().revokes = origin.suspension->noted_at;
  }
  if (unix_ms) {
    message_.time = time_of_line(static_cast<std::int64_t>(*unix_ms), any_precision, batch_->arrival());
  } else {
    message_.time =
        value.is_historical ? DeviceTime{.problem = "is missing, though it is historical"} : DeviceTime{};
  }
  if (!value.is_historical) keep_in_order(origin);
  message_.device = device_;
  const std::string_view key = std::string_view(field_).substr(field_.rfind('.') + 1);
  message_.fields.assign(1, {field_, key, value.text});
  if (!value.unit.empty()) message_.fields.push_back({"unit", "unit", value.unit, 0, true});
  if (!value.quality.empty())
    message_.fields.push_back({"quality", "quality", in_words(value.quality), 0, true});
  const std::size_t earlier_ends = batch_->hold_ends.size();
  const std::size_t earlier_offers = batch_->offers.size();
  batch_->add(message_, *mapping_);
  if (!value.is_historical && !before_absence_.empty()) check_absence(origin, first_end, earlier_offers);
  if (const std::optional<Slot> sensor =
          value.is_historical || last_stamps_.empty() ? std::nullopt : find_sensor()) {
    const auto stamp = last_stamps_.find(table_->sensors()[*sensor].name);
    if (stamp != last_stamps_.end()) stamp->second.is_bad = batch_->offers.size() == earlier_offers;
  }
  for (const Batch::Offer& offer : std::span(batch_->offers).subspan(earlier_offers)) {
    if (!value.is_historical && table_->is_held(offer.sensor)) has_held_values_ = true;
  }
  using enum Batch::HoldEnd::Kind;
  if (value.is_historical) {
    if (!message_.time.problem.empty()) batch_->hold_ends.resize(earlier_ends);  // It is of some past.
    for (Batch::HoldEnd& end : std::span(batch_->hold_ends).subspan(earlier_ends)) end.kind = past;
  }
  if (batch_->offers.size() > earlier_offers && (value.is_historical || !origin.is_birth)) {
    const Micros sent = time_of(origin.sent_unix_ms, batch_->arrival()).value_or(batch_->arrival());
    batch_->announce(earlier_offers, value.is_historical ? before_history : before_current, sent);
  }
}

// Many nodes stamp a birth's metric with its last change, which shows a value that has changed and changed
// back.
bool SparkplugReader::may_be_unchanged(const sparkplug::Host::Origin& origin, const sparkplug::Value& value,
                                       Slot sensor) const {
  const std::optional<Micros> stamp = time_of(value.unix_ms, batch_->arrival());
  const auto last = last_stamps_.find(table_->sensors()[sensor].name);
  const Micros heard_until =
      std::max(origin.suspension->heard_until, last == last_stamps_.end() ? 0 : last->second.time);
  const Micros sent = time_of(origin.sent_unix_ms, batch_->arrival()).value_or(batch_->arrival());
  return !stamp || *stamp <= heard_until || *stamp >= sent - origin.suspension->age - stamp_jitter;
}

// A birth with another value shows that a change was lost, at any time in the absence.
void SparkplugReader::check_absence(const sparkplug::Host::Origin& origin, std::size_t first_end,
                                    std::size_t first_offer) {
  const std::optional<Slot> sensor = find_sensor();
  if (!sensor) return;
  const auto before = before_absence_.extract(table_->sensors()[*sensor].name);
  if (!before || !origin.follows_deafness || !table_->is_held(*sensor)) return;
  if (batch_->offers.size() > first_offer && batch_->offers.back().value.steps == before.mapped().steps)
    return;
  batch_->hold_ends.insert(
      batch_->hold_ends.begin() + static_cast<std::ptrdiff_t>(first_end),
      {*sensor, before.mapped().unix_time, first_offer, Batch::HoldEnd::Kind::past, batch_->arrival()});
}

// The sequence shows that a change is the present state. Its own time may be before the last one's, as when a
// device's clock is behind its node's, or a tag turns good again. The node's clock may have gone back too.
void SparkplugReader::keep_in_order(const sparkplug::Host::Origin& origin) {
  const std::optional<Slot> sensor = find_sensor();
  std::optional<Micros>& time = message_.time.unix_time;
  if (!time || !sensor || !table_->is_held(*sensor)) return;
  auto& [last, last_stated, was_bad] = last_stamps_[table_->sensors()[*sensor].name];
  if (last == 0) last = last_stated = time_of(origin.born_unix_ms, batch_->arrival()).value_or(0);
  const std::optional<Micros> sent = time_of(origin.sent_unix_ms, batch_->arrival());
  const bool is_behind = !origin.is_birth && (*time < last || (*time == last && was_bad && sent > last));
  if (is_behind && sent && *sent >= last_stated) {
    last_stated = *sent;
    time = last = std::max(*sent, last + 1);
    return;
  }
  if (is_behind && sent) batch_->restart_hold(*sensor);
  last = last_stated = *time;
}

void SparkplugReader::on_dead(std::string_view publisher, std::string_view metric,
                              std::optional<Micros> unix_time) {
  name_metric(publisher, metric);
  if (const std::optional<Slot> sensor = find_sensor())
    batch_->end_hold(*sensor, unix_time.value_or(batch_->arrival()));
}

// An end that is not after the value's own stamp would take effect only as it arrives.
void SparkplugReader::on_gap(std::string_view publisher, std::string_view metric, Micros unix_time) {
  name_metric(publisher, metric);
  const std::optional<Slot> sensor = find_sensor();
  if (!sensor) return;
  const std::string& name = table_->sensors()[*sensor].name;
  const Micros stamp = last_stamps_.contains(name)      ? last_stamps_.at(name).time
                       : before_absence_.contains(name) ? before_absence_.at(name).stamp
                                                        : 0;
  if (stamp >= unix_time) batch_->end_hold(*sensor, stamp + 1);
}

void SparkplugReader::on_stranger_dead(std::string_view publisher, std::optional<Micros> unix_time) {
  on_unread(publisher, unix_time);
}

bool SparkplugReader::on_unread(std::string_view publisher, std::optional<Micros> unix_time) {
  return batch_->end_holds_of(with_dots(publisher), unix_time.value_or(batch_->arrival()));
}

void SparkplugReader::on_unheard(std::string_view publisher, std::string_view metric) {
  name_metric(publisher, metric);
  const std::optional<Slot> sensor = find_sensor();
  if (!sensor || !table_->is_held(*sensor)) return;
  if (const auto before = before_absence_.extract(table_->sensors()[*sensor].name)) {
    batch_->hold_ends.push_back({*sensor, before.mapped().unix_time, batch_->offers.size(),
                                 Batch::HoldEnd::Kind::past, batch_->arrival()});
  }
}

void SparkplugReader::on_refused(std::string_view publisher, std::string_view cause) {
  batch_->add_malformed(publisher, cause);
}

void SparkplugReader::on_warning(const std::string& warning) { spdlog::warn("{}", warning); }

}  // namespace grove::gateway
