#pragma once

#include "base/codec.h"
#include "gateway/hosts/segment_keys.h"

namespace grove::gateway {

// What the two ends of one connection have shown each other of their keys. TLS shows one segment's key, and
// the others are proved here, for as long as the connection lasts. It does no I/O.
class KeyExchange {
 public:
  enum class Verdict : std::uint8_t { undecided, accepted, refused, last = refused };

  // Each end sends the whole of this whenever it changes.
  struct News {
    SegmentNames demanded;
    // One for each segment that either end demands. It is empty if the sender lacks that key.
    std::map<std::string, std::string> proofs;
    Verdict verdict = Verdict::undecided;  // On the receiver's proofs.
    SegmentNames gained;                   // Empty unless that is `accepted`.

    bool operator==(const News&) const = default;
    GROVE_FIELDS(demanded, proofs, verdict, gained)
  };

  // `secret` is known to the two ends alone. `shown_segment` is the one whose key the other has shown by TLS.
  KeyExchange(const Bytes& secret, bool is_dialler, std::string shown_segment);

  void hear(News news);
  // Judges the other end by these keys, and returns what it must be told, if anything. A host that it accepts
  // may add to the gained segments.
  std::optional<News> review(SegmentKeys& keys);

  // `accepted` if each end has accepted the other.
  Verdict outcome() const;
  // The segments whose keys the other end wants proved.
  const SegmentNames& demanded() const { return heard_.demanded; }
  // Of the chosen segments, as of the last review.
  const SegmentNames& unproved() const { return unproved_; }
  // Whether the other end has had its chance to prove this one.
  bool has_answered(const std::string& segment) const { return heard_.proofs.contains(segment); }

 private:
  Verdict judge(const SegmentKeys& keys) const;

  Bytes own_context_;
  Bytes others_context_;
  std::string shown_segment_;
  News heard_;
  std::optional<News> told_;
  SegmentNames unproved_;
  std::uint64_t reviewed_version_ = 0;
};

}  // namespace grove::gateway
