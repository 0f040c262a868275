#pragma once

#include <map>
#include <vector>

#include "protocol/mesh/feedback.h"
#include "protocol/mesh/mesh.h"

namespace grove {

// A relay's or the leader's children in one epoch's trees, with the feedback that each is owed.
// The owner keeps one `Stream` for what each child sends in each tree.
template <class Stream>
class Children {
 public:
  // Starts the mesh's list of needed links afresh, with these children's.
  Children(const Orders& orders, Mesh& mesh) : mesh_(mesh), window_(orders.tempo.window_rounds) {
    mesh_.forget_needs();
    const std::size_t tree_count = orders.trees.size();
    for (const TreeRole& role : orders.trees) {
      for (const NodeId child : role.children) {
        if (const std::optional<LinkId> link = mesh_.use_link_to(child))
          children_.try_emplace(*link, Feedback(tree_count, orders.floor), std::vector<Stream>(tree_count));
      }
    }
  }

  bool has(LinkId link) const { return children_.contains(link); }
  Stream& stream(LinkId link, std::uint32_t tree) { return children_.at(link).streams[tree]; }
  void confirm(LinkId link, std::uint32_t tree, std::uint64_t partials) {
    children_.at(link).feedback.confirm(tree, partials);
  }

  // Returns when to call it again, if it had to hold something back.
  Micros send_feedback(const Credit& credit, Micros now) {
    Micros wake = never;
    for (auto& [link, child] : children_) {
      if (Channel* channel = mesh_.channel(link))
        wake = std::min(wake, child.feedback.send(*channel, credit, window_, now));
    }
    return wake;
  }

 private:
  struct Child {
    Feedback feedback;
    std::vector<Stream> streams;
  };

  Mesh& mesh_;
  Round window_;
  std::map<LinkId, Child> children_;
};

}  // namespace grove
