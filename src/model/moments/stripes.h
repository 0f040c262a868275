#pragma once

#include <functional>

#include "model/moments/partial.h"
#include "model/moments/series_models.h"

// The series of a large cover are coded in stripes. Each has its length in front and depends on no other, so
// that several threads can code one partial. The bytes do not depend on the threads.
namespace grove {

// Indexes into a cover's series.
struct Stripe {
  std::size_t first = 0;
  std::size_t end = 0;

  std::size_t size() const { return end - first; }
};

inline bool has_stripes(const Cover& cover, RecordOrder order) {
  constexpr std::size_t least_series = 4096;  // Part of the format.
  return order == RecordOrder::lanes && cover.series.size() >= least_series;
}

// These two are for a cover that has stripes, and may call the function on any thread of the caller's crew.
// What `encode` returns need only last until its thread calls it again.
void encode_each_stripe(const Partial& partial, const std::function<ByteView(Stripe)>& encode, Bytes& out);
// `decode` returns how many bytes it has read. Throws MalformedInput.
void decode_each_stripe(ByteReader& in, const Partial& partial,
                        const std::function<std::size_t(Stripe, ByteView)>& decode);

// The same for any cover. One without stripes is coded as a whole, with no length in front.
template <class Encode>
ByteView encode_stripes(const Partial& partial, RecordOrder order, Bytes& buffer, Encode encode) {
  if (!has_stripes(*partial.cover, order)) return encode(Stripe{0, partial.cover->series.size()});
  encode_each_stripe(partial, encode, buffer);
  return buffer;
}
template <class Decode>
void decode_stripes(ByteReader& in, const Partial& partial, RecordOrder order, Decode decode) {
  if (has_stripes(*partial.cover, order)) return decode_each_stripe(in, partial, decode);
  in.raw(decode(Stripe{0, partial.cover->series.size()}, ByteReader(in).rest()));
}

}  // namespace grove
