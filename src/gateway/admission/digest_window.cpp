#include "gateway/admission/digest_window.h"

#include <boost/endian/conversion.hpp>
#include <utility>

namespace grove::gateway {

bool DigestWindow::contains(std::uint64_t digest) {
  for (; indexed_ < digests_.size(); ++indexed_) index_.insert(digests_[indexed_]);
  return index_.contains(digest & digest_mask);
}

std::size_t DigestWindow::age(Micros now) {
  const std::size_t added = digests_.size() - aged_;
  if (added == 0) return 0;
  if (!newer_since_) newer_since_ = now;
  if (digests_.size() - newer_ >= (now - *newer_since_ < span_.age ? span_.most : span_.least)) {
    digests_.erase(digests_.begin(), digests_.begin() + static_cast<std::ptrdiff_t>(newer_));
    index_ = {};
    indexed_ = 0;
    newer_ = digests_.size();
    newer_since_ = now;
  }
  aged_ = digests_.size();
  return added;
}

Bytes DigestWindow::stored_form(std::size_t last_count) const {
  Bytes bytes(last_count * digest_bytes);
  for (std::uint8_t* out = bytes.data(); const std::uint64_t digest : std::span(digests_).last(last_count))
    boost::endian::store_little_u48(std::exchange(out, out + digest_bytes), digest);
  return bytes;
}

void DigestWindow::add_stored(ByteView stored) {
  for (ByteReader in(stored); !in.done();) add(boost::endian::load_little_u48(in.raw(digest_bytes).data()));
  aged_ = digests_.size();
  newer_ = aged_ - std::min(aged_, span_.most);
}

}  // namespace grove::gateway
