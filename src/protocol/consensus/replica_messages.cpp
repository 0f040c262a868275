#include "protocol/consensus/replica_messages.h"

namespace grove {

static void encode(ByteWriter& out, const StoredEntry& entry) {
  out.number(entry.term);
  out.blob(*entry.content);
}

static void decode(ByteReader& in, StoredEntry& entry) {
  entry.term = in.number();
  entry.content = std::make_shared<const Bytes>(decoded<Bytes>(in));
}

}  // namespace grove

namespace grove::replica_message {
namespace {

// Replicas whose logs have different formats must refuse each other. Those up to format 8 began with 0,
// and those of format 9 with 32.
constexpr std::uint64_t first_type = 64;

template <std::size_t candidate = 0>
Body parse_body(ByteReader& in, std::uint64_t type) {
  if constexpr (candidate == std::variant_size_v<Body>) {
    throw MalformedInput("a replica's message is of another release, or of an unknown type");
  } else {
    if (type == first_type + candidate) return decoded<std::variant_alternative_t<candidate, Body>>(in);
    return parse_body<candidate + 1>(in, type);
  }
}

// libraft aborts on terms that fall.
void check_terms(const Append& append, Term leader_term) {
  require_format(append.previous.term > 0 && append.previous.index > 0, "an append follows no entry");
  Term lowest = append.previous.term;
  for (const StoredEntry& entry : append.entries) {
    require_format(entry.term >= lowest, "the terms of an append fall");
    lowest = entry.term;
  }
  require_format(lowest <= leader_term, "an append is from a later term than its sender");
}

std::size_t weight_bytes(const std::vector<StoredEntry>& entries) {
  std::size_t total = 0;
  for (const StoredEntry& entry : entries) total += entry.weight_bytes();
  return total;
}

}  // namespace

void serialize(const Message& message, Bytes& out) {
  ByteWriter writer(out);
  writer.number(message.term);
  encode(writer, message.has_room);
  writer.number(message.bulk_taken_bytes);
  writer.number(first_type + message.body.index());
  std::visit([&](const auto& body) { encode(writer, body); }, message.body);
  encode(writer, message.standing);
}

Message parse(ByteView bytes) {
  ByteReader in(bytes);
  Message message{in.number(), in.number<bool>(), in.number(), parse_body(in, in.number()),
                  decoded<Standing>(in)};
  require_format(in.done(), "a replica's message is too long");
  require_format(message.standing.membership.is_valid(), "a replica's message has an impossible membership");
  if (const auto* append = std::get_if<Append>(&message.body)) check_terms(*append, message.term);
  return message;
}

std::size_t bulk_bytes(const Body& body) {
  if (const auto* append = std::get_if<Append>(&body)) return weight_bytes(append->entries);
  if (const auto* mend = std::get_if<Mend>(&body)) return weight_bytes(mend->entries);
  if (const auto* checkpoint = std::get_if<Checkpoint>(&body)) return checkpoint->state.size();
  return 0;
}

}  // namespace grove::replica_message
