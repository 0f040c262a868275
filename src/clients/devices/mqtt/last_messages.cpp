#include "clients/devices/mqtt/last_messages.h"

#include <utility>

namespace grove::mqtt {

LastMessages::Match LastMessages::match(Digest topic, Digest content) const {
  const auto known = topics_.find(topic);
  if (known == topics_.end()) return Match::differs;
  if (known->second.content == no_content) return Match::forgotten;
  return known->second.content == content ? Match::equals : Match::differs;
}

void LastMessages::note(Digest topic, Digest content, bool is_stored) {
  if (topics_.size() >= max_topics && !topics_.contains(topic)) return;
  const auto [entry, is_new] = topics_.try_emplace(topic);
  const Last last{content, is_stored ? content : no_content};
  if (std::exchange(entry->second, last).stored != last.stored || is_new) changed_[topic] = last.stored;
}

void LastMessages::save(ByteWriter& out, bool everything) {
  if (everything) {
    changed_.clear();
    for (const auto& [topic, last] : topics_) changed_[topic] = last.stored;
  }
  out.number(changed_.size());
  for (const auto& [topic, content] : std::exchange(changed_, {})) {
    out.number(topic);
    out.number(content);
  }
}

void LastMessages::load(ByteReader& in) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const Digest topic = in.number();
    const Digest content = in.number();
    topics_[topic] = {content, content};
  }
}

}  // namespace grove::mqtt
