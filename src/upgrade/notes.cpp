#include "upgrade/notes.h"

#include <deque>
#include <set>

#include "clients/devices/mqtt/subscriber.h"
#include "gateway/admission/input_notes.h"

namespace grove::upgrade {
namespace {

template <class... Fields>
void skip(ByteReader& in, std::size_t times = 1) {
  for (; times > 0; --times) (decoded<Fields>(in), ...);
}

void append(Bytes& note, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) ByteWriter(note).number(number);
}

// A last field that is false or empty.
template <class... EarlierFields>
void add_last_field(Bytes& note) {
  ByteReader in(note);
  skip<EarlierFields...>(in);
  if (in.done()) note.push_back(0);
}

// Each release added fields to the end of an MQTT session's notes.
class SessionNotes {
 public:
  void convert(Bytes& note);

 private:
  void read_subscriptions(ByteReader& in);
  void read_receipts(ByteReader& in);
  std::uint64_t remembered_from() const;

  std::uint64_t next_subscription_ = 0;
  std::deque<std::uint64_t> receipts_;  // For each, the next subscription id when it was noted.
  std::uint64_t last_dropped_ = 0;
  bool reuses_ids_ = false;
};

void SessionNotes::read_subscriptions(ByteReader& in) {
  if (!decoded<bool>(in)) return;
  skip<std::vector<std::string>, std::vector<std::string>, std::uint64_t>(in);
  next_subscription_ = in.number();
}

void SessionNotes::read_receipts(ByteReader& in) {
  constexpr std::size_t receipt_fields = 4;
  constexpr std::uint64_t numbering_that_reuses = 2;
  const std::size_t added = in.count();
  skip<std::uint64_t>(in, added * receipt_fields);
  receipts_.insert(receipts_.end(), added, next_subscription_);
  for (const std::size_t kept = in.number(); receipts_.size() > kept; receipts_.pop_front())
    last_dropped_ = receipts_.front();
  skip<std::uint64_t>(in);
  reuses_ids_ = in.number() == numbering_that_reuses;
}

std::uint64_t SessionNotes::remembered_from() const {
  const bool may_be_trimmed = !reuses_ids_ && receipts_.size() >= mqtt::Receipts::short_history;
  return may_be_trimmed ? next_subscription_ : last_dropped_;
}

void SessionNotes::convert(Bytes& note) {
  ByteReader in(note);
  read_subscriptions(in);
  read_receipts(in);
  std::vector<std::uint64_t> lacking;
  const auto field = [&](std::uint64_t otherwise = 0) {
    if (!in.done()) return in.number();
    return lacking.emplace_back(otherwise);
  };
  const auto list = [&](std::size_t numbers_each) { skip<std::uint64_t>(in, field() * numbers_each); };
  list(2);  // Retained values.
  list(2);  // Last messages.
  field(remembered_from());
  // Those releases subscribed to the broker's version too.
  using enum mqtt::Subscriber::ToldOfStarts;
  field(static_cast<std::uint64_t>(reuses_ids_ ? no : until_connected));
  if (field() != 0) list(1);  // Awaited copies.
  field();                    // The broker is Mosquitto.
  field(1);                   // States may have been missed.
  list(3);                    // Rhythms.
  field();                    // The backlog is another's.
  if (field() != 0) {
    list(3);  // The lags of awaited copies.
    list(3);  // Those of forgotten ones.
  }
  field();  // It has listened until then.
  field();  // It has read its queue until then.
  append(note, lacking);
}

// 0.3.0 and 0.4.0 wrote a sensor's id.
Bytes with_sensor_names(ByteView note, const Campus& campus) {
  Bytes converted;
  for (ByteReader in(note); !in.done();) {
    const std::uint64_t id = in.number(gateway::source_mark);
    std::string sensor = id == gateway::source_mark ? in.text() : "";
    const std::string topic = in.text();
    if (id < campus.sensors.size()) sensor = campus.sensors[id].name;
    if (!sensor.empty()) gateway::write_source(converted, sensor, topic);
  }
  return converted;
}

struct SparkplugChange {
  static constexpr std::uint64_t position = 0;
  static constexpr std::uint64_t birth = 1;

  std::uint64_t kind = 0;
  std::string publisher;
  std::uint64_t number = 0;
  Bytes bytes;

  std::string node() const { return publisher.substr(0, publisher.find('/', publisher.find('/') + 1)); }
  GROVE_FIELDS(kind, publisher, number, bytes)
};

// 0.3.0 did not note a birth's QoS. Its notes are known by a position with one time, which it wrote with
// each.
Bytes with_known_qos(ByteView note) {
  constexpr std::uint64_t unknown_qos = 2;
  std::vector<SparkplugChange> changes;
  std::set<std::string> old_nodes;
  for (ByteReader in(note); !in.done();) {
    SparkplugChange& change = changes.emplace_back(decoded<SparkplugChange>(in));
    if (change.kind != SparkplugChange::position) continue;
    std::vector<std::uint64_t> numbers;
    for (ByteReader position(change.bytes); !position.done();) numbers.push_back(position.number());
    if (numbers.size() != 2) continue;
    old_nodes.insert(change.node());
    change.bytes.clear();
    append(change.bytes, std::span(numbers).first(1));
  }
  Bytes converted;
  ByteWriter out(converted);
  for (SparkplugChange& change : changes) {
    if (change.kind == SparkplugChange::birth && old_nodes.contains(change.node()))
      change.number = unknown_qos;
    encode(out, change);
  }
  return converted;
}

}  // namespace

void convert_notes(std::map<std::string, std::vector<Bytes>>& notes, const Campus& campus) {
  for (auto& [key, of_input] : notes) {
    SessionNotes session;
    for (Bytes& note : of_input) {
      if (note.empty()) continue;
      if (key.starts_with("mqtt ")) {
        session.convert(note);
      } else if (key.starts_with(gateway::wills_key_prefix) || key.starts_with(gateway::orphans_key_prefix)) {
        note = with_sensor_names(note, campus);
      } else if (key.starts_with(gateway::sparkplug_key_prefix)) {
        note = with_known_qos(note);
      } else if (key.starts_with(gateway::client_id_key_prefix)) {
        add_last_field<std::string, std::string>(note);
      } else if (key.starts_with(gateway::served_key_prefix)) {
        add_last_field<std::uint32_t, std::vector<std::string>>(note);
      }
    }
  }
}

}  // namespace grove::upgrade
