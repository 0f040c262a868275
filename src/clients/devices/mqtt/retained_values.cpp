#include "clients/devices/mqtt/retained_values.h"

namespace grove::mqtt {

void RetainedValues::note_bridge_connected(Micros now) {
  republishing_until_ = now + republishing_time;
  republished_at_.clear();
}

bool RetainedValues::take(Digest topic, Digest content, Micros now) {
  const auto known = contents_.find(topic);
  if (known != contents_.end() && known->second == content) {
    const bool is_republished =
        now < republishing_until_ && now < republished_at_.try_emplace(topic, now).first->second + echo_time;
    return !is_republished && !only_changes_count_;
  }
  if (known != contents_.end() || contents_.size() < max_topics) contents_[topic] = changed_[topic] = content;
  return true;
}

void RetainedValues::save(ByteWriter& out, bool everything) {
  const auto& entries = everything ? contents_ : changed_;
  out.number(entries.size());
  for (const auto& [topic, content] : entries) {
    out.number(topic);
    out.number(content);
  }
  changed_ = {};
}

void RetainedValues::load(ByteReader& in) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const Digest topic = in.number();
    contents_[topic] = in.number();
  }
}

}  // namespace grove::mqtt
