#include "gateway/hosts/parcels.h"

#include <boost/endian/conversion.hpp>

namespace grove::gateway {
namespace {

constexpr std::size_t header_bytes = 4;

ByteView take(ByteView& bytes, std::size_t most) {
  const ByteView taken = bytes.first(std::min(most, bytes.size()));
  bytes = bytes.subspan(taken.size());
  return taken;
}

}  // namespace

std::array<std::uint8_t, header_bytes> Parcel::header() const {
  std::array<std::uint8_t, header_bytes> bytes{};
  boost::endian::store_little_u32(bytes.data(), 2 * content.size() + (is_about_keys ? 1 : 0));
  return bytes;
}

std::optional<Parcel> ParcelReader::next(ByteView& bytes) {
  while (!bytes.empty()) {
    if (bytes_left_ == 0) {
      ByteWriter(header_).raw(take(bytes, header_bytes - header_.size()));
      if (header_.size() < header_bytes) break;
      const std::uint32_t header = boost::endian::load_little_u32(header_.data());
      is_about_keys_ = header % 2 == 1;
      bytes_left_ = header / 2;
      require_format(!is_about_keys_ || bytes_left_ <= Parcel::max_key_bytes, "it claims too many keys");
      header_.clear();
      news_.clear();
      continue;
    }
    const ByteView piece = take(bytes, bytes_left_);
    bytes_left_ -= piece.size();
    if (!is_about_keys_) return Parcel{false, piece};
    ByteWriter(news_).raw(piece);
    if (bytes_left_ == 0) return Parcel{true, news_};
  }
  return std::nullopt;
}

}  // namespace grove::gateway
