#include "protocol/ledger/claim.h"

namespace grove {

std::optional<Claim> Claim::of(const Attach& attach, const Bequest& carrier) try {
  if (attach.goodbye || carrier.note.empty()) return std::nullopt;
  ByteReader in(carrier.note);
  return decoded<Claim>(in);
} catch (const MalformedInput&) {
  // The request is in the log already, and every replica must get past it.
  return Claim{.only_asks = true};
}

Bequest Claim::carrier() const {
  Bequest carrier;
  ByteWriter out(carrier.note);
  encode(out, *this);
  return carrier;
}

}  // namespace grove
