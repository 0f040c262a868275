#include "fuzz/mutation.h"

#include <cstdlib>

namespace grove::fuzz {
namespace {

void replace_number(Bytes& bytes, Bytes::iterator place, sim::Random& random) {
  const auto last = std::find_if(place, bytes.end() - 1, [](std::uint8_t byte) { return byte < 0x80; });
  const unsigned bits = random.pick({0, 7, 10, 16, 22, 24, 31, 32, 48, 53, 62, 63});
  Bytes number;
  ByteWriter(number).number(random.one_in(8) ? ~std::uint64_t{0}
                                             : (std::uint64_t{1} << bits) - random.below(2));
  bytes.insert(bytes.erase(place, last + 1), number.begin(), number.end());
}

}  // namespace

void mutate(Bytes& bytes, sim::Random& random) {
  for (int left = random.pick({1, 1, 2, 3}); left > 0 && !bytes.empty(); --left) {
    const auto place = bytes.begin() + static_cast<std::ptrdiff_t>(random.below(bytes.size()));
    switch (random.below(10)) {
      case 0:
        bytes.erase(place, bytes.end());
        break;
      case 1:
        bytes.erase(place);
        break;
      case 2:
        bytes.insert(place, static_cast<std::uint8_t>(random.bits()));
        break;
      case 3:
        *place ^= 1U << random.below(8);
        break;
      case 4:
        *place = random.below(18);
        break;
      case 5:
      case 6:
        *place += random.pick({-1, 1});
        break;
      default:
        replace_number(bytes, place, random);
    }
  }
}

std::uint64_t seed_count(std::uint64_t usual) {
  const char* scale = std::getenv("GROVE_FUZZ_SCALE");
  return scale == nullptr ? usual : usual * std::stoull(scale);
}

}  // namespace grove::fuzz
