// The stored form of a Host: a list of changes, each a kind, a name, a number and some bytes.
#include <utility>

#include "clients/devices/sparkplug/host.h"

namespace grove::sparkplug {
namespace {

// Notes are merged into one when they have grown by this much more than its size.
constexpr std::size_t note_slack_bytes = std::size_t{1} << 20;

}  // namespace

std::string Host::node_of(const std::string& publisher) {
  require_format(publisher.find('/') != std::string::npos, "a Sparkplug node has no group");
  return publisher.substr(0, publisher.find('/', publisher.find('/') + 1));
}

void Host::log(Change change, std::string_view name, std::uint64_t number, std::string_view bytes) {
  ByteWriter out(changes_);
  out.number(static_cast<std::uint8_t>(change));
  out.text(name);
  out.number(number);
  out.text(bytes);
}

void Host::log_position(const NodeEntry& entry) {
  const Node& node = entry.second;
  Bytes position;
  ByteWriter out(position);
  out.number(node.next_sequence ? *node.next_sequence + 1 : 0);
  if (node.was_left_cleanly) {
    out.number(node.sent_at);
    out.number(node.arrived_at);
  }
  log(Change::position, entry.first, node.epoch, as_text(position));
}

void Host::log_everything() {
  changes_.clear();
  for (const NodeEntry& node : nodes_) {
    log_position(node);
    for (const auto& [name, publisher] : node.second.publishers) {
      log(Change::birth, name, static_cast<std::uint8_t>(publisher.qos), publisher.birth);
      log(Change::epoch, name, publisher.epoch);
      for (std::size_t count = 0; count < publisher.waiting_count; ++count) log(Change::waiting, name, 0);
      for (const auto& [metric, unit] : publisher.definitions.later_units())
        log(Change::unit, name, metric.size(), metric + unit);
    }
  }
}

Host::Note Host::take_note(bool is_whole) {
  for (const std::string& name : std::exchange(moved_, {})) log_position(*nodes_.find(name));
  later_note_bytes_ += changes_.size();
  const bool replaces = is_whole || later_note_bytes_ > whole_note_bytes_ + note_slack_bytes;
  if (replaces) {
    log_everything();
    whole_note_bytes_ = changes_.size();
    later_note_bytes_ = 0;
  }
  return {replaces, std::exchange(changes_, {})};
}

void Host::restore(std::span<const Bytes> notes) {
  for (const Bytes& note : notes) {
    later_note_bytes_ += note.size();
    std::set<Node*> of_0_3_0;
    for (ByteReader in(note); !in.done();) {
      const auto change = static_cast<Change>(in.number(static_cast<std::uint8_t>(Change::unit)));
      const std::string name = in.text();
      const auto number = in.number<Micros>();
      const std::string bytes = in.text();
      NodeEntry& entry = *nodes_.try_emplace(node_of(name)).first;
      Node& node = entry.second;
      if (change == Change::position) {
        ByteReader position(as_bytes(bytes));
        const std::uint64_t next = position.number();
        node.next_sequence = next == 0 ? std::nullopt : std::optional(next - 1);
        // A clean leave has two times. 0.3.0 wrote one, and a position with every birth.
        const std::optional<Micros> time =
            position.done() ? std::nullopt : std::optional(position.number<Micros>());
        node.was_left_cleanly = !position.done();
        if (time && node.was_left_cleanly) {
          node.sent_at = *time;
          node.arrived_at = position.number<Micros>();
        } else if (time) {
          of_0_3_0.insert(&node);
        }
        node.epoch = number;
        continue;
      }
      PublisherEntry& publisher = *node.publishers.try_emplace(name).first;
      if (change == Change::birth) {
        const Payload birth = read_payload(bytes);
        try {
          set_birth(entry, publisher, bytes, birth);
        } catch (const MalformedInput&) {
          publisher.second = {};  // An earlier release took it past today's limit. It describes nothing.
        }
        require_format(number <= static_cast<Micros>(Qos::unknown), "a Sparkplug birth has an unknown QoS");
        publisher.second.qos = static_cast<Qos>(number);
      } else if (change == Change::waiting) {
        ++publisher.second.waiting_count;
      } else if (change == Change::unit) {
        const auto name_size = static_cast<std::size_t>(number);
        require_format(name_size <= bytes.size(), "a Sparkplug metric's name is cut short");
        publisher.second.definitions.change_unit(bytes.substr(0, name_size), bytes.substr(name_size));
      } else if (change == Change::epoch) {
        publisher.second.epoch = number;
        publisher.second.waiting_count = 0;
      }
    }
    for (Node* const node : of_0_3_0) {
      for (PublisherEntry& publisher : node->publishers) publisher.second.qos = Qos::unknown;
    }
  }
  for (const auto& [node_name, node] : nodes_) {
    for (const auto& [name, publisher] : node.publishers) {
      if (publisher.epoch == node.epoch)
        peers_.note_birth(name, publisher.born_unix_ms, publisher.definitions, true);
    }
  }
}

void Host::inherit(std::span<const Bytes> notes) {
  restore(notes);
  // Messages at QoS 0 have no numbers, so a third host may have had some since.
  for (auto& [name, node] : nodes_) node.was_left_cleanly = false;
  connect(connected_at_, true);
  log_everything();
}

}  // namespace grove::sparkplug
