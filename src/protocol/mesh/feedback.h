#pragma once

#include <map>

#include "protocol/mesh/mesh.h"

namespace grove {

// Whether a change of the floor is worth a packet of its own.
inline bool floor_has_moved(Round told, Round floor, Round window) {
  return std::max(told, floor) - std::min(told, floor) > window / credit_steps;
}

// What a relay or the leader owes its neighbours: acks, and to its children credit. They gather until a link
// is free, so feedback takes a small share of a thin link however fast rounds come.
class Feedback {
 public:
  // One partial, as its sender will know it.
  struct Origin {
    LinkId link = 0;
    std::uint64_t session = 0;
    std::uint64_t number = 0;
  };

  explicit Feedback(Mesh& mesh) : mesh_(mesh) {}

  void set_children(const Orders& orders);
  Origin on_partial(LinkId link);
  // All but the `refused` rounds are committed. Nothing comes of it if the session has ended.
  void answer(const Origin& origin, const RoundSet& refused = {});
  bool is_current(const Origin& origin) const { return origin.session == links_.at(origin.link).session; }
  void on_session_end(LinkId link);

  // Returns when to call it again, if it had to hold something back.
  Micros send(const Credit& credit, Micros now);

 private:
  struct Owed {
    std::uint64_t session = 0;
    std::uint64_t received = 0;
    Ack ack;
    bool is_child = false;
    Credit told;
    Micros sent_at = 0;
    std::uint64_t read_bytes = 0;  // Of the link, at that time.
  };

  Mesh& mesh_;
  std::map<LinkId, Owed> links_;
};

}  // namespace grove
