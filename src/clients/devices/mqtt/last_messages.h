#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {

// The last message that each topic has brought. A possible copy that equals it changes no state.
class LastMessages {
 public:
  static constexpr std::size_t max_topics = 200'000;

  enum class Match : std::uint8_t {
    differs,
    equals,
    forgotten,  // The topic has had a message, whose content was not stored.
  };

  bool knows(Digest topic) const { return topics_.contains(topic); }
  Match match(Digest topic, Digest content) const;
  // Unless the content `is_stored`, a note says only that the topic is in use, and says that once.
  void note(Digest topic, Digest content, bool is_stored);

  bool has_changed() const { return !changed_.empty(); }
  void save(ByteWriter& out, bool everything);
  void load(ByteReader& in);

 private:
  static constexpr Digest no_content = 0;

  struct Last {
    Digest content = no_content;
    Digest stored = no_content;
  };

  absl::flat_hash_map<Digest, Last> topics_;
  absl::flat_hash_map<Digest, Digest> changed_;
};

}  // namespace grove::mqtt
