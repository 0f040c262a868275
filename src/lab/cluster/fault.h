#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace grove::lab {

// The words of `grove fault`, where a NODE is a name from nodes.json:
//   kill NODE | start NODE | pause NODE | resume NODE
//   wipe NODE           kills it and empties its data_dir
//   save-disk NODE      copies its data_dir aside, pausing it meanwhile
//   restore-disk NODE   kills it and puts that copy back
// These need kernel links. A and B are nodes or segments, and the collector's name means all replicas:
//   cut A [B]           drops all packets to and from A, or between A and B
//   cut-from A [B]      drops only what A sends, to anyone or to B
//   cut-to A            drops only what is sent to A
//   heal [A [B]]        ends the cuts and rates that were made with just these names, or all
//   rate A [B] MBPS     sets both directions of the link from A to B, or of the segment A
struct Fault {
  enum class Kind : std::uint8_t {
    kill,
    start,
    pause,
    resume,
    wipe,
    save_disk,
    restore_disk,
    cut,
    cut_from,
    cut_to,
    heal,
    rate
  };

  Kind kind = Kind::kill;
  std::string a;
  std::string b;
  double mbps = 0;

  bool needs_kernel_links() const { return kind >= Kind::cut; }
  bool operator==(const Fault&) const = default;
};

// Throws UserError.
Fault parse_fault(std::span<const std::string> words);
std::vector<std::string> to_words(const Fault& fault);
std::string to_string(const Fault& fault);

}  // namespace grove::lab
