#pragma once

#include <cstdint>

#include "base/units.h"

// Leases and the files of sent rows outlive a release, so none of these may ever change.
namespace grove {

inline std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ (bits >> 32)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 29)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 32);
}

// A feed has one lease on each of its segments, and no two leases of a campus may share a token.
inline std::uint64_t segment_token(std::uint64_t feed_token, SegmentId segment) {
  return mixed(mixed(feed_token) + segment) >> 1 | 1;
}

// Up to 0.7.0. It may as well be that of another feed on another segment.
inline std::uint64_t former_segment_token(std::uint64_t feed_token, SegmentId segment) {
  return feed_token + segment;
}

}  // namespace grove
