#pragma once

#include "model/campus/slice.h"

namespace grove {

// What the token of a gateway's machine stands for. It is worth no more than the segments' keys that the
// machine was given, so replacing those revokes it, and the collector needs no list of tokens.
struct SiteScope {
  struct Key {
    std::uint32_t generation = 0;
    bool is_former = false;  // The segment has left the machine, whose spool may still have its readings.

    bool operator==(const Key&) const = default;
  };

  std::string host;
  std::map<SegmentId, Key> keys;

  // The segments of its slice, or nothing once it is revoked. They include those that an edit has given to
  // the machine since. Keys that the `installed` campus has replaced stay so, though a restore has undone
  // that.
  std::optional<SegmentIds> segments(const Slicer& slicer, const Campus* installed = nullptr) const;
  bool operator==(const SiteScope&) const = default;
};

}  // namespace grove
