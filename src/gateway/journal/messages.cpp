#include "gateway/journal/messages.h"

#include <boost/mp11/algorithm.hpp>

namespace grove::journal {

void write_message(const Message& message, Bytes& frame) {
  ByteWriter out(frame);
  out.number(message.index());
  std::visit([&](const auto& body) { encode(out, body); }, message);
}

Message read_message(ByteView frame) {
  constexpr std::size_t kinds = std::variant_size_v<Message>;
  ByteReader in(frame);
  return boost::mp11::mp_with_index<kinds>(in.number(kinds - 1), [&](auto kind) -> Message {
    return decoded<std::variant_alternative_t<kind, Message>>(in);
  });
}

}  // namespace grove::journal
