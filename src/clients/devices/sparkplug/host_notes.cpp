// The stored form of a Host: a list of changes, each a kind, a name, a number and some bytes.
#include <utility>

#include "clients/devices/sparkplug/host.h"

namespace grove::sparkplug {
namespace {

// Notes are merged into one when they have grown by this much more than its size.
constexpr std::size_t note_slack_bytes = std::size_t{1} << 20;

std::string node_of(const std::string& publisher) {
  require_format(publisher.find('/') != std::string::npos, "a Sparkplug node has no group");
  return publisher.substr(0, publisher.find('/', publisher.find('/') + 1));
}

}  // namespace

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
  out.number(node.newest_time);
  log(Change::position, entry.first, node.epoch, as_text(position));
}

void Host::log_everything() {
  changes_.clear();
  for (const NodeEntry& node : nodes_) {
    log_position(node);
    for (const auto& [name, publisher] : node.second.publishers) {
      log(Change::birth, name, 0, publisher.birth);
      log(Change::settled, name, publisher.epoch);
      for (const Waiting& waiting : publisher.waiting)
        log(Change::waiting, name, waiting.arrival, waiting.bytes);
    }
  }
}

Host::Note Host::take_note() {
  for (const std::string& name : std::exchange(moved_, {})) log_position(*nodes_.find(name));
  later_note_bytes_ += changes_.size();
  const bool replaces = later_note_bytes_ > whole_note_bytes_ + note_slack_bytes;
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
    for (ByteReader in(note); !in.done();) {
      const auto change = static_cast<Change>(in.number(static_cast<std::uint8_t>(Change::settled)));
      const std::string name = in.text();
      const auto number = in.number<Micros>();
      const std::string bytes = in.text();
      Node& node = nodes_[node_of(name)];
      if (change == Change::position) {
        ByteReader position(as_bytes(bytes));
        const std::uint64_t next = position.number();
        node.next_sequence = next == 0 ? std::nullopt : std::optional(next - 1);
        node.newest_time = position.number<Micros>();
        node.epoch = number;
        continue;
      }
      Publisher& publisher = node.publishers[name];
      if (change == Change::birth) {
        set_birth(publisher, bytes, read_payload(bytes));
      } else if (change == Change::waiting) {
        publisher.waiting.push_back({bytes, number});
        waiting_bytes_ += bytes.size();
      } else {
        forget_waiting(publisher);
        publisher.epoch = number;
      }
    }
  }
}

}  // namespace grove::sparkplug
