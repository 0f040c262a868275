#include "model/moments/stripes.h"

#include "base/crew.h"

namespace grove {
namespace {

// The last stripe may have fewer. Part of the format, and a multiple of the lanes' tiles.
constexpr std::size_t stripe_series = 1024;
// Fewer take about as long to code as a helper takes to wake.
constexpr std::size_t least_records_for_helpers = 32'768;

std::size_t stripe_count(const Partial& partial) {
  return (partial.cover->series.size() + stripe_series - 1) / stripe_series;
}

void for_each_stripe(const Partial& partial, const std::function<void(std::size_t, Stripe)>& work) {
  const std::size_t series = partial.cover->series.size();
  const auto do_one = [&](std::size_t index) {
    work(index, {index * stripe_series, std::min(series, (index + 1) * stripe_series)});
  };
  if (series * partial.round_count() >= least_records_for_helpers)
    return Crew::share(stripe_count(partial), do_one);
  for (std::size_t index = 0; index < stripe_count(partial); ++index) do_one(index);
}

}  // namespace

void encode_each_stripe(const Partial& partial, const std::function<ByteView(Stripe)>& encode, Bytes& out) {
  std::vector<Bytes> coded(stripe_count(partial));
  for_each_stripe(partial,
                  [&](std::size_t index, Stripe stripe) { ByteWriter(coded[index]).raw(encode(stripe)); });
  out.clear();
  for (const Bytes& one : coded) ByteWriter(out).blob(one);
}

void decode_each_stripe(ByteReader& in, const Partial& partial,
                        const std::function<std::size_t(Stripe, ByteView)>& decode) {
  std::vector<ByteView> coded(stripe_count(partial));
  for (ByteView& one : coded) one = in.blob();
  for_each_stripe(partial, [&](std::size_t index, Stripe stripe) {
    require_format(decode(stripe, coded[index]) == coded[index].size(), "a stripe has the wrong length");
  });
}

}  // namespace grove
