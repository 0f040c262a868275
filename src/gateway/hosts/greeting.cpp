#include "gateway/hosts/greeting.h"

#include "base/assert.h"

namespace grove::gateway {

Bytes bytes_of(const Greeting& greeting) {
  Bytes bytes{0};
  ByteWriter out(bytes);
  encode(out, greeting);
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
  // 0.8.0 names no version.
  require_format(greeting.version.value_or(gateway_protocol_version) == gateway_protocol_version,
                 "it runs another release: upgrade both hosts");
  return greeting;
}

}  // namespace grove::gateway
