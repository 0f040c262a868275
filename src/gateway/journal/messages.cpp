#include "gateway/journal/messages.h"

#include <boost/mp11/algorithm.hpp>

namespace grove::journal {
namespace {

void read_rest_of_stance(ByteReader& in, Stance& stance) {
  stance.is_of_0_8 = in.done();
  if (!stance.is_of_0_8) return decode_all(in, stance.intent, stance.was_overruled);
  stance.intent = {.has_inputs = false, .was_long_away = true};  // It is neither an heir nor a witness.
}

}  // namespace

void write_message(const Message& message, Bytes& frame) {
  ByteWriter out(frame);
  out.number(message.index());
  std::visit([&](const auto& body) { encode(out, body); }, message);
  if (const auto* status = std::get_if<Status>(&message); status != nullptr && !status->stance.is_of_0_8)
    encode_all(out, status->stance.intent, status->stance.was_overruled);
}

Message read_message(ByteView frame) {
  constexpr std::size_t kinds = std::variant_size_v<Message>;
  ByteReader in(frame);
  Message message = boost::mp11::mp_with_index<kinds>(in.number(kinds - 1), [&](auto kind) -> Message {
    return decoded<std::variant_alternative_t<kind, Message>>(in);
  });
  if (auto* const status = std::get_if<Status>(&message)) read_rest_of_stance(in, status->stance);
  return message;
}

}  // namespace grove::journal
