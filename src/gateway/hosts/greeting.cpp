#include "gateway/hosts/greeting.h"

#include "base/assert.h"

namespace grove::gateway {

Bytes bytes_of(const Greeting& greeting) {
  Bytes bytes{0};
  ByteWriter out(bytes);
  encode_all(out, greeting, host_protocol_version, greeting.roster);
  GROVE_ASSERT(bytes.size() - 1 <= UINT8_MAX);
  bytes.front() = static_cast<std::uint8_t>(bytes.size() - 1);
  return bytes;
}

std::optional<Greeting> gather_greeting(Bytes& begun, ByteView& bytes) {
  const auto is_whole = [&] { return !begun.empty() && begun.size() > begun.front(); };
  for (; !bytes.empty() && !is_whole(); bytes = bytes.subspan(1)) begun.push_back(bytes.front());
  if (!is_whole()) return std::nullopt;
  ByteReader in(ByteView(begun).subspan(1));
  auto greeting = decoded<Greeting>(in);
  require_format(!in.done() && in.number() == host_protocol_version,
                 "it runs another release of Grove. Upgrade all of the gateway's hosts: until then each "
                 "keeps its readings");
  decode(in, greeting.roster);
  return greeting;
}

}  // namespace grove::gateway
